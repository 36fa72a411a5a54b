# Bugs without a possible fix

A review of the 46 known issues of 33daf671 asked which of those that lose data or give a wrong answer could be fixed. For the ones below, it found
no fix. Their tests and their [entries](../docs/known-issues.md) stay, and no further mechanism is built for them. The arguments are by reasoning,
unless a row says that it ran. A flaw in one of them would reopen its bug.

## Beyond the fault bounds

In most of these, two histories that need different answers leave the same state on every node that can be asked.

| bug | tried before | why no fix exists |
|---|---|---|
| [`recover` applies a failed write](bugs/recover-applies-discarded-entries.md) | omitting the log's tail, which lost acknowledged writes; probes; recording the ends of terms | The survivor and every reachable volume are the same after an acknowledged delete and after a discarded one. It needs `--force` or `--skip-fence`, and both versions stay recoverable until the release. |
| [A recovery misses volumes](bugs/recovery-misses-added-volumes.md) | a record of the volumes on each volume | Everything that the recovery can read is the same with and without the added volumes. Nothing is erased, because a volume that moves later retains its replicas. |
| [Damage passes every checksum](bugs/metadata-damage-passes-checksums.md) | two answers per lookup; a recount | A consistent change of a store is a Byzantine fault. Masking it would take a majority vote on every answer. |
| [Tables are truncated everywhere](bugs/tables-truncated-under-all-coordinators.md) | restoring the manifest | Every copy is destroyed. Only a backup has the rows. |
| [A coordinator is paused through a revert of memory](bugs/checkpoint-replaces-other-history.md), and [rollbacks go unnoticed](bugs/short-rollback-unnoticed.md) | marks; their sync before each acknowledgment; checksums of entries | If every node that knew of a write is reverted, the others are in the same state as without it. A further mechanism only narrows the window. The marks' sync already costs about 10%, and [delays puts behind a slow link](bugs/slow-link-delays-marks.md). |

One rollback was an exception, because the evidence exists: [the one that is served if a coordinator starts empty](bugs/empty-coordinator-skips-mark-check.md).

## The abandoned write

A write whose client has given up can [apply late](bugs/late-write-after-delayed-close.md), and replace a later write. That is linearizable: an operation
without a response stays pending, and may take effect at any later time. R23 is an extra promise of this project. As far as we know, S3 promises
no more; its documentation was not available to check that.

One case did violate linearizability. If a retry is acknowledged, the application's operation is complete, and its first attempt must not apply
afterwards. Presigned requests had no idempotency token. Behind a paused HAProxy with default options, 10 of 10 deletes destroyed a later photo, and 10 of 10
puts brought a deleted key back. A token prevented all 20 cases in a control run, so that case can be fixed.

The rest cannot, because a proxy that forwards a request late sends the same bytes as one that forwards a new request.

| idea | result |
|---|---|
| Compare the signed date with the key's last change | It is safe if it only refuses, so an earlier verdict of "unsound" was too strong. But it misses fast clocks and writes within 2 s, refuses slow clocks, and needs a date for each deleted key. A presigned URL's date is not its sending time, so those dates would have to stay for 7 days. It helps mainly the SDKs that already send a token. |
| The SDKs' invocation ID | It is complete for 15 minutes once any attempt has a result (ran). It says nothing if all attempts were abandoned. |
| `amz-sdk-request` with `ttl` | botocore's source sets it only after a response with a date. A first attempt, or one after timeouts only, lacks it. |
| `Expect: 100-continue` | Deletes and browsers do not send it, clients send the body after a timeout anyway, and proxies answer it themselves. |
| An unrequested `100 Continue` as a probe | Against a mock server, curl, Python and HAProxy skipped it. nginx 1.22.1 took it for the final response, so its client never got the status. A proxy would acknowledge the probe anyway. |

An application is fully protected from destruction by versioning, or by `If-Match` on overwrites and deletes.
