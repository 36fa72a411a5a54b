# A restart ended a removal's wait for the grace

Found by independent testing of fe2d984. A download failed 20 s into a grace of 600 s.

**Cause.** Each repeated request exempted a volume that was not live at that instant.

**Fix.** Repeated requests set `is_waiting`, which disables the exemption.

**Test.** `TestWaitingRemovalKeepsDeletionGraceAcrossRestart`.

**Cost.** If the volume dies, the command still waits. A new command removes it at once.
