# A refused completion ended every `retained recover`

Found by independent testing of dc80f07. After a completion had got `EntityTooSmall`, 10 of 10 runs stopped at that
upload, and recovered only 7 of 12 other videos.

**Cause.** The client writes the completion record before the cluster checks the sizes of the parts. Storing the copy
failed in the same way, and that error ended the run.

**Fix.** An object that the cluster refuses as invalid is reported as `unproven`, and the run continues.

**Tests.** `TestRefusedCompletionDoesNotEndRecovery`.

**Cost.** None.
