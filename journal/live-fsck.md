# Checking a cluster that keeps changing

**Problem.** `fsck` compares metadata with volumes while writes, deletes and repairs continue. There is no snapshot
across both, so a replica that was freed after its key was read looks lost, and one whose abort is still on its way
looks like an orphan. A check with false findings gets ignored.

**Options.**

1. Rely on the deletion grace period, which keeps a replaced replica for 10 minutes. Rejected: the period is a setting,
   and the answer would be wrong whenever it is shorter than one page of a deep check.
2. Run the check inside the leader, on repair's scan. It saves one lookup per key, but shares its code with what it
   should verify and dies with the leader. Not built, so not measured.
3. Read the rows from outside, and read a suspect row again. Replica names are never reused, so a name that is in the
   row before and after the volume's answer was live in between. Chosen.

For orphans, "dead" is final (R6), so only time separates an orphan from a late discard. Dead replicas are polled for
30 s and reported if they remain. A clean cluster does not wait.

**Wrong guess.** The first orphan test planted a published replica that no row names, and `fsck` reported nothing. It
was right: on a nearly empty volume the scrubber removed the replica within the 30 s. The test now cuts the volume off
from the coordinator's replies.

## Billions of keys

**Problem.** The first version listed keys and looked each one up. Its search for orphans then read the footer and the row
of every replica. That is 4 point reads of metadata and 3 disk reads per key. It also skipped open multipart uploads, whose
parts have been acknowledged.

**Keys.** Any coordinator now returns pages of 1 MiB with objects and their chunks, and reads suspects again in batches.
Finished parts of open uploads come first, so an upload that completes during the check is seen at least once.

**Orphans.** Only the last option was built, and the sizes are computed.

| option | verdict |
|---|---|
| compare a digest per volume and range of IDs | Deletes during a check of hours would spoil nearly every range. |
| the exact set of names per volume | About 18 GB for 9 billion replicas. |
| one bit per transaction whose 3 replicas a row names | Chosen: 375 MB for 3 billion writes. Volumes list IDs from their index, and only those without a bit are resolved. |

The bit relies on a transaction being staged only on the volumes of its `Prepare`. A chunk that repair or a rebalance has
moved gets none, so its replicas still cost a footer and a row each. So does every replica outside `--prefix`.

**Numbers.** 550,496 keys on 12 local volumes, without `--deep`, in the order old, new, old. The machine had a load average
of 340, and the series was cut off before its other three runs, so only the order of magnitude counts.

| version | seconds | CPU seconds of the nodes | of `fsck` |
|---|---|---|---|
| point reads | 20.7; 17.0 | 74.4; 50.5 | 26.4; 25.9 |
| pages and bits | 3.4 | 6.1 | 4.0 |

At that rate 3 billion keys would take 5 hours. This extrapolation includes start-up and ignores disk reads.

## Lost or unreachable

**Problem.** "Lost" meant that all 3 volumes had answered "damaged". A replaced disk never answers, so after 3 replacements
none of 524 unreadable keys was listed. A volume also answered "damaged" for an I/O error, so passing errors listed all 1,000
intact keys, and the manual said to delete them.

A replica now counts as gone only if a read has just found it missing or failing its checksum, or a newer disk has taken
its volume's address. Counting every volume in the state "lost" was rejected: a rack that is off for 6 minutes has that state.
The volume's index is not enough either, because it calls a replica damaged after one failed read. A chunk that appears lost
is therefore read again, also without `--deep`. A sector that fails for good stays "unreachable" until the operator replaces the disk.
