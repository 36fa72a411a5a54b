# A put before the confirmation of a maintenance was not counted

It continues [maintenance-takes-all-replicas.md](maintenance-takes-all-replicas.md).

A put between the preview and its confirmation could still get all replicas on those volumes. The command now counts again
once the maintenance is in force, and cancels it if a chunk would be unreadable. A preview first waits up to 2 s for the
writes that are in doubt on those volumes, and counts the remaining puts as unreadable. The cost is a second scan.

Tests: `regressions.TestMaintenanceCountsThePutsBeforeItsConfirmation` and `regressions.TestMaintenanceCountsAPutThatIsInDoubt`.
