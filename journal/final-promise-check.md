# Checking the promises again, and checking the checks

Several fault tests had been changed by their own authors, and the documents had come to promise more than
`docs/guarantees.md` listed. Both were reviewed independently of the code's authors, before a long run on separate machines.

## Were the changed tests as strict as before?

| change | verdict | action |
|---|---|---|
| The Porcupine model prunes | as strict: it only rejects more steps, so it cannot accept more histories | none |
| Hot keys scale with the workers | as strict for the suite's 10 workers, which still share 3 keys | none |
| The rebalance test rebalances first | as strict: the assertions are unchanged and their premise now holds | none |
| The simulation cancels completions and leftover drains, and waits for reclamation without delays | as strict: no check or fault bound changed | none |
| The corruption test expects repair copies | any one copy satisfied it | it names the two replicas that must be replaced |
| The restart test allows 4 reads of old segments | they could be in any segment | the older half must stay unread |
| On 2 cores, one mixture and fewer large writes | weaker: CI ran no mixture with 5 coordinators | CI passes `-full`; a plain `go test` on 2 cores stays reduced, and took 287 s |
| Unsynced pages are flushed in runs of 256 | weaker: a kill could no longer leave any subset | runs have random lengths |

One gap was older than these changes. The workload's "multi-chunk" put had 5 MiB, but a body is normally divided only above
8 MiB, so no history from real processes contained one. Nor did any contain a put of photo size. The workload now sends both.

One run of the suite failed because two paused volumes had disappeared. The cause was outside the system: the shell that
had started the test in the background exited, and its stopped descendants received SIGHUP. `sleep` reproduced that.

## Two defects

**A retried copy was a new request if its source had changed,** because the request ID contained the content's MD5. A
create-only copy then got a false 412. Naming the source in the ID was not enough, for three reasons:

- The retry reported the ETag of what it had just read. The stored outcome now describes the content. A put of one
  chunk does not ask for that, so its outcome row is no larger.
- After a delete of the source, the retry got a false 404 without reaching the log. A read of the stored outcome would
  miss a first attempt that is still under way, so the refusal is a mutation, which also prevents that attempt.
- A copy onto itself starts over after a conflict, which is a stored outcome. The ID contains the attempt's number.

**A get from paused volumes took 17 s to fail,** because its timeout allows for a transfer at 64 KiB/s. A shorter timeout
would fail slow reads, so the read ends early only while no volume answers probes. With all 7 volumes paused, two gateways
answered 503 after 3.5 and 4.1 s.

## 30 minutes of mixed faults

One run of commit bc0379c: 3 coordinators, 7 volumes and 2 gateways on virtual machines with 2 cores each, and
`historycheck` with 48 workers on another. Volumes were lost after 10 s, and the deletion grace was 5 s. Faults were drawn
at random, about 4 s apart with one gap of a minute, and overlapped. A disk was lost only while the cluster was healthy.

| fault | count |
|---|---|
| power loss of all nodes; all coordinators; all volumes; one node | 18; 4; 4; 19 |
| a node killed or stopped; paused | 69; 76 |
| partitions of 6 to 12 s, also one-way | 61 |
| empty and old disks of coordinators; of volumes | 9 and 6; 19 and 18 |
| all clocks redrawn, up to a year off (gateways 5 minutes) | 25 |

| promise | result |
|---|---|
| linearizable keys, right bytes, nothing lost or resurrected, retries apply once | held in 1,223,894 operations, with 337,797 acknowledged puts and 18,385 with an unknown outcome |
| a put is synced on 3 volumes | no volume needed an audit except after an old disk |
| no write without a majority | none succeeded in 13 such partitions |
| no write with 2 live volumes | no put succeeded in 10 such partitions; 18 deletes did, all before the volumes counted as down after 2 s |
| service resumes | the longest time without an acknowledged put was 10.3 s, faults included; no node logged an error or panicked |
| nothing stays in doubt or staged | held |
| no other replicas remain | **failed:** 5,008 orphans, and 4,466 at the last check within 5 minutes |

