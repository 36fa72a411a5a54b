# Repeating a failed `undelete` reverted the writes since its start

Found by independent testing of 073afa6; dc80f07 has it too. An outage ended `undelete --recursive --at TIME`, which advised
repeating the command. The repetition copied old versions over 40 of 40 later puts, and undid 20 of 20 later deletes.
The later puts remained as noncurrent versions.

## Cause

Each run protects the keys that change after its own start. The command line could not name the start of an earlier run.

## First fix

The preview and the error printed `--last-version-id` with the run's start, and the manual advised repeating with it. A version
ID needs no clock. The tester's script, which follows the advice, then saw no write reverted. But a repetition without the flag
was the same request as a deliberate second restoration to that time, so the cluster could not tell them apart.

## Fix

[`--at` requires `--until`](undelete-skips-overwrites.md), and the flag is gone.

## Test

`test.TestUndeleteThatIsRepeatedUnchangedKeepsLaterWrites`.
