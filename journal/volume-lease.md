# One volume lease against fenced coordinators

## Problem

Coordinators that outlive a restore keep their Raft majority, and commit without witnesses while every voter runs. Cut off from most
witnesses, they answered reads for ever. Their changes were guarded by a list of 13 mutations and 6 administrative calls, each of which
asked for a volume whose register named no other cluster. That list had [grown three times](bugs/paused-coordinators-write-after-fence.md),
and its test was wrong: [a replaced disk passed it](bugs/fenced-leader-trusts-new-disk.md).

To a coordinator that reaches no volume, a fence looks like an outage of all volumes. Any fix must refuse reads in that outage.

## Options

| Option | Outcome |
|---|---|
| Correct only the predicate of the list | Closes the replaced disk. Reads stay wrong, and each new command must remember the list. |
| A call to a volume in every read round | Not built. It adds a hop to each get, and clients run their own rounds. |
| A lease of 5 s | Built earlier and discarded, with the conclusion that no lease could pass `TestLossOfAllVolumesBreaksDownloadButNotCachedPhoto`. That was wrong: the test ends 7 s after it kills the volumes (measured once). |
| A lease of 30 s (chosen) | Passes that test unchanged, and removes the list. |

## Decisions

**The grant is its own method.** A register read misses volumes that were never witnesses, or else accepts an empty register, which was
the bug. A vote poll fails on a volume that is ahead or being audited, and a dismissal needs the lease in just that state. Reading the disk's
hash and the register in two calls could mix two disks. The poll remains as the fallback for volumes of the previous release, because its
success implies the grant. If such a volume refuses it, [its register decides](bugs/dismissal-lacks-lease.md).

**The check compares with the request's arrival time.** A flag that a timer clears would be cheaper, but after a pause of the process a
request can run before the timer (`WITHOUT_CLOCK_AT_REQUEST` in `spec/lease`). Reads take their arrival time anyway, so they pay one atomic
load and two subtractions: 5.7 ns in `BenchmarkCheckRequest` (one run, AMD EPYC). A write also reads the clock once. The wall clock ends a
lease too, because the monotonic clock stands still in a suspended machine. A forward jump then costs one renewal.

**Coordinators share the remainder of a lease.** Otherwise a non-voting member in another site, or a leader that cannot dial the volumes,
would stop serving after 30 s. Granting a full lease instead lets two fenced coordinators renew each other for ever (`WITHOUT_REMAINDER`).

**Read rounds need no lease,** because every get has its own lookup, and that is checked. A gateway keeps its access keys for 5 s beyond the
lease, but no request succeeds with them.

**A fenced volume records no new disk.** The first version missed that: a volume that was added with the old manifest joined the fenced
cluster, and returned its lease (`TestFencedVolumesLetNoNewVolumeJoinTheOldCluster`).

**The wait is never skipped.** These ways to shorten it were considered, and none was built:

- *All old coordinators refuse connections.* A firewall's reject looks the same, and a non-voting member may be unknown to the backup.
- *A volume sees the holder's connection close.* The holder must keep its lease when a volume dies, and cannot tell the two apart.
- *Volumes report the age of their last grant.* That is sound, and would save up to 33 s of a recovery that takes minutes. It saves tests
  nothing, because they restore seconds after the kill.

## Costs and limits

- `restore` and `recover` take 33 s longer, unless they skip the fence. So does each test on real processes that restores.
- Listings and cached gets stop after 30 s without any volume. A backup marks its read as a barrier, and still works.
- Changes that the old cluster acknowledges during the wait are lost, like all since the backup. `recover` loses none, because no commit
  succeeds without the survivor or the witnesses.
- The previous release's `restore` does not wait. Its coordinators keep their own checks, since volumes answer them as before.
- A virtual machine whose two clocks both stand still resumes with the rest of its lease.
- An old copy of a disk, or an empty disk at a volume's address that registers with the old coordinators, grants them a lease. They see the same when all other
  disks have died. `TestFencedCoordinatorsRegainNoLeaseFromAnEmptyDisk` is expected to fail.
- Changes of buckets, uploads and keys no longer take a round trip to the volumes.
