# Unlisted mounts and erasure beside damage

Found by earlier reviews and checks. These are open.

## Bugs

| bug | what a fix needs | test, expected to fail |
|---|---|---|
| A missing mount is noticed only if `/etc/fstab` or a systemd unit lists it. | a record of the expected mount outside the data directory | `TestNewDirectoryNeedsAMountThatNothingLists` |
| Deleted content stays beside a damaged replica or behind an unreadable footer. | erasing pages that may hold a chunk's last replica | `TestContentBesideAnUnreadableReplicaIsErasedInTime`, `TestContentBehindAnUnreadableFooterIsErasedInTime` |

## Mounts

Nodes now also read the mount units in `/etc/systemd/system` and `/run/systemd/system`
(`TestNewDirectoryNeedsAMountThatOnlySystemdLists`). An obsolete unit above a new data directory must be removed.
At a first start, a mount that nothing lists cannot be told from an intended directory on the root disk.

**Failed attempt.** For later starts, a node left a file beside its mount point, and refused a new directory below such a file. That
passed the test, and worked for a real coordinator whose user owned the mount point's parent. With a parent that belongs to root, as
`/mnt` does, the service user could not write the file, and the coordinator started on the root disk. In a container the file would not
outlive the process. It was not kept, because it writes outside the data directory and covers few installations.

A record on the other coordinators, as for volumes, was not built. It could only replace a working member by a stopped one: to R16, a
coordinator without its mount has an empty disk, and an old one once the mount returns, so a minority of them loses no write.

## Erasure

No deadline is possible without risking other data. A page can be freed only as a whole, and an unreadable one cannot be copied
first, although it may become readable and hold a chunk's last replica. An unreadable footer hides whose bytes precede it, so they may
be such a replica too. Volumes verify damaged replicas again at least every 2 minutes, which ends the wait after a transient error.
