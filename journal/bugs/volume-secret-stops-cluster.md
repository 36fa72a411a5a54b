# The volumes' secret could stop the cluster

Found by independent testing of dc80f07.

**Symptom.** Two heartbeats with invented marks, in the names of running volumes, made the cluster refuse all requests until an operator
acted. Damage reports about other volumes were logged too.

**Cause.** All volumes share one secret, and nothing tied a heartbeat or a report to the volume that it named.

**Fix.**

- The leader signs each mark with a key derived from the root key, which a rollback keeps. At cluster version 2 only a signed mark is
  logged as ahead. Binding heartbeats to processes would not have sufficed, because the secret can also register new volumes.
- At every version, a heartbeat of a second process is ignored while the volume's registered process runs.
- A volume's damage report counts only on the connection of that volume's heartbeats. Otherwise the leader has the named volume verify
  the replicas, because the destination of a copy rightly reports its source.

The secret still lets its holder act for a volume that is down, or that has not yet reached a restarted coordinator.

**Tests.** `TestForgedMarksStopNoRequest` and `TestVolumeReportsDamageOfAnotherOnlyIfThatConfirmsIt`.
`TestOneVolumeThatIsAheadStopsOnlyItself` forges a mark, so it now runs at version 1 with the volume's process ID.

**Model.** `WITHOUT_MARK_SIGNATURE` in `spec/rollback`.

**Cost.** The `mark` file has 8 more bytes, which the previous release ignores. A follower no longer relays a volume's damage report.
