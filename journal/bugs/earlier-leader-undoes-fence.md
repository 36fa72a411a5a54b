# A leader of an earlier release undid the fence of a restore

Found by earlier reviews and checks, from the remark that [the nonce](old-leader-undoes-fence.md) needs this release on leader and volume.

**Symptom.** A cluster of dc80f07 with 10 volumes was upgraded, and its coordinators were rolled back before the raise. They were paused during
a `restore`, which reported a fence without `--force`, and resumed while the 5 witnesses were down. With separate processes, they acknowledged
18 puts from 30 s on, 5 of 5 after the witnesses had returned, and 5 of 5 after a restart.

**Cause.** Such a leader enrolls new witnesses with neither `keeps_fence` nor a nonce, and the volumes obeyed.

**Fix.** A fenced volume returns its register to its own cluster only for a request with the present nonce. The exception is a volume that
registers as moving, dismissed or unlisted, whose register the leader of any release claims without one. The same run then acknowledged no put.

The other mixture breaks no promise. While a volume runs an earlier release, `restore` needs `--force`, with which the manual requires that
the old coordinators stay off the network.

**Test.** `TestEnrollmentByLeaderOfEarlierReleaseKeepsFence`, which fails without the fix. `TestFencedVolumeVotesOnlyAfterItsClusterEnrollsItAgain`
now sends the nonce, as the leader does.

**Cost.** After a failed restore, upgraded volumes stay fenced until a coordinator of this release leads.
