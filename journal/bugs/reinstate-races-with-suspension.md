# `retained reinstate` destroyed a null version during a suspension of versioning

Found by a review, and reproduced with a cluster inside a test. Versioning was suspended between the command's last check and its commit, and
the put replaced the key's null version.

**Cause.** The check of the bucket was not a part of the put's condition.

**Fix.** In a bucket with versioning, the put has `IfLatestVersion`, which also requires enabled versioning at the commit. In any other, the
null version is checked even if versioning is enabled during the copy.

**Test.** `TestReinstatementKeepsNullVersionDuringSuspension`, which loses the null version with the old logic.

**Cost.** One listing for each line. A line that is refused in this way keeps its marker.
