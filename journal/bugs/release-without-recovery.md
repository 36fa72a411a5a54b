# `retained release` erased writes that nobody had recovered

Found while fixing [recovery-skips-volumes.md](recovery-skips-volumes.md). If a volume joined after `retained recover` had
failed, the release searched it and erased its writes.

**Cause.** The release checked only its own search.

**Fix.** A successful recovery stores each volume's bound of retention in the object `_recovered` of its bucket. The release needs
`--force` unless that covers every retaining volume. Repeating the recovery inside the release was rejected: each delete by a client
adds a retained write, so a serving cluster would never pass.

**Tests.** `TestReleaseNeedsRecoveryThatCoversEveryVolume` and `TestDisasterRecovery`. Three tests that released without a recovery
now run one first.

**Cost.** An unfinished upload fails the recovery, so the release then needs `--force`.
