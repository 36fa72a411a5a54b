# `undelete` restored a version that was hidden at `--at`

Found by independent testing of 2af64ad. A photo that was deleted at `--at`, and later undeleted and deleted again, came
back.

## Cause

A promotion clears the date at which a version became noncurrent, so it seemed current throughout.

## Fix

From cluster version 2, a promoted version keeps the last such date and that of its last promotion. It is no target for
a time between them.

`--delete-newer` still adds a marker to a key whose every version was removed after `--at` and that was then put again.
Only a record that outlives a key's erasure could tell it from a new key.

## Test

`client.TestUndeleteRestoresNoVersionThatWasPromotedOnlyLater`.

## Cost

12 bytes in a promoted version.

## A failed attempt

The first version kept the first such date. Independent testing of 7d63908 found that a photo which was undeleted twice was then
skipped for the time between, and stayed deleted (`TestUndeleteRestoresAVersionThatWasCurrentBetweenTwoPromotions`). Earlier
intervals are now forgotten instead, as in dc80f07, which restores too much rather than too little. That case is open.
