# A retried copy named a source version that it had not copied

Found by independent testing of dc80f07.

## Symptom

The response to a CopyObject was lost, and the source was overwritten. The retry returned the copy of the first version
but named the second, so a move deleted the second for good.

## Cause

The result came from the stored outcome, and the source's version ID from the retry's own read. UploadPartCopy did the
same. The other fields of repeated responses come from the outcome.

## Fix

From cluster version 2, the command carries the ID and the outcome stores it. Before that, a copy names the version that
it read only if that has the MD5 of the stored result, and otherwise names none.

Logging the ID ahead of the copy would have worked at version 1, but costs an entry per copy and a further attempt after
every change of the source.

## Test

`TestS3/TestRetriedCopyNamesTheSourceVersionThatItCopied`.

## Cost

35 bytes in the command and the outcome of a copy from a versioned bucket.
