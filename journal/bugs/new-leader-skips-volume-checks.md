# A restarted leader skipped the checks of live volumes

Found by independent testing of fe2d984. A raise excluded running old volumes, and a drain stopped puts.

**Cause.** The leader took a volume for down before its first heartbeat.

**Fix.** A raise, a drain and a removal wait until every volume is lost or has been live, or the coordinator has run for 4 s.
A later review found the same mistake in the previews. The status, on which all checks of the commands rest, the preview of a
maintenance and a dismissal now wait too.

**Tests.** `TestRestartedLeaderRefusesDrainThatWouldStopPuts` and `TestRestartedLeaderTakesNoRunningVolumeForDown`.

**Cost.** That wait, also for `status`.
