# The migration procedure missed changes

Found by earlier reviews and checks. Its last pass missed a change of tags, and could miss an overwrite of equal size.

## Cause

`mc mirror` compares names, sizes and dates. Tags change none of them, and a copy can be dated after an overwrite that
it lacks.

## Fix

The procedure records changed keys through the source's bucket notifications, and deletes their copies before the last
pass.

## Test

One run with MinIO 2025-01-20 and a webhook. Changed tags, removed tags, a delete, and a stale copy of equal size with a
later date were all correct afterwards. Amazon S3 was not tested, and no automated test covers the page.

## Cost

The source needs a notification target.
