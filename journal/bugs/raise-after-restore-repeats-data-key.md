# Repeating the raise after a restore returned to a retired data key

Found by independent testing of 25e7191. A backup from before the raise was restored, and the raise was repeated with the same root
key. New writes used generation 1, which a rotation had retired.

**Cause.** A restore [raises the generation](versions-repeat-after-restore.md) only if the metadata has a root key, and
`SetRootKey` always began at 1.

**Fix.** From cluster version 2, `SetRootKey` carries its first generation. The leader selects an unused one if the cluster was
restored, or if a volume has needed a key that it lacks. A separate rotation was rejected: a repeated raise would skip it after a crash.

**Test.** `TestRestoreFromBeforeRaiseReturnsToNoRetiredDataKey`.

**Cost.** One field of a log command.
