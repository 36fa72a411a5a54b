# Serving only from cluster version 2, and only with a root key

## Problem

The third release could run beside the programs of both earlier ones, and served clients at cluster versions 0, 1 and 2.

- 119 lines in 77 files asked for the version. Cells and stripes will touch most of those files, and each would have to work in
  every such state.
- Three known bugs existed only below version 2: a starting client trusted a server with the first release's shared secret, a new
  leader could miss chunks that were only in maintenance, and a retention that the first release had ended could return.
- Version 2 did not imply a root key. After a raise that stopped before `SetRootKey`, puts were stored as plaintext.
- Version 2 was not frozen. A field that no list named needed version 2, so the next new field would have been logged in a cluster
  of the released program, whose followers stop at it. A new bit of a grant's actions passed the check altogether.

The stored data of every release must still open, whole.

## Options

| Option | Result |
|---|---|
| Keep every mixed state | The three bugs have no fix at their versions, whose rules are frozen. |
| Refuse to open data below version 2 | Needs the third release's binary for each old directory and backup, for ever. |
| Raise by itself at the start | The raise cannot be undone. A restored backup may also lack the root key that its volumes need, which only the operator has. |
| **Open old data, and refuse clients until the operator raises** | Chosen. That upgrade needs all nodes stopped. |

## Decision

- `version2Fields` lists what version 2 adds, and a test pins all released fields. Anything else needs version 3. `Apply` checks a
  grant's action bits against the version.
- Below version 2, coordinators answer clients with `RAISE_REQUIRED`. Status, backups and the raise work. Repair copies and
  lifecycle rules wait, so the leader's own copy of the failure domain check for version 0 is gone.
- Without a root key, the leader refuses puts and new uploads. Gets, deletes and revocations store no content, so they continue.
- A router ignores a coordinator of an earlier release at version 0 or 1. The refusal on the server does not suffice, because such a
  coordinator would execute a request and ignore its condition or its restriction to public keys.
- The shared secret completes no handshake. Its line is still parsed, because the monitoring password derives from it.
- An unknown method has its own code. The third release sends the same message as an internal error, which the decoder translates.
  Its callers read the new code only from a volume that has lost its identity, and take it for a failure of that volume.

Two dead ends appeared on the way, and the command now handles both:

- The root key needs the word of most volumes, and came before the raise. With half of the disks dead, an old backup could then never
  have been read again. The command now raises first in that case, and reports that the key is still missing.
- During a rolling upgrade of a version 2 cluster without a key, the new leader refuses puts, but the older nodes prevent the raise.
  The command then sets only the key.

`zalstore dev` wrote its manifest only once a put would succeed, so the raise could not find an old directory's cluster. It now writes
the manifest without an access key first.

## What stays

`Apply`'s rules for versions 0 and 1, entry format 1 and the old row decoders: both old archives have a key that is only in the log.
Plaintext reads and copies. `BeginAtVersion1`, `needs_signatures` and `is_public`, which the third release's clients use. The record of
terms that end at version 0, which keeps `recover` from applying a discarded write to data of that version.

In-process tests need plaintext and version 0 rows, so `coordinator.Config.ServesBeforeRaise` lifts both refusals for them. It cannot
write the first release's uploads without a completion record. That test runs the real first release instead.

## Evidence and cost

`test/upgrade` starts this program on directories, `dev` directories and restored backups that the first two releases wrote, and upgrades,
rolls back and raises a cluster of the third release under load. `test/compatibility` does the same for the stored archives and their backups.

An upgrade from the first two releases now stops the service, unless it goes through the third release. The archive of version 2 adds
41 MB to the repository, because ciphertext does not compress.
