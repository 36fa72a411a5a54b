# Review of encryption, credentials, the table index and one-round-trip lookups

A model that had written none of this code read it against R8, R18 and R25. Each fault below has a test that failed
before its fix, except where the table says otherwise.

## Faults

| fault | consequence | fix | test |
|---|---|---|---|
| A wrong tag in a read reply counted as damage, although that reply has no MAC. | One bit that the network flipped made repair replace a healthy replica. | The read is repeated under a MAC, and only that one reports. | `TestReadReplyChangedOnTheWireIsNotDamage` |
| A coordinator retired the shared secret by its store's version. | A follower that had not applied the raise, or whose store was a placeholder, served its log to that secret, root key included. | The version at the end of the log and that of the directory count too. | `TestSharedSecretObtainsNoLogFrom...`, two tests |
| The role was checked only when a call arrived. | A read that a lagging follower admitted returned the data key once the follower had caught up. | The server checks again before it replies, and closes the connection. | `TestSharedSecretObtainsNoDataKeyFromALaggingFollower` |
| A volume forgot the raise at each start, and accepted the shared secret from a server at any time. | A coordinator of the first release on a restored backup would register it without its root key. | The directory's version retires that secret in both directions. | `TestRaisedVolumeRefusesTheSharedSecretFromItsStart` |
| The raise trusted any existing key file while no volume had registered, and one live volume stood for all. | A restored cluster could get a wrong, final root key, or give a backup without one. | Most volumes must be live, unless they ask for the file's key. | `TestRestoredClusterGetsNoKeyOrBackupBeforeMostVolumesRegister` |
| Every cluster at version 0 refused a backup while its volumes were down. | A regression against the first release. | Only a restored cluster does. Its gap in the IDs identifies it. | `TestUpgradedClusterGivesABackupWhileItsVolumesAreDown` |
| A client could commit or abort a repair copy. | With an invented vote, the commit frees a replica in exchange for none. | Only the leader decides a copy. | `TestClientCannotDecideACopy` |
| A server gave a connection of an unknown type the operator's role, and a repeated method ID replaced the first method's access. | None yet: production code wraps no connection and repeats no ID. | No role, and a panic. | `TestWrappedConnectionHasNoRole`, `TestMethodIDCannotGetASecondAccess`; written with the fix |
| `init` and the manual installed every secret and `root.key` on every machine. | A volume's machine held the key to its own disk. | A list of files for each role. | `TestReleaseArchiveRunsInitializedCluster` installs only the printed files; written with the fix |

R25 had the volumes confirm a reported mismatch. That needs a new method, and a volume's CRCs do not show a deliberate
change. The second read needs neither, and costs nothing while tags match.

## Checked and found correct

- **The construction.** Every encryption draws 128 bits and has its own key, so a nonce of length and index is unique. A
  retry resends the same bytes, and a change of the data key decrypts and draws again. The header and the length come
  from the owner row. Encryption in place, which was added during the review, needs the buffer's only reference, and
  such a buffer leaves TLS only as a copy.
- **No plaintext outside TLS.** Only a buffer that is marked as ciphertext leaves it, and a volume copies an unencrypted
  replica into an ordinary buffer whatever the request says.
- **The table index.** It answers only if the write history shows no write after the applied index that it read from the
  same tables. The history is recorded before Pebble sees a batch, and its evictions and collisions only raise the
  bound. Level 0 is ordered as Pebble orders it, each block's checksum is verified, and any error falls back to an
  iterator. A checkpoint replaces the index, the history and the row cache together.
- **R8.** A round's requests leave after its lookups have joined, each names the cluster, and the row must have the
  leader's term. Errors are always confirmed by the coordinator. A non-voting member is in no list of voters.

Seven deliberate changes to the index and to the lookups were run against the tests nearest to them, and five were caught.
An off-by-one in the index's bound now has a test. Omitting the unapplied log at a start has none: the attempt at one
showed that a starting member applies its committed entries before it joins. A later attempt used an entry whose commit
the member had not seen: `TestRestartedMemberHasNoValidPositionUntilItsLogIsApplied` failed in 5 of 5 runs without the rule.

New tests also cover altered, swapped and truncated blocks in a stage, in a read reply and on the disk, a raise or rotation
between the transactions of one write, `Apply`'s check of the root key, a backup from after the raise with an upload that
spans it, and the calls that each role must not make.

## Two changed tests

- `TestWritesContinueThroughFollowers` allows a get one more round trip while the leader is out of reach. That is right:
  the direct get had fallen from three round trips to two, and a follower's round restores the third. The p99 is 2 ms
  directly and 3.0 to 3.5 ms through a follower, with round trips of 1 ms. Another test pins the direct figure.
- The test of a backup whose source restarts had been replaced by one against a mock, which verified no real tables. It
  is back with all its assertions. The old one failed because it injected its fault into a coordinator that was not the
  source. The new one follows the progress messages, and holds back the restarted source's compactions.

## Limits that remain

- Until `zalstore secret retire`, every role's file holds the shared secret, and a gateway or Go client accepts a server
  that has it. Such a server also needs a coordinator's address. Refusing it after a view of version 1 would not protect
  a process that has just started, so it was not built.
- Votes have no signature. A client can commit its own write without replicas, report healthy replicas as damaged, or
  stage a seal with a foreign root key hash on a volume that has none yet. It may delete every object anyway.
- All roles derive the monitoring password, so a volume can read the status page and the profiles.
- A majority of live volumes is evidence, not proof, that no ciphertext exists. A wrong key loses nothing by itself:
  the other volumes stay refused, and the restore can be repeated.

## A wrong guess

A volume sends heartbeats before it registers, which seemed to let a restored cluster take them for consent. A moving
volume has no ID until it registers, so those heartbeats never counted.
