# Puts placed all replicas on volumes in maintenance

Found by independent testing of dc80f07. After a preview had said that every chunk stays readable, 6 of 800 further
photos had all replicas on the volumes that were then stopped.

## Cause

Placement ignored maintenance.

## Fix

A put or a repair keeps one replica outside maintenance unless no such volume can take it. Separation and rebalancing
wait instead.

## Test

`regressions.TestPutsAfterTheMaintenancePreviewStayReadable`.

## Cost

Such a chunk may span 2 failure domains instead of 3 for a while.

## Puts before the confirmation

A put between the preview and its confirmation could still get all replicas on those volumes. The command now counts again
once the maintenance is in force, and cancels it if a chunk would be unreadable. A preview first waits up to 2 s for the
writes that are in doubt on those volumes, and counts the remaining puts as unreadable. The cost is a second scan.

Tests: `regressions.TestMaintenanceCountsThePutsBeforeItsConfirmation` and `regressions.TestMaintenanceCountsAPutThatIsInDoubt`.
