# Review of Object Lock, temporary credentials and notifications

A model that had written none of these features read their code, and then used them through boto3 1.43, the AWS CLI and the command line. Every case ran on separate
processes of an unchanged binary: 239141b4, and for stripes, `cell add`, the rollback and retries a later build with the fixes below. Most cases ran once.

No request removed or weakened a locked version, no token reached a key outside its prefix, and no event was wrong, out of order or lost without a record. The
defects were in the example, the procedures and the messages. Another test then found that [a reinstatement dropped locks](bugs/reinstatement-drops-lock.md). This review
had reinstated only later writes, and missed that.

## Defects

| Defect | Result |
|---|---|
| One key with a control character kept its owner's account from getting any legal hold in the photo service, and stopped the worker's listing for all users. | [Fixed](bugs/example-cannot-list-control-characters.md) |
| The failover procedure omitted the public access block, Object Lock, the targets and the sequencers. | [Fixed](bugs/failover-procedure-omits-settings.md) |
| The leader's log did not say which version a change of a lock had affected. | [Fixed](bugs/lock-log-omits-version.md) |
| One refused key stopped `key import` in every repetition, and at cluster version 2 the refusal named only a bit set. | [Fixed](bugs/key-import-stops-at-refused-key.md) |
| `dump` printed a target's URL with its path and query, which may hold a token. `--signing-secret-file` refused a file with a byte order mark. | [Fixed](bugs/dump-shows-target-url.md) |
| `key import` restores a key that a cluster with one cell has revoked. | [Fixed later](bugs/import-restores-revoked-key.md) |
| No log has the lock that a put has requested, so after a restore only the application's records can supply it. | Stated in the manual |
| `AssumeRole` works before the raise, and a gateway of 33daf671 answers its credentials with `InvalidAccessKeyId`. | Stated in the manual |

A cluster with cells keeps the ID of each revoked key, and refuses the import. Doing that with one cell would give it their limit of 100,000 revocations, which the
released versions lack. Keeping only the IDs of imported keys would need a new field, and would miss a key that returns to the site that created it.

## What held

| Subject | Cases |
|---|---|
| Removal of locked versions | Deletes by version ID, `rm --all-versions`, `aws s3 rb --force`, expiry, the suspension of versioning, and `lock discard` of readable content. The bypass in a token, in an environment variable, and added to presigned URLs of both signature versions. `?legal-hold` and `?retention` added to the URL of a put. |
| Locks beside other features | A held null version, an open upload with a hold, stripes, `cell add`, and moves with their drops kept every lock. A retention that ended let the rule remove its version. A retried release, after a new hold and two moves, changed nothing. |
| Lost history | Removals were suspended after a restore, a second one from a backup of the restored cluster, the restore of one and of both cells, `cell reconcile --lost`, and `volume dismiss`. Deletes got 503 between a rollback and the dismissal. `client.secret` could not resume them. |
| Prefixes | Another user's key as the subject of 9 object operations, in `DeleteObjects`, as a copy's source and in forms. Another user's version and upload IDs, and listing markers outside the prefix. 13 operations on the bucket's settings. 12 unusual policies, such as empty lists, `null` and repeated members. The prefix also held at a second site, and a revocation survived the restore of a cell. |
| Events | Type, key, size, ETag and version of puts, copies and forms of 0 B to 20 MiB, uploads, tags, deletes and expiries. Conversions and moves sent none. |
| Order | Over 1,100 acknowledged puts to 12 keys, during 2 moves, a killed gateway and 3 restores of cells: none missing or out of order. Sequencers also rose across `cell add` with a backlog, a rollback, and restores of a single cell. |
| Losses | `EventsLost` followed each restore, the rollback, a cell that was left out with a backlog, and an expired backlog, whose count was exact. |
| The signing secret | It was in no log, status, list of targets or dump. |
| Addresses | 29 addresses in `CheckAddress`, with no allowed network and with all. Listeners on loopback got no request through a redirect, or through `localhost` without `--allow-network`. |
| The public access block | In 10 rounds on 2 cells and 2 gateways, the first anonymous gets after `RestrictPublicBuckets` were refused. It also bound tokens, the command line and public ACLs. |
| The upgrade from 33daf671 | With a new gateway, and then new coordinators too, every new setting and lock was refused without an effect, and the old gateway kept working. |
| Typed input | Other letter case and a trailing CR in IDs and modes, CRLF in policies and in the file of `retained reinstate`, and empty or ambiguous dates and periods. |

## Wrong guesses

- `DeleteObjects` sends its versioning probe for a key before it checks the access to that key. It could have aborted another user's put. Beside 1,306 such requests,
  all 300 puts succeeded and were read back.
- A restore reports lost events only through volumes that it dismisses, so a second restore could have reported none. Volumes are no longer dismissed once they have moved.
- A put with a hold succeeds without the hold if it reuses the `amz-sdk-invocation-id` and the content of a put without one. That is the contract of an idempotency
  token, and the SDKs never reuse one.

## Not tested

Wrong clocks, the expiry of a token, `lock discard` of a version that is really lost, `recover`, partitions, HTTPS targets and Terraform.
