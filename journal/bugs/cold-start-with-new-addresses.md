# A cold start never ended if the volumes had new addresses

Found by independent testing of dc80f07. The first release did not have the bug.

**Symptom.** All nodes ran on intact disks, and no coordinator joined.

**Cause.** A cold start waits for the witnesses at their logged addresses, and only a leader can log new ones.

**Fix.** A heartbeat names the volume's address. A coordinator calls a witness there until the volume has registered, and then at the
registered address. The register's ID still decides whether a reply counts.

**Test.** `TestColdStartFindsWitnessesAtNewAddresses`, also with one coordinator down.

**Cost.** None.
