# `key import` restored a revoked access key

Found by the [review of the application features](../review-of-application-features.md).

## Symptom

A cluster with one cell kept no trace of a revoked key. If the source of `key import` still had the key, as after a failover or a restore there, the import brought it
back with its temporary credentials, and the preview listed it as new.

## Options

| Option | Result |
|---|---|
| The tombstones of cells, with their limit | Rejected. After 100,000 revocations no key could be created, which the released versions allow. |
| Tombstones only for imported keys | Rejected. It needs a new field, and misses a key that returns to the site that created it. |
| The tombstones of cells, for the first 10,000 revocations of existing keys | Chosen. Nothing new is refused except the revoked IDs, and the index that gateways download at most doubles. |

Revocations before the raise to cluster version 3, and those past the limit, leave no tombstone.

The change alone would have added a bug. `cell add` merges the tombstones of all cells, so a new cluster that had imported and then revoked a key would have revoked it in the cluster that it joins.
`JoinCells` therefore removes the new cell's tombstones.

## Test

`TestImportAccessKeyRefusesARevokedKey`, `TestRevocationsPastTheTombstoneLimitDoNotStopCreations`, `TestJoiningCellContributesNoTombstones`, and the script `version3/tombstones`.
