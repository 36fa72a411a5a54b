# The manual omitted a version that a reinstatement makes noncurrent

Found by independent testing of 073afa6, from reading the code. A version is current at the backup, all its replicas move, and a put replaces it. Its line from
`retained recover` has no `noncurrent_version_id`, so an operator who reinstates the later put could discard the older version's copy.

**Cause.** The version is current in the restored metadata until that reinstatement.

**Fix.** No code changed. `retained release` is refused while that version is unreadable, even with `--force`, and a repeated `retained recover` marks its line.
The manual now says to repeat it.

**Test.** `TestMovedVersionThatAReinstatementMakesNoncurrentIsNotReleasedUnnoticed` shows both.

**Cost.** One more run of `retained recover`.
