# Restoring metadata without erasing replicas

## Problem

Metadata that is older than the volumes calls every later replica dead, and the scrubber would then erase acknowledged
photos. It would also issue transaction and volume IDs again, and the old coordinators might return. A backup and a
surviving coordinator differ only in how old they are, so `restore` and `recover` share everything after loading.

The options below were compared by reasoning, and only the chosen ones were built.

## What a volume keeps

| Option | Outcome |
|---|---|
| `Resolve` answers "retained" above the backup's watermark | Misses replicas below it that became visible later: in-doubt writes, and the first chunks of an upload, which would expire through the deletion queue. |
| The volume frees nothing that it held when it moved (chosen) | One check covers discards, deletes and `Resolve`, and a restore can be repeated from a better source. The cost is that deleting an older object frees no space until the release. |

## Transaction IDs

The first idea was a fixed jump in the term. It fails when one backup is restored twice, because both clusters jump to the
same term. Now a moving volume reports its highest ID, and the leader starts a later term before it accepts the volume. The
jump of 1,024 remains only to make that rare, and to let running clients follow the new leader.

## Fencing the old coordinators

| Option | Outcome |
|---|---|
| Only the new cluster ID | The old group still answers lookups, so a client with the old addresses gets a wrong 404, and it accepts writes while 3 volumes have not moved. |
| The new cluster tells the old addresses to stop | A rehearsal with the production secret could stop production. |
| Enroll the volumes' witness registers in the new cluster (chosen) | Starting coordinators and leaders already read them. A volume that hears its leader refuses, so a working cluster cannot be fenced. |

The fence needs most witnesses to be reachable, both by the command and later by the old group. A leader that was only
cut off can answer lookups until its next witness write, about a second after the network heals.

## Backup file

It holds the checkpoint that a lagging follower would copy, so coordinators needed no second export path. Verifying it by
extraction would need twice the disk space; Pebble reads it in place through a small file system adapter instead. A
coordinator offers one checkpoint at a time, so a backup never replaces one that is being copied: frequent backups could
otherwise keep a follower from ever catching up.

## Found on the way

A test replaced the only coordinator and killed it 380 ms after its successor was added. Two of three volumes had not sent
a heartbeat in between, and never learned the new address. `coordinator add` now waits until the new member hears them.

`retained release` at first only warned that it might erase the only copies of moved objects. If a drain or rebalance had
moved all 3 replicas of an unchanged key after the backup, the release lost a photo that the backup contained. It now runs
the `fsck` scan first and refuses while a chunk is unreadable. Refusing on the under-replicated gauge would need no scan, but
would also block a full cluster that needs the retained space for its repairs.
