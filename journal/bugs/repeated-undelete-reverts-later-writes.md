# Repeating a failed `undelete` reverted the writes since its start

Found by independent testing of 073afa6; dc80f07 has it too. An outage ended `undelete --recursive --at TIME`, which advised
repeating the command. The repetition copied old versions over 40 of 40 later puts, and undid 20 of 20 later deletes.
The later puts remained as noncurrent versions.

## Cause

Each run protects the keys that change after its own start. The command line could not name the start of an earlier run.

## Fix

The preview and the error print `--last-version-id` with the run's start, and the manual advises repeating with it. A version
ID needs no clock. The tester's script, which follows the advice, then saw no write reverted.

## Still open

A repetition without the flag or `--until` is the same request as a deliberate second restoration to that time, so the
cluster cannot tell them apart. Requiring `--until` would close the gap, but break the released example. It was not built.

## Tests

`test.TestUndeleteThatIsRepeatedAsAdvisedKeepsLaterWrites` failed on the old logic.
`test.TestUndeleteThatIsRepeatedUnchangedKeepsLaterWrites` is expected to fail.

## Cost

One more flag.
