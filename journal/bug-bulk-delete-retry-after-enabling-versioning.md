# A retried DeleteObjects hid a newer put after versioning was enabled

**Found by** independent testing of 270f05e4. dc80f07 has it too.

**Symptom.** A request listed a key and its null version. Versioning was enabled, the key was put, and the request's retry added a marker.

**Cause.** The two deletes share an idempotency token without versioning and need two with it. The gateway chose by the bucket's present state.

**Fix.** The two run in order: without versioning the key's delete first, and with it the null version's. The shared token's stored result then
shows which case the first attempt had. Entries with different conditions never collide, and always use the request's token. Always using two
tokens would have made a retry of an earlier release's attempt delete a newer put permanently.

**Test.** `TestS3/TestRetriedDeleteOfAKeyAndItsNullVersionHidesNothingAfterVersioningIsEnabled`.

**Cost.** Such a request takes one more commit's time. If an earlier release made the first attempt, the retry of such a pair can still add a marker.
