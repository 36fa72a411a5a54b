# Review of repeated writes, saturated links and mirrors

An independent test of the changes after 33daf671 in the request path and the commands. Every attempt ran on separate processes, of the unchanged binary unless its row says otherwise,
in a network namespace, on 4 shared cores. Each figure is from one run. "Before" is release 33daf671.

## Writes with one signature

| Attempt | Result |
|---|---|
| Two bodies with the same MD5 through one URL: put, large put, part, form | **Acknowledged and not stored.** [Fixed](bugs/repetition-confirmed-by-md5.md). |
| A signer's clock 10 s ahead; a repetition after 5 and 9 s | **The second destroyed a later photo.** [Fixed](bugs/signed-write-applied-again.md). |
| 412, a success after 10 minutes, a delete, and a repetition every 30 s | **Applied again 311 s after the success.** Fixed there. |
| 20 times 412, and then a condition that holds | **403**; 200 before. Fixed there. |
| boto3's default Version 2: presign, put, delete, in a loop; likewise with forms | **403 within the same second**, because the new URL equals the old one; 200 before. Kept and documented: the signature has no date, and a delayed attempt looks the same. |
| A repeated Version 2 put in a bucket with versioning | It adds one version, which the manual denied. Documented. |
| A repetition that finds its content in the key, after `undelete`'s `--until` | It keeps the earlier date, so `undelete` reverted the key. No content is lost. Documented. |
| Version 4 URLs presigned anew, 40 cycles of put and delete; curl with `--aws-sigv4` through 2 gateways, 30 cycles | Held. |
| minio-go: 106 cycles of bucket creation, puts of 0 to 20 MiB, copies, deletes and bucket deletion, beside the AWS SDK for Go; rclone with and without presigned requests | Held, without an error. |
| 64 uses of one URL, 16 at a time; 32 with `If-None-Match: *` | One version; exactly one success. |
| A conditional large put, a missing bucket that is then created, other content types, deletes with versioning, a changed source of a copy | As documented. No upload stayed listed, and the feed had no `delete-version` event. |
| 1,012 URLs, each used twice through 2 gateways, while the leader was killed or paused 4 times | One version each, with the right content. |
| The same with 912 URLs, new gateways, and the coordinators and volumes of 33daf671 | Held. |
| A restore, then a URL from before the backup and one from after it | Both keys had their content. |

## Saturated and slow links

Each boto3 client uploads one file with 10 parallel parts of 8 MiB and 5 attempts, through 200 Mbit/s to the volumes. The cells count the finished uploads.

| Load | Backlog | Before | Limit of 30 s | 42 s | 45 s |
|---|---|---|---|---|---|
| 4 files of 80 MiB | 40 s | | 4 | | |
| 4 files of 200 MiB | 40 s | 4 | **3** | 3 | 4 |
| 5 files of 80 MiB | 50 s | | **4** | 5 | |
| 6 files of 80 MiB | 60 s | 6 | **2** | | 4 |
| The same, with 15 attempts | 60 s | | 6 | | |
| 14 files of 80 MiB, with 15 attempts | 140 s | | 12 | | 14 |

**The [bound on the backlog](bugs/uploads-collapse-on-a-saturated-link.md) failed uploads that used to finish.** Prompt refusals use up a part's attempts in
about 20 s, and one part fails its upload. Every finished upload had the right content.

The last two columns are trial builds, with queue timeouts of 54 and 55 s. Neither removed the regression. With 60 clients that put 20 MB through 100 Mbit/s, the limit of
42 s kept the goodput (94% against 93%), but its slowest put took 60.8 s instead of 56.6 s, and it failed `TestExcessUploadsAreRefusedOnceTheRateIsKnown`. A wait in
arrival order before the body is read has since [replaced the limit](bugs/uploads-collapse-on-a-saturated-link.md).

A get of 3 MB through 2 Mbit/s, beside gets of 1, 60 and 100 KB, returned the right bytes after 98 s, and none of the 137 others failed.

## Mirror

| Attempt | Result |
|---|---|
| SIGTERM during the comparison of `--resync`, then a run without the flag | **A lag of 0 s with a missing key.** [Fixed](bugs/stopped-resync-is-forgotten.md). |
| The documented return, with overwrites, new keys, deletes and tags at both sites, by the Go client and by S3 | Steps 1 to 4 lost no content or tag. **Step 6 exited with 1** after one overwrite at the first site. **An unmirrored delete returned**, and `get` and `put` dropped the content type. The manual now covers all three. |
| With the fixes: the return's new last steps; an expired cursor beside a key that only the destination has | Both buckets became equal; two runs stopped at the conflict, and `--discard-conflicts` deleted it. |
| A destination with suspended versioning | Refused. |
| A restore of the source, with a second cluster as the destination | Code 8, also with `--discard-conflicts`, and also after a refused resync. `--dry-run` listed the 3 lost writes, and versioning kept them. |
| `--dry-run` with missing buckets, one bucket on both sides, `--json`, `--resync --discard-conflicts`, odd keys | Held. |

## Other changes

| Attempt | Result |
|---|---|
| `undelete --until` with a multipart upload and a slow put that began before it and ended after it, later tags, deletes and promotions, during an election | All were skipped. A repetition reverted no later write. |
| `undelete` with a future `--until`, against a cluster of 33daf671, and after a restore | Refused; right; right. |
| `watch --once` into `head`, `true`, `cat` and a file, and alternating with the earlier binary | No event was omitted. |
| `client.Config` in exported, unexported and embedded fields, with 30 `fmt` formats, JSON, XML and `slog`; a secret with CRLF | No secret was printed, and the secret worked. |
| 15 variants of `cluster.json`, and 9 of its `cluster_id` | 11 worked, and 4 that are not JSON named the line. A malformed ID is refused. A misspelt field name is ignored like any unknown field, so it pins nothing. |
| `status` with a dead former leader and a dead volume | The lag was `unknown`, and the counts added up. |
| `client.secret` for erasing versions, suspending versioning, policies, feeds, access keys, backups, `status` and the password | As the manual says. |
| Overwrites of 3 to 66 KB with the payload at 83% of 96 MiB, while each volume was killed once | 8% got 507 at a fullness of about 96%. All 3,000 keys were right, `fsck` found nothing, and the idle volume stopped copying. |
| Lifecycle ages of 1 s, 24 h and 24 h 1 s through S3, and putting the document back | 1, 1 and 2 days, and stable. Ages that could overflow are refused. |
| `bucket policy set` with `--all-public` without a terminal, and with the prefixes `""`, `*` and `/` | Nothing became public without `--yes`. |

Not tried on separate processes: an S3 store of another maker, and compaction on a file system that is really full.
