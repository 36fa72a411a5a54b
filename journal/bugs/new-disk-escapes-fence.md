# A new disk escaped the fence, and renewed the old coordinators' lease

**Found by** independent testing of f3132044. In both cases the old coordinators run, cut off from the restore and from the fenced volumes. After `restore` had
reported a fence and waited 33 s, they listed keys. In the first case they also created a bucket.

| Case | Cause | Fix |
|---|---|---|
| A disk joins while `restore` waits for its confirmation, and the partition begins afterwards. | The volumes were searched once, before the preview. | The restore searches again after the fence, and fails if it finds another disk. No record can follow the fence, so that search is final. |
| The volumes run 33daf671, and a disk is added after the restore with the old manifest. | Only this release refuses the record of a new disk while it is fenced. | After the record, the leader reads the register, and counts only a volume that no other cluster has enrolled. |

**Options.** Searching again before the fence only shortens the first window. Admitting disks only under the lease misses the 33 s in which it is still held, and would
keep a cluster whose disks have all died from getting new ones. Fencing the joined disk in the same run was not built: it hears the old leader, and so refuses.

**Tests.** `TestRestoreReportsNoFenceIfADiskJoinsDuringItsPreview` and `TestRecordOfANewDiskCountsOnlyOnAnUnfencedVolume` fail without the fixes. The second uses a stand-in
for the old volume. Both cases were repeated on separate processes with the fixes. No model in `spec/` has either step.

**Cost.** One more search per restore, and one read per new disk. A volume that falls silent just after its fence fails the restore, which can be repeated.
