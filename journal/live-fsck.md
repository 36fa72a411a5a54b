# Checking a cluster that keeps changing

**Problem.** `fsck` compares metadata with volumes while writes, deletes and repairs continue. There is no snapshot
across both, so a replica that was freed after its key was read looks lost, and one whose abort is still on its way
looks like an orphan. A check with false findings gets ignored.

**Options.**

1. Rely on the deletion grace period, which keeps a replaced replica for 10 minutes. Rejected: the period is a setting,
   and the answer would be wrong whenever it is shorter than one page of a deep check.
2. Run the check inside the leader, on repair's scan. It saves one lookup per key, but shares its code with what it
   should verify and dies with the leader. Not built, so not measured.
3. Read keys as a client does, and look a suspect key up again. Replica names are never reused, so a name that is in the
   row before and after the volume's answer was live in between. Chosen.

For orphans, "dead" is final (R6), so only time separates an orphan from a late discard. Dead replicas are polled for
30 s and reported if they remain. A clean cluster does not wait.

**Numbers.** `fsck --deep` over 17,969 keys (274 MiB) on 300 local volumes took 1.2 s in one run, with a warm page cache.
At that rate 3 billion keys would take 2.3 days (an extrapolation that includes start-up and ignores disk reads), so
option 2 or a split by key range may be needed later.

**Wrong guess.** The first orphan test planted a published replica that no row names, and `fsck` reported nothing. It
was right: on a nearly empty volume the scrubber removed the replica within the 30 s. The test now cuts the volume off
from the coordinator's replies.

**Limit.** Parts of open multipart uploads belong to no key yet. They are not taken for orphans, but their replica
count is left to audits and the scrubber.
