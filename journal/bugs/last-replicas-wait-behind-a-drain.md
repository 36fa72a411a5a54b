# Chunks with one readable replica waited behind a drain

Found by independent testing of 6dda650. Their first copy took 66 s instead of 3 s.

**Cause.** The repair of damage runs beside the scan, and both queued at one window per destination, in the order of their arrival.

**Fix.** The copies of such chunks have a window of their own. They share only the rate with the copies in progress.

**Test.** `repair.TestUrgentCopyOvertakesTheQueuedOnes`.

**Cost.** A volume can receive 128 MiB at a time instead of 64. The other pass keeps part of the rate.
