# Overlapping maintenance commands broke each other's checks

Suspected in a review, and reproduced in tests. Two commands that had each previewed "Puts continue" together stopped the puts. A
refused command ended the maintenance that a concurrent one had confirmed. Two commands did not pass the check of readability together.

**Cause.** The second count ignored the puts. The command logged the maintenance, counted, and then restored what it had read before.

**Fix.** The leader does all of it in one method. The volumes count as in maintenance only in its memory during the count, and it logs
nothing unless that passes, so nothing is restored. The count also refuses if puts would stop although the confirmed preview said otherwise.
A conditional restore was rejected: it cannot see a change between the command's read and its write.

**Tests.** `TestRefusedMaintenanceKeepsAConcurrentOne`, `TestOverlappingMaintenancesDoNotStopPutsAfterTheirPreviews` and
`TestConcurrentMaintenancesLeaveEveryChunkReadable`.

**Cost.** A new method. Concurrent commands can all be refused. With a leader of an earlier release, the command counts and then logs.
