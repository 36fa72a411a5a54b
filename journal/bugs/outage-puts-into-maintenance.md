# Puts during an outage of the other volumes landed only in maintenance

It continues [maintenance-takes-all-replicas.md](maintenance-takes-all-replicas.md).

Independent testing of 4ac33b8 paused or restarted all volumes outside the maintenance for 3 s. The 16 puts of that period got all
replicas in maintenance, nothing moved them, and they were unreadable during the planned stop.

A put now retries a volume outside maintenance on which it has failed, and is refused while none is writable, unless every volume
is in maintenance. Clients repeat such a put as in any other shortage of volumes. The cost is that puts fail during a longer outage of
all other volumes, or while those are full, until `--end`.

Test: `regressions.TestPutNeedsVolumeOutsideMaintenance`.
