# `status` hid that a maintenance refused every put

It continues [maintenance-takes-all-replicas.md](maintenance-takes-all-replicas.md).

Independent testing of b8afbfe saw `accepts_puts: true` while that rule refused every put. Only the placement applied it. It is now
part of `CheckWritable`, which the status, the metric and the check of a drain call. If the volumes outside maintenance are full,
the refusal is 507.

Tests: `TestStatusReportsPutsThatMaintenanceRefuses`, `TestPutIsRefusedAsFullIfTheVolumesOutsideMaintenanceAreFull` and
`TestDrainIsRefusedIfMaintenanceWouldThenStopPuts`.
