# Coordinators that were paused during a restore acknowledged writes

Found by independent testing of 25e7191. All 3 coordinators were paused, and `restore` printed `fenced: true`. After they resumed, they
acknowledged 8 of 30 puts and deletes, in each of 4 runs.

**Cause.** A commit needs no witness while every voter runs, so the leader saw the fence only at its next refresh, up to 1 s later.

**Fix.** A volume whose register belongs to another cluster casts no vote and answers no poll, which stops puts, deletes and changes of
tags. It resumes once it has heard its own leader for 10 s without a gap, because a failed restore must not disable it for good. A fenced
leader stops long before that if it reaches most witnesses, as the preview says.

**Open.** Until then it can change buckets and access keys, which need no volume. If it reaches other volumes but not most witnesses,
those vote again after 10 s. No fix was attempted. To that leader, fenced witnesses look like lost ones, so requiring them for every
commit would keep a cluster from replacing a lost majority of them. `TestFencedLeaderWithoutWitnessesChangesNoBucket` and
`TestFencedLeaderWithoutWitnessesAcknowledgesNoPut` are expected to fail.

**Test.** `TestFencedVolumeVotesOnlyIfItsLeaderContinues`.

**Cost.** After a restore that was abandoned, the volumes that it had enrolled take no writes for 10 s after each loss of contact.