The listed orphans were on a volume that had returned with an old disk, which held replicas whose deletion it had
already confirmed. Only the scrubber found those, and after its first GiB it takes up to a week. Every earlier test had less
than that GiB. A volume that needs an audit now resolves all its replicas from their footers, and a file makes that survive a
restart. Started by hand on the same volume, the sweep checked 107,111 replicas and freed the remaining 4,088 in 18 s.
A deep `fsck` then found exactly 3 intact replicas of each of the 164,031 chunks, and no others.

The whole run was not repeated after this fix. These power losses keep direct writes, which are those of 128 KiB and more.
The abort won all 139 races with a completion. An old disk that lacks no committed vote causes no audit;
[old-disk-deletions.md](old-disk-deletions.md) covers that case.

## The run at 7e2b04e

The workload ran for 30.5 minutes on 3 coordinators, 7 volumes and 2 gateways. The last part of the fault schedule started
about 8 minutes late. So about 22 minutes had both load and faults, and 7 minutes of faults followed the workload.

`historycheck` **failed**. At the end of its 5 minutes for recovery, 2 volumes had just been wiped, and its final read was
refused while no coordinator led. One of nine shorter histories, recorded beside it, also had a final read refused during a
fault. None reported a wrong answer.

Eight minutes after the last fault, the cluster was healthy with nothing in doubt or staged, and a deep `fsck` found no
problem in 450,506 keys and 1,329,699 replicas. The earlier leak did not recur. A temporary patch of `historycheck` then
appended a read of every key to the saved history, and all 1,582,635 operations passed the same check. They include 400,847
acknowledged puts and 21,684 with an unknown outcome. The longest time without an acknowledged put was 13.2 s.

The run does not show reclamation within 5 minutes of the last fault, and it has to be repeated with the whole schedule
inside the workload.

## The run at 01affc2

This time the workload had no fixed end: SIGINT ended it 23 s after the last fault was undone. Faults and load overlapped
for 31.7 minutes, on 12 machines with the same roles. It was the only attempt, and `historycheck` **passed**.

- One history had 30 workers on both gateways and on a Go client patched to send each lookup to a random coordinator, because
  affinity by key could hide a stale follower. A second had 6 workers on the unmodified client. `-max-outage` was 30 s.
- `zalstore bench` offered 4,000 requests per second beside them.
- Four of the 7 volumes were built without direct I/O, so that a power loss also dropped their large unsynced writes.
- The abort's delay now ranges up to 64 ms instead of 2 ms. 98 aborts won against a completion, and 36 were refused.

| fault or procedure | count |
|---|---|
| power loss of all nodes; all coordinators; all volumes; one node | 8; 11; 13; 17 |
| SIGKILL; SIGTERM; pause | 141; 24; 134 |
| partitions of 6 to 12 s, also one-way and partial | 69 |
| 5% or 20% packet loss, with reordering or delay; a disk limited to 20 or 40 operations per second | 17; 26 |
| empty and old disks of coordinators; of volumes | 6 and 3; 10 and 9 |
| all clocks redrawn, up to a year off (gateways 5 minutes) | 25 |
| leadership transfers; backups; rebalances and drains, each cancelled after 10 to 15 s | 43; 29; 25 and 24 |

27 further disk losses were skipped, because the cluster was not healthy and they could have exceeded the fault bound.

| promise | result |
|---|---|
| linearizable keys, right bytes, nothing lost or resurrected, retries apply once | held in 1,163,236 operations, with 315,764 acknowledged puts and 16,971 with an unknown outcome; `bench` had no wrong answer in 6.8 million |
| a put is synced on 3 volumes | only volumes with an old disk needed an audit, or lacked a replica that a gateway read |
| no write without a majority | none succeeded in 20 such partitions, and no read either |
| no write with 2 live volumes | in 13 such partitions only 15 deletes and 2 empty puts succeeded, all called within the documented 2 s |
| an upload is completed or aborted, never both | held |
| nothing stays in doubt or staged; exactly 3 intact replicas | held 74 s after the last fault, for 1,284,714 replicas |
| a backup has every write acknowledged before it began | all 29 agreed with the first history, key by key, in up to 149,329 keys |
| service resumes | the longest time without an acknowledged put was 13.0 s, faults included; no node logged an error or panicked |
| a request fails within 15 s | the slowest failure in the Go client took 10.5 s, including two retries |

