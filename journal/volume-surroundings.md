# A volume that checks its surroundings

A volume trusted that its directory was what it had opened. It acknowledged puts into deleted segments, took an
unmounted mount point for a new disk, displaced a second process with its address twice a second, and kept sending
heartbeats from a disk that completed nothing.

## Unlinked files

| detection | verdict |
|---|---|
| a link count of 0 after each sync | misses a moved directory, a mount over it, and a deletion beside a hard link |
| inotify | asynchronous, so a vote can precede the event; Linux only |
| compare the inode at the path with the open one, after each sync | chosen: 2.7 µs and 3 allocations per batch, on a busy machine. Sealed segments are compared every 5 s |

| reaction | verdict |
|---|---|
| exit, as after a failed sync | frees the files, which may hold the last replicas |
| write each file again from its descriptor | needs no other volume, but would copy 12 TB onto the root disk after a lazy unmount |
| stop acknowledging, keep serving, and let the leader move the replicas | chosen |

The first draft guarded only the chunk store. A volume that had started on an unmounted directory could then still write
its `identity` over that of the disk that was mounted later. All its file operations now go through one guard.

## Missing mounts

An emptied disk must rejoin by itself, and it looks like an unmounted one.

| evidence | verdict |
|---|---|
| a flag or a marker file from the operator | a replaced disk would need an operator |
| refuse the root file system | breaks small installations and local clusters |
| the device number or the file system's UUID | changes with every replaced disk |
| the mount point | the same inside a container, whether or not the host has mounted the disk |
| the directory's path within its file system, logged with the volume | chosen: `/zalstore` becomes `/mnt/ssd1/zalstore` exactly when the mount is missing |
| `/etc/fstab` against the mount table | also chosen: it covers a first start, cluster version 0 and coordinators |

Keeping the path only in heartbeats would lose it in a power cut of the whole site, which is when mounts fail. A first
start on a disk that is not in `/etc/fstab` cannot be checked. Both checks were tested with written mount tables.

## Duplicates

The leader could call the advertised address to see who answers. That fails for two machines that both advertise
`127.0.0.1`, so it uses heartbeats: the process that holds the current epoch keeps it while they arrive. A refused
process keeps trying, because after a power loss the dead process's heartbeat stays current for 2 s. A clone also sent
heartbeats with the volume's ID and no epoch, which made the original flap; those are now ignored.

## Hung disks

Timing the store's own operations misses an idle volume, and a hung witness is usually idle. A probe writes, syncs and
reads one page every 5 s. Each completed step restarts its clock, so a slow disk is not hung. A failed probe counts as
stalled and does not stop the process: a disk that has become read-only can still be a source of copies.
