# Coordinators that were paused during a restore acknowledged writes

Found by independent testing of 25e7191. All 3 coordinators were paused, and `restore` printed `fenced: true`. After they resumed, they
acknowledged 8 of 30 puts and deletes, in each of 4 runs.

**Cause.** A commit needs no witness while every voter runs, so the leader saw the fence only at its next refresh, up to 1 s later.

**First fix.** A volume whose register belongs to another cluster casts no vote and answers no poll, which stops puts, deletes and changes of
tags. It resumed once it had heard its own leader for 10 s, because a failed restore must not disable it for good. A leader that was cut off
from most witnesses therefore wrote objects again after 10 s, and it could change buckets and access keys at once.

**Second fix.** A volume stays fenced until its leader [enrolls it again](failed-restore-blocks-witnesses.md), which needs the witnesses'
proof that the restore failed. A change of buckets or access keys waits for the round of calls that deletes use. If that fails, one volume
with an unfenced register suffices, because a restore reports a fence only after it has enrolled every volume. Requiring most witnesses
instead would have kept a cluster from replacing them.

**Uploads.** Independent testing of dff22978 aborted an upload in the fenced cluster, and completed it in the restored one. Creating and
aborting an upload, and finishing a part, now wait for the same round (`TestFencedLeaderWithoutWitnessesChangesNoUpload`).

**Reads.** Such a leader refused [an operator's settings](fenced-leader-accepts-settings.md), but still answered reads. To a leader that reaches no volume, a
fence looks like an outage of all volumes, so the only remedy is to refuse every read during such an outage. That needs a call to a volume in
each round of reads, or a lease that `restore` waits for.

**Failed attempt.** Each coordinator renewed a lease of 5 s at any unfenced volume, refused clients' reads without it, and `restore` waited 6 s.
That test then passed, but three fault tests failed: `TestLossOfAllVolumesBreaksDownloadButNotCachedPhoto`,
`TestUpgradedClusterGivesABackupWhileItsVolumesAreDown` and `TestVolumesWithUnlinkedFilesAreRepairedAndLoseNothing`. The last two could be
exempted. The first requires a lookup from a coordinator that reaches no volume, which is what the fix must refuse, so no design passes both.
A lease would also stop every get while only the coordinators are cut off from the volumes. It was discarded.

**Third fix.** That conclusion held only for 5 s. A [lease of 30 s](../volume-lease.md) has replaced the rounds of the second fix, and their cost below.

**Tests.** `TestFencedVolumeVotesOnlyAfterItsClusterEnrollsItAgain`, `TestFencedLeaderWithoutWitnessesChangesNoBucket`,
`TestFencedLeaderWithoutWitnessesAcknowledgesNoPut`, `TestBucketChangeNeedsOnlyOneVolume` and `spec/fence`.

**Cost.** Changes of buckets, uploads and access keys, including revocations, take a round trip to volumes, and are refused while no volume answers.
After a failed restore, an upgraded volume takes no writes until a leader of this release has enrolled it.
