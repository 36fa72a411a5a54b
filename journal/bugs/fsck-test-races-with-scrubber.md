# The test of fsck raced with the scrubber

**Problem.** In `TestFsckFindsAndRepairsCorruptReplica`, `fsck --deep` once exited with 0 after the test had corrupted a replica.

**Cause.** A volume's scrubber makes a pass 2 s after its start and then every 30 s, and repair follows. In 204 runs of the test's steps, 24 at once on 2
cores, `fsck` exited with 0 in 12. In all 12 the scrubber had logged the damage, and in the 4 whose metadata was compared, the replica had been replaced. The product was right.

**Fix.** After an exit with 0, the test requires that the key no longer names the corrupt replica, and repeats with another object until `fsck` itself finds
the damage. A switch that stops the scrubber would have been a product option for one test. The test also corrupts every stored copy of the payload, because a retried
put leaves an aborted replica with the same bytes. That second hazard was seen in no run.
