# `rm --all-versions` failed on full coordinators

**Found by** independent testing of 7d63908: it removed 0 of 6 versions. dc80f07 does not have this bug.

**Cause.** The wait for undecided puts begins with a delete whose condition never holds. A full leader refused it, because a delete in a
versioned bucket adds a marker.

**Fix.** The leader needs space only for a delete that can succeed. There is no cost.

**Test.** `regressions.TestFullCoordinatorsDeleteAllVersions`.
