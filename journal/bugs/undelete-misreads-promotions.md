# `undelete` restored a version that was hidden at `--at`

Found by independent testing of 2af64ad. A photo that was deleted at `--at`, and later undeleted and deleted again, came
back.

## Cause

A promotion clears the date at which a version became noncurrent, so it seemed current throughout.

## Fix

From cluster version 2, a version keeps the last 16 intervals in which it was noncurrent. It is no target for a time in one
of them. For a time whose interval has been discarded, the key is reported as `skip-unknown`.

## Test

`client.TestUndeleteRestoresNoVersionThatWasPromotedOnlyLater`.

The model is `spec/undelete`.

## Cost

12 bytes for each promotion of a version, and 200 at most.

## A failed attempt

The first version kept the first such date. Independent testing of 7d63908 found that a photo which was undeleted twice was then
skipped for the time between, and stayed deleted (`TestUndeleteRestoresAVersionThatWasCurrentBetweenTwoPromotions`). The second
kept only the last interval, and restored a key that was deleted two promotions earlier
(`TestUndeleteRestoresNoVersionThatWasHiddenTwoPromotionsAgo`).
