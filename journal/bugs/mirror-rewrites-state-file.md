# The mirror rewrote its whole state before each group of copies

Found by independent testing of 2af64ad. Copying 25,000 objects beside 100 puts per second wrote up to 160 MiB of state,
and 2.2 GB with `--concurrency 32`.

## Cause

The [checkpoint](mirror-deletes-after-rollback.md) was saved with up to 20,000 pending keys.

## Fix

Between the saves of each second, it goes into a small second file. That names the checkpoint of its state file, so a
stale one is ignored.

## Test

`mirror.TestRollbackIsRefusedIfOnlyAPendingKeyWasReadAfterIt`.

## Cost

A file with the suffix `.checkpoint` while the mirror runs, and after a crash.
