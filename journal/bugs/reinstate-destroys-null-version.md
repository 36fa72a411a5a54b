# `retained reinstate` destroyed noncurrent null versions

Found by independent testing of dc80f07. In a bucket with suspended versioning, reinstating 10 moved objects destroyed
the 10 intact originals of their keys, and the command exited with 0.

**Cause.** A line is reinstated with an ordinary put, whose condition covers only the current version. While versioning
is suspended, that put also replaces the null version.

**Fix.** Just before the put commits, the command refuses a line whose bucket is suspended and whose key has a noncurrent
null version with content.

**Tests.** `TestReinstatementKeepsNoncurrentNullVersion`.

**Cost.** One more lookup for each line. The operator must enable versioning to reinstate such keys.