The record showed two other things. 66 S3 requests ran into the workload's timeout of 30 s, all of them sent as their gateway lost
power; `docs/guarantees.md` now says that an S3 client needs its own timeout. And two operator commands that lost their
leader exited with 1, although the help text assigns 5 to an unknown outcome; 3ddffd8 fixes that.

The run cannot show when a single abandoned put is freed, only that none remains at the end. It therefore missed the defect
that 1e0828b fixes, in which frequent elections on a cluster without writes restarted every lease. It also had no full or
corrupt disk, copy, revocation, restore or change of coordinators. For those, the tests that `docs/guarantees.md` names passed.

### Later changes to tests

| change | verdict |
|---|---|
| 1815807: a refused rebalance may leave a nonzero count of copies | stricter: the count must not grow, and the volumes of all 40 keys must be unchanged, which an election cannot hide |
| b7168ec: the backup's source is tested on a fake clock | stricter: the assertion was conditional and now always runs, and it covers the fallback to the leader |
| 7e2b04e: tests wait for a new coordinator's process | as strict: no assertion changed, and the manual also starts the process first |
| 8e52bc4: the overload benchmark drops unsent requests | its assertions are as strict, but its figures are not comparable with earlier ones: it sends about a third less at 4 KB, which `docs/failures.md` states, and it times recovery from the fall in load instead of from the last answer |
| 25b4009: the simulation uses `async.Sleep` | as strict: the function is identical |

## The run at 05ca909

The same method and the same schedule of power losses, partitions, packet loss and slow disks ran for 31.3 minutes. It was
the only attempt, and both histories **passed**. The script that finds the leader waited 5 s for `status` instead of 2 s,
because `status` now probes volumes for up to 3 s. The other faults were drawn anew:

| fault or procedure | count |
|---|---|
| SIGKILL; SIGTERM; pause | 114; 33; 121 |
| empty and old disks of coordinators; of volumes; skipped in an unhealthy cluster | 5 and 6; 12 and 6; 27 |
| all clocks redrawn | 39 |
| leadership transfers; backups; rebalances and drains, each cancelled | 53; 26; 25 and 25 |

| promise | result |
|---|---|
| linearizable keys, right bytes, nothing lost or resurrected, retries apply once | held in 1,119,146 operations, with 304,480 acknowledged puts and 15,571 with an unknown outcome; `bench` had no wrong answer in 6.5 million requests, of which 7.3% failed |
| a put is synced on 3 volumes | only volumes with an old disk needed an audit, or lacked a replica that a gateway read |
| no write without a majority | no request succeeded in 20 such partitions |
| no write with 2 live volumes | in 13 such partitions only 15 deletes succeeded, all called within 1.6 s |
| an upload is completed or aborted, never both | held; 85 aborts succeeded and 47 were refused |
| nothing stays in doubt or staged; exactly 3 intact replicas | held 87 s after the last fault; a later deep `fsck` found no problem in 1,244,703 replicas |
| a backup has every write acknowledged before it began | all 26 agreed with the first history; 4 others failed with an error during faults |
| service resumes | the longest time without an acknowledged put was 16.7 s, from a power loss of all nodes until 0.8 s after the partition that followed it; no node logged an error or panicked |
| a request fails within 15 s | the slowest failure in the Go client took 10.7 s; S3 requests took longer only if their gateway was paused, cut off or without power |

### Promises that the record cannot show

These were checked on one machine. The 68 tests that `docs/guarantees.md` names, that are new since 01affc2 or that
fill the volumes also passed. Speed, systemd and objects of several GB were not checked again.

