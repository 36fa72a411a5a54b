# A volume that the leader could not call delayed every put that selected it

Found by independent testing of 99d174c. It was caused by the [second sync](short-rollback-unnoticed.md). With one of 6 volumes
cut off from the leader's calls, but not from its heartbeats or the gateways, 41 to 49% of the puts took 0.2 s longer, without end.

**Cause.** Each put waited for the timeout of `SyncMark` again.

**Fix.** After 10 consecutive failed calls, no write waits for that volume. The calls continue, and the first that succeeds restores the wait.
Those writes were already acknowledged without that volume's mark, so no rule changes. Counting only timeouts left a quarter of the puts delayed,
because calls fail at once between two dials.

**Test.** `TestPutsStopWaitingForMarkOfVolumeWhoseCallsFail`.

**Cost.** The writes during the first successful call do not wait for it either.
