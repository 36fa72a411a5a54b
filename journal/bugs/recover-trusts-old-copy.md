# An unforced `recover` applied a discarded write from an old copy

Found by a review of [the fix for discarded entries](recover-applies-discarded-entries.md). A delete failed, the next leader served the key
while all volumes were down, and `recover` from an old copy of the deposed leader's disk applied the delete.

**Cause.** A term that every voter stores needs no witness, so the witnesses' silence did not exclude it.

**Fix.** From cluster version 2, a client's write above the stored commit index needs a mark or a recorded end of its term, unless the survivor
is the sole voter. Otherwise `recover` refuses. If only this needs `--force`, the recovery still fences every volume [if it can](forced-recover-needs-every-volume.md).

**Rejected.** Omitting such a write. It is acknowledged without a mark after 0.2 s, so `WITH_STOP_AT_MARK` in `spec/recover` loses it.

**Tests.** `TestRecoveryAppliesNoDeleteThatWasDiscardedWhileAllVolumesWereDown` and `TestRecoveryKeepsAcknowledgedWriteWithoutMark`. The old
logic refused in neither.

**Cost.** A survivor that had writes in progress needs `--force`, even from its current directory.

**Open.** A forced recovery applies the write. Below version 2, acknowledged writes need no mark, so the earlier rule remains.