| promise | result |
|---|---|
| a rolling upgrade from 01affc2 | the histories of an old and a new client (100,832 operations) and a deep `fsck` passed, with leaders of both versions; an old `bench` at 2,000 requests per second had no error; without a load balancer, 13 S3 requests failed on connections to a restarting gateway |
| an abandoned put is freed although every term is short | after 65 s, with a change of leader every 8 s and no writes |
| an old disk that lacks only deletions is cleaned | within 12 s |
| a conditional put of 17 MiB through minio-go | 1 of 5 concurrent create-only puts won; a wrong ETag changed nothing |
| parts are numbered without gaps | held through the AWS CLI and `partNumber` |
| minio-go is a supported client | **failed** for `GetObjectAttributes`: the gateway also sends the ETag as a header, and minio-go refuses such a response |
| 10,000 buckets and access keys, 1,000 grants | accepted, and more were refused; both lists were complete, and a revocation then took 0.6 s; a repeated token created one key |
| a volume with a wrong address is reported | by `status`, by `--wait` and, after the leader's next probe, by the metric |
| `--shutdown-delay`, the JSON preview, `dev --json`, `--capacity` without a unit | as documented |

### Changes to tests since 01affc2

All other changes only add tests, cases or assertions.

| change | verdict |
|---|---|
| ba99997: the abort's delay cycles through ranges of 2 to 64 ms | as strict, and it covers more: no check changed, each workload's first race keeps the old range, and both orders now occur; only a third of the aborts still start within 2 ms |
| 7253354: the lease test uses a smaller object | as strict: it still fails when the put's completion bypasses the fix |
| 4eccd26: the test of shell completion repeats its request | the expected values are as strict; it no longer requires an answer to the first request, which depended on the machine's speed |
| 9d1111f: a copy's owner is drawn in both forms | stricter: the old form is still drawn |
| bab5342, 4033bc3, 8f1b10b: the manual's pattern, the refused rebalance and the restart of `dev` | stricter: each keeps its assertions and checks more, although the last two now run with `--json` |
| 1e0828b, a052ad7, 68247b5: setup moved into functions, and a constant argument removed | as strict: the same steps and assertions |

## The run at 12b27df

Two fixes followed 05ca909. Each adds a test that passes, and that fails without the fix; neither changes another test.

- 0747065 keeps polling a leader that a lagging follower's member list omits. It affects only where requests are sent.
- 12b27df fixes the failure of minio-go's `GetObjectAttributes` above.

The run was repeated with the same scripts and schedule, for 31.4 minutes. It was the only attempt, and both histories **passed**.

| fault or procedure drawn anew | count |
|---|---|
| SIGKILL; SIGTERM; pause | 133; 31; 119 |
| empty and old disks of coordinators; of volumes; skipped in an unhealthy cluster | 5 and 7; 11 and 6; 25 |
| all clocks redrawn | 30 |
| leadership transfers; backups; rebalances and drains, each cancelled | 46; 28; 23 and 24 |

| promise | result |
|---|---|
| linearizable keys, right bytes, nothing lost or resurrected, retries apply once | held in 1,208,387 operations, with 330,063 acknowledged puts and 16,747 with an unknown outcome; `bench` had no wrong answer in 6.6 million requests, of which 6.6% failed |
| a put is synced on 3 volumes | only volumes with an old disk needed an audit, or lacked a replica that a gateway read |
| no write without a majority | no request succeeded in 20 such partitions |
| no write with 2 live volumes | in 13 such partitions only 4 deletes succeeded, all called within 1.5 s |
| an upload is completed or aborted, never both | held; 89 aborts succeeded and 43 were refused |
| nothing stays in doubt or staged; exactly 3 intact replicas | held 102 s after the last killed node restarted |
| a backup has every write acknowledged before it began | all 28 agreed with the first history; one other failed with an error during faults |
| service resumes | the longest time without an acknowledged put was 12.9 s, from a power loss of all nodes until 0.8 s after the partition that followed it; no node logged an error or panicked |
| a request fails within 15 s | the slowest failure in the Go client took 12.8 s; S3 requests took over 15 s only while a gateway was paused, cut off or without power |

As before, the run cannot show when a single abandoned put is freed, and it had no full or corrupt disk, copy, revocation,
restore or change of coordinators. The 17 tests outside `test/faults` that `docs/guarantees.md` names passed at this commit.
The other checks on one machine were not repeated.
