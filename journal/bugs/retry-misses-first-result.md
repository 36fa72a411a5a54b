# Two retries did not return their first result

Found by independent testing of dc80f07.

## Symptom

Under one idempotency token, a repeated `UpdateLifecycle` restored a removed rule or looped until its deadline, and a
repeated `PutPart` failed once its upload was complete.

## Cause

The update's request ID included the revision that it had read. A part failed in `BeginPart`, before the step that has a
stored outcome.

## Fix

An update is identified by its bucket and the index of its attempt, and looks for a stored outcome before it calls the
caller's function. A part whose upload is gone reads the rest of its body, whose MD5 identifies it, and then looks for
its outcome. UploadPart and UploadPartCopy do the same.

## Test

`TestRepeatedLifecycleUpdateChangesNothing` and `TestS3/TestRetriedPartReturnsItsResultAfterTheCompletion`.

## Cost

With a token, an update logs one more command, and a part of an absent upload is refused only after its body.
