# A drain waited without saying why

**Found by** independent testing of a development build, as a lead: `volume drain` timed out beside chunks without a readable replica.

**Cause.** Such a replica must stay, but the progress line and the timeout's error only counted the remaining replicas.

**Fix.** Both add the cluster's counts of chunks without a readable replica, and of copies without a destination.

**Test.** `TestDrainProgressNamesChunksWithoutAReadableReplica`.
