# Puts landed only in maintenance once the other volumes were lost

It continues [maintenance-takes-all-replicas.md](maintenance-takes-all-replicas.md).

Independent testing of 6dda650 kept the other rack down beyond the lost timeout. Puts were then accepted, and were unreadable during the
planned stop, because only active volumes counted as outside. Every volume counts now, unless another disk has replaced it. The cost is
that a lost or drained volume must be removed, or put into maintenance too, before the others alone take puts, and that draining the last
volume outside needs `--force`.

Repair still copies into maintenance once every volume outside is lost. A third replica matters more than reads during the stop.

Test: `TestPutIsRefusedWhileTheVolumeOutsideMaintenanceIsLost`.

Independent testing of 4b00f39 found that a maintenance of all volumes then refused every put, because the command omitted the drained
and the empty lost ones. It now includes them if no other volume stays outside, and `--end` ends their maintenance. Ignoring them in the
leader was rejected: a lost rack also becomes empty, and may return. Test: `TestMaintenanceOfAllVolumesIncludesARetiredOne`.
