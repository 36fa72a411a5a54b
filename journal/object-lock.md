# Object Lock

Nothing could be put on legal hold: versioning does not bind a key with `delete-version`, a lifecycle rule or a holder of `client.secret`. The
result is [R34](../docs/protocol.md#object-lock) and [the manual's page](../docs/object-lock.md). The rejected options below were reasoned about or modelled, not built.

## Decisions

| Question | Choice | Rejected, and why |
|---|---|---|
| Where to enforce | `removeVersion` in Apply | The gateway, which the Go client and rules bypass, and whose check would race with a new hold. |
| Where to store a lock | An optional field of the row: 4 bytes for a hold, 9 with a date | A header, as for tags. Copies, `undelete` and the mirror would inherit it, and a client could forge it. |
| Null versions | The bucket keeps enabled versioning, and a cell accepts a lock only once it has the setting | A second check in every put. |
| Ending a suspension | Each cell keeps its flag until it is delivered a higher count of resumptions | A plain field of the setting. A change of CORS rules from a home cell that knows nothing of the loss would clear it. |
| Who resumes | An administrative call | A mutation, as for lifecycle rules. `client.secret` could then remove a version whose compliance extension was lost. |
| Restored rows of a deleted bucket | The purge overrides their locks | Refusing it. Every cell had emptied the bucket under R34, so the reconciliation would wait for years on rows without content. The volumes retain the replicas. |
| A bypass header without the action | The request runs without the bypass | 403. The previous release ignored the header, and clients send it with every delete when they empty a bucket. |
| The action `all` | Includes both new actions, and falls back to the old seven at cluster version 2 | Without the fallback, `--allow photos=all` would fail during a rolling upgrade. |
| `rm --all-versions` | Continues past a protected version, and keeps its key's latest | Stopping at the first leaves the rest unerased. Deleting the latest would publish the protected version again. |
| A mirror whose source gets Object Lock | A warning, and refused only at its next start | Stopping a running mirror loses more than it protects. |
| A checksum for the default retention | Not required | The gateway would need the bucket's setting for every put. |

## Paths that the first design missed

- It assumed two callers of `removeVersion`. Cells had added the purge.
- A reconciliation takes the settings with the highest revision. After a restore of all cells, and a second one from a later backup, those can lack Object Lock and
  versioning while rows have locks. A put would then replace a held null version. The merge now keeps both.
- A backup that precedes the enabling suspends nothing at the restore, because its bucket has no Object Lock. The suspension at the end of the reconciliation covers that.
- A suspension can begin during a move, and the destination does not learn of it. The source therefore also refuses to seal.
- A version that is due for expiry is not converted to stripes. A protected one would have stayed replicated for its whole retention, and been refused in every
  scan. The rule now counts it as not due.
- A repetition of a signed put (R28) succeeds if the key is as it would leave it. That now includes the requested lock.
- A stripe can be read from its former replicas, so those keep a version from counting as lost.
- Once the lock headers were supported, a form accepted them after its file, and stored the object without a lock. An existing test caught that before it was committed.

[The model](../spec/objectlock/model.pml) has 13,868 states, and a counterexample for each of six removed rules. It assumes that no history is lost while a
resumption is in flight, which the operator could not notice either.

## Cost for other buckets

Their rows keep every byte. `BenchmarkApply` ran 8 times alternately with 100,000 operations, on 3 cores of a loaded machine, before and after 79e0d1bc:

| Median (range), µs | Before | After | Allocations |
|---|---|---|---|
| `batch=64` | 10.9 (7.9–13.4) | 9.8 (8.5–10.9) | 35 in both |
| `hot-key` | 23.3 (20.2–32.4) | 25.9 (21.5–36.2) | 43–44 in both |

Three earlier runs had shown both cases slower afterwards, by 5 to 22% and by 14 to 43%. The ranges overlap and the signs differ, so this machine cannot resolve a
difference below about 10%. The added work is a few comparisons, and 16 bytes in the decoded row.

## ceph/s3-tests

Commit 5b39871 ran with boto3 1.43 against `zalstore dev`. Of the 86 tests of Object Lock, bucket tags, default encryption, ownership, the public access block and
the policy status, 52 passed at first, and 59 after three fixes:

- A put, a form and a copy now always report `x-amz-server-side-encryption`.
- Under `BlockPublicAcls`, `public-read-write` and `authenticated-read` get 403 instead of 501.
- A read with `x-amz-server-side-encryption` gets 400 instead of 501.

38 of the 39 tests of Object Lock pass. These 27 tests fail:

| Tests | Reason |
|---|---|
| `object_lock_put_obj_retention` | Its date, 2140, is over 100 years ahead. |
| 7 that set a default of `aws:kms` | There is no SSE-KMS. |
| `get_bucket_encryption_s3` and `_kms`, `delete_bucket_encryption_s3` | They expect a bucket without default encryption. Every bucket has `AES256`. |
| `create_bucket_no_ownership_controls` | It expects none in a new bucket, which has `BucketOwnerEnforced`. |
| 4 with `BucketOwnerPreferred` or `ObjectWriter` | There is one owner. |
| 2 with `bucket_owner_enforced` | They first give another account access by a policy or an ACL. They also expect 400 for the ACL `private`, which released programs send. |
| `ignore_public_acls`, and 2 of the policy status | They make a bucket public by an ACL. |
| 3 with `Deny` or a named principal | A policy can only make prefixes public. |
| 3 of the policy status | They expect `IsPublic` for a bucket without a policy, and get `NoSuchBucketPolicy`, as in the previous release. |

No test of STS passes. Of the 9 that were run, 8 first create a role, a user or its policy through IAM, and one expects the account's ID as `UserId`. The other 27
concern web identities and their session policies, and were not run. `test/s3` covers `AssumeRole` with the AWS SDK instead.
