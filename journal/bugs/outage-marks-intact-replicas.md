# An outage marked intact replicas as damaged

Found by independent testing of dc80f07. After 3 volumes had returned from an outage, a completion still got 400 "part 1
is lost", and `status` counted unreadable chunks.

## Cause

Repair used the table of damaged replicas as a retry queue for chunks without a source. Everything else takes an entry
there for a proof of damage, and only a replacement removes it.

## Fix

Such a chunk is left to a later scan. Marking only the replicas of replaced disks was rejected, because those can return
too. Marks from earlier releases remain until their replicas have been copied.

## Tests

`regressions.TestOutageMarksNoIntactReplicaAsDamaged`. `repair.TestChunksWithoutASourceAreNotMarkedAndTheirScansBackOff`
replaces a test that required the marks.

## Cost

While a chunk has no source, the leader keeps scanning, for about 5% of the time if no volume changes its health.
