# `recover --force` failed beside a hung disk

Found by independent testing of 9b0f138d. It was caused by [the check of a survivor's last writes](recover-trusts-old-copy.md). With one of 6 volumes' disks
frozen, 5 of 8 forced recoveries failed with `were not fenced`.

**Cause.** A recovery that was forced only for its last entries had to fence every volume that answered the search. A volume with a hung disk answers it, but
cannot sync an enrollment.

**Fix.** Such a recovery tries the complete fence, and otherwise settles for the witnesses and reports `fenced: false`. Its preview promises only that.

**Test.** `TestForcedRecoveryNeedsNoVolumeThatCannotBeFenced` failed on the old logic.

**Cost.** That recovery first waits for the timeout of the complete fence.
