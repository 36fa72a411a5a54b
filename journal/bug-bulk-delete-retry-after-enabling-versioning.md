# A retried DeleteObjects hid a newer put after versioning was enabled

**Found by** independent testing of 270f05e4. dc80f07 has it too.

**Symptom.** A request listed a key and its null version. Versioning was enabled, the key was put, and the request's retry added a marker.

**Cause.** The two deletes share an idempotency token without versioning and need two with it. The gateway chose by the bucket's present state.

**Fix.** The two run in order: without versioning the key's delete first, and with it the null version's. The shared token's stored result then
shows which case the first attempt had. Entries with different conditions never collide, and always use the request's token. Always using two
tokens would have made a retry of an earlier release's attempt delete a newer put permanently.

**Test.** `TestS3/TestRetriedDeleteOfAKeyAndItsNullVersionHidesNothingAfterVersioningIsEnabled`.

**Cost.** Such a request takes one more commit's time.

**Open.** An earlier release ran the two entries at once. If the null version's entry won, the stored result names that version, and the
second token is unused. An attempt in a versioned bucket that failed between the two entries leaves exactly the same. The first case forbids a
marker and the second requires one, and neither the result nor the bucket records when versioning began, so no gateway can be right in both.
The retry adds the marker, which loses no content. `TestS3/TestRetriedDeleteOfAKeyAndItsNullVersionHidesNothingAfterAnUpgrade` is expected to fail.
