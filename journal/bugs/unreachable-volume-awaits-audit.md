# An unreachable volume that needed an audit was never repaired

Found by independent testing of 25e7191. A volume restarted on an old disk behind a firewall. 55 of 100 chunks kept 2 replicas.

**Cause.** The leader probed only serving volumes. The audit could not reach this one, and its heartbeats prevented its loss.

**Fix.** The leader probes every live volume. One that awaits its audit refuses the probe, which counts as a response.
`status` still reports it as `auditing`, which is a problem state.

**Test.** `TestReplicasOfUnreachableVolumeThatNeedsAuditAreCopied`.

**Cost.** One probe per 30 s for each such volume.

`TestReplicasOfReachableVolumeInLongAuditAreNotCopied` covers the opposite mistake, in which the refusal counts as no response.
