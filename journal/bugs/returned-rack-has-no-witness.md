# The maintenance of consecutive racks stopped all writes

**Found by** independent testing of 073afa6. After a stop of one rack for 30 to 90 s, `status --wait` succeeded and the next rack's
preview said "Puts continue", but its stop ended all writes.

**Cause.** The leader dropped the stopped rack's witnesses, and remembered their failed enrollments for a minute. Until then one of the
other racks had most witnesses, which neither `status` nor the preview reported.

**Fix.** The leader clears the failures of a volume that is down and no witness, so it is a candidate on its return. While the witnesses
are in under 3 failure domains and another domain has a writable volume, `status` reports a problem, and the preview does not promise
puts without the witnesses' majority.

**Tests.** `TestReturnedRackRegainsItsWitnesses` fails with the old logic. `TestHealthyDomainWithoutWitnessIsReported` covers `status`,
and was not run against the old logic. The preview's rule has no test of its own. The tester's script holds with SIGTERM and SIGKILL.

**Cost.** `status --wait` also waits for the change of witnesses.
