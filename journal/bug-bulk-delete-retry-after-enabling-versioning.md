# DeleteObjects mishandled a key and its null version when versioning began

**Found by** independent testing of 270f05e4, and of the first fix. dc80f07 has it too.

**Symptom.** A request listed a key and its null version.

- Versioning was enabled, the key was put, and the request's retry added a marker. With suspended versioning, that destroyed the put.
- Versioning was enabled while the request ran. It reported 176 to 500 of 500 null versions as deleted, and they stayed readable.
- With suspended versioning and different conditions, the null version's delete could remove the key's new marker and expose an older version.

**Cause.** The two deletes share an idempotency token without versioning and need two with it. The gateway chose by a separate read of the
bucket, which could be outdated or differ between attempts, and ran both deletes at once.

**Failed attempt.** The first fix ordered entries with equal conditions by that read, and inferred the first attempt's case from the stored
result. A failed condition reveals neither case, and the read could still be outdated. For different conditions, it also chose another token
than dc80f07 does in a versioned bucket. Always using two tokens would make a retry of an earlier release's attempt delete a newer put permanently.

**Fix.** The null version's deletes always run first, under the request's token. A versioning probe follows: a delete with `IfUnversioned`
whose condition never holds. The state machine answers it in log order and stores the answer for retries. If versioning is off then, it was
off for the null version's delete too, and the key's delete keeps the token. Otherwise it takes the second. These are the tokens of dc80f07.

**Test.** In `TestS3`: `TestRetriedDeleteOfAKeyAndItsNullVersionHidesNothingAfterVersioningIsEnabled`,
`TestRetriedDeleteOfAKeyAndItsNullVersionRepeatsTheirFailedConditions`, `TestDeleteObjectsRemovesANullVersionWhileVersioningIsEnabledConcurrently`
and `TestDeleteOfAKeyAndItsNullVersionWithDifferentConditionsExposesNoOlderVersion`.

**Cost.** Such a pair takes three commits in sequence, or two without an invocation ID.

**Open.** An earlier release stored no probe, and ran the two entries at once. If the null version's entry won or a condition failed, its
result is stored and the second token is unused. An attempt in a versioned bucket that failed between the two entries leaves exactly the same.
The first case forbids a marker and the second requires one, and neither the result nor the bucket records when versioning began, so no gateway
can complete both correctly. The retry adds the marker, as it does for entries with different conditions. With suspended versioning, that
destroys a newer put. `TestS3/TestRetriedDeleteOfAKeyAndItsNullVersionHidesNothingAfterAnUpgrade` is expected to fail. A retry
that a gateway of dc80f07 serves has the original bug too.

Refusing such a retry requires telling an earlier release's stored result from this one's. A design that was not built stores
`BUCKET_VERSIONED` under the request's token first. An earlier gateway that serves the retry would replay that, and report a null version as
deleted that may not be, without any change of versioning.
