# Forked or rolled-back coordinators answered requests for data keys

Found by independent testing, in the runs of [a fork that reached only the volumes](fork-before-first-witnesses.md).

**Symptom.** A get of an intact object failed with `the cluster lacks root key`. The client does not try another coordinator after that error.

**Cause.** `checkAnswer` refused lookups, queries, feeds and lifecycle reads until a rollback was ruled out, but not `GetDataKey`.

**Fix.** It also covers `GetDataKey`, `GetRetainedDataKey`, `ListInventory` and `GetInventory`, of which `fsck` and `retained` use the last three.
Of the linearizable reads, that leaves `ConfirmErasure`, which has its own check, and `Resolve`, after which a volume erases nothing
without a confirmation. A backup begins with a query. An operator's calls to the leader stay open, because they end a rollback.

**Test.** `TestRolledBackCoordinatorsAnswerNoReadOfDataKeysOrInventory` fails for all four methods without the fix. It uses a rollback; a fork
fails the same check because it has seen no volume's mark.

**Cost.** These reads wait for the check of the marks after a start, as lookups do.
