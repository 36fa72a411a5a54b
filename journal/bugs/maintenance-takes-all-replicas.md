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

## Later bugs

- [A put before the confirmation of a maintenance was not counted](put-before-maintenance-is-confirmed.md)
- [Puts during an outage of the other volumes landed only in maintenance](outage-puts-into-maintenance.md)
- [`status` hid that a maintenance refused every put](status-hides-maintenance-refusal.md)
- [Repair and drains moved the last outside replica into maintenance](repair-copies-into-maintenance.md)
- [Puts landed only in maintenance once the other volumes were lost](puts-beside-lost-volumes-in-maintenance.md)
- [Copies beside lost or unreachable volumes left chunks only in maintenance](copies-stay-in-maintenance.md)
