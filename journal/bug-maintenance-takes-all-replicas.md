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

## What is open

A put between the preview and its confirmation can still get all replicas on those volumes.
`regressions.TestPutsBeforeTheConfirmationOfMaintenanceStayReadable` is expected to fail.
