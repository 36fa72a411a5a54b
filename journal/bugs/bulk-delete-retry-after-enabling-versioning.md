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

## A retry across an upgrade

An earlier release stored no probe, and ran the two entries at once. If the null version's entry won or a condition failed, its
result is stored and the second token is unused. An attempt in a versioned bucket that failed between the two entries leaves exactly the same.
The first case forbids a marker and the second requires one, so no gateway can complete both correctly. The retry added the marker.

**Rejected.** Storing `BUCKET_VERSIONED` under the request's token first would identify this release's attempts. An earlier gateway that
serves the retry would replay that, and report a null version as deleted that may not be.

**Fix.** Before any delete, the gateway looks up the entries' stored results. If there is none, it stores a probe under a third token, which
no earlier release reads. If there is one, only that probe can show that versioning preceded it. Otherwise, in a versioned bucket, the key's
entry repeats its stored marker or fails with `InvalidBucketState`. A first version accepted any such probe, which missed an attempt of an
earlier release between two of this one.

**Test.** In `TestS3`, `TestRetriedDeleteOfAKeyAndItsNullVersionHidesNothingAfterAnUpgrade` fails without the fix, and
`TestRetriedDeleteOfAKeyAndItsNullVersionHidesNothingAfterAlternatingReleases` with the first version.
`TestRetriedDeleteOfAKeyAndItsNullVersionRepeatsTheMarkerOfAnEarlierRelease` guards against a needless refusal. With a gateway of dc80f07 for
the first attempt and suspended versioning, the retry destroyed 98 of 100 newer puts before, and none after, with 94 entries refused.

**Cost.** Such a pair takes six commits instead of three, and the client has the method `HasDeleteResult`. A retry is also refused if
versioning began during an attempt of this release that then failed. A retry that a gateway of dc80f07 serves still has that release's bug.
