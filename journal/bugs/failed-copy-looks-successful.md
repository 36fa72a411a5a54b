# minio-go took a failed copy for a success

Found by independent testing of dc80f07.

## Symptom

While one of 3 volumes dropped packets, CopyObject of minio-go v7.0.95 returned no error. The program then deleted the
source, and neither key existed.

## Cause

After 10 s a copy responded with 200, and then reported its error in the body, as S3 does. Before v7.4.0, minio-go
decodes any such body as a result.

## Fix

The error document has a `LastModified` that is no date, on which that decoder fails. Other clients ignore it. The
status also waits for 25 s, beyond the timeouts of a photo's copy. Breaking the connection instead would have hidden the
error's code from all clients.

## Test

`TestFailedSlowCopyCannotBeDecodedAsAResult` and `TestCopyOfAPhotoThatTimesOutHasAnErrorStatus`.

## Cost

A client or proxy needs a read timeout above 25 s for long copies.
