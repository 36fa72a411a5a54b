# Truncating metadata files under all coordinators loses metadata

Found by earlier reviews and checks ([review-of-the-coordinators.md](review-of-the-coordinators.md)). **Open,** and beyond the fault
bound.

**Cause.** Once the log is compacted, a table is the only copy of its rows on a coordinator. A truncation in place also empties every
open descriptor, so when it hits all coordinators, nothing but a backup has those rows. A truncated `MANIFEST` could be written again
from memory, but that was not attempted.

**Test.** `regressions.TestTablesTruncatedUnderAllRunningCoordinatorsLoseNothing`, expected to fail.
