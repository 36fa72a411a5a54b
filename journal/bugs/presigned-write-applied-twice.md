# An acknowledged presigned write applied twice

**Symptom.** Behind a paused HAProxy, a client's presigned write timed out, and its retry through another gateway succeeded. After a
later write of the key, the proxy continued and forwarded the first attempt. 10 of 10 deletes destroyed the later photo, and 10 of 10 puts
brought a deleted key back. No operation was pending, so this broke linearizability. Release 33daf671 has it.

**Cause.** Only `amz-sdk-invocation-id` made attempts one request. Browsers, curl and minio-go do not send it.

**Fix.** R28: the signature identifies the request. [Writes with one signature](../replayed-writes.md) has the options and the costs.

**Test.** `regressions.TestWriteWithoutInvocationIDAppliesOnce`, of which all 50 cases fail without the fix, and the other tests in its
file. On real processes behind a paused HAProxy, 0 of 20 writes applied again.
