# A restarted leader skipped the checks of live volumes

Found by independent testing of fe2d984. A raise excluded running old volumes, and a drain stopped puts.

**Cause.** The leader took a volume for down before its first heartbeat.

**Fix.** A raise, a drain and a removal wait until every volume is live or lost, or the coordinator has run for 4 s.
A preview in that interval can still call a volume down.

**Test.** `TestRestartedLeaderRefusesDrainThatWouldStopPuts`.

**Cost.** That wait.
