# A retention that the first release has ended can return

Found by independent testing, also in dc80f07. After a restore at cluster version 0, the binary was rolled back to a603ce5, which ran
`retained release`. After the next upgrade the volumes retained again, and kept the replicas of deleted objects. `status` warned, and nothing was lost.

**Cause.** a603ce5 writes only `retention`. Its copy keeps the former bound, and of two copies the one that retains more counts.

**Open.** The same two files result if `retention` alone misses the write of a second restore, or returns to an older state. Trusting its 0 would
then erase the only copies of later writes, and a603ce5 is frozen. So the volume keeps the data, and the operator repeats the release.

**Test.** `TestRetentionThatFirstReleaseEndedStaysEnded` is expected to fail.
