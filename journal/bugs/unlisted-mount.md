# A missing mount that nothing lists goes unnoticed

Found by earlier reviews and checks, and still open. A fix needs a record of the expected mount outside the data directory.

Nodes now also read the mount units in `/etc/systemd/system` and `/run/systemd/system`
(`TestNewDirectoryNeedsAMountThatOnlySystemdLists`). An obsolete unit above a new data directory must be removed.
At a first start, a mount that nothing lists cannot be told from an intended directory on the root disk.

**Failed attempt.** For later starts, a node left a file beside its mount point, and refused a new directory below such a file. That
passed the test, and worked for a real coordinator whose user owned the mount point's parent. With a parent that belongs to root, as
`/mnt` does, the service user could not write the file, and the coordinator started on the root disk. In a container the file would not
outlive the process. It was not kept, because it writes outside the data directory and covers few installations.

A record on the other coordinators, as for volumes, was not built. It could only replace a working member by a stopped one: to R16, a
coordinator without its mount has an empty disk, and an old one once the mount returns, so a minority of them loses no write.

**Expected failure.** `TestNewDirectoryNeedsAMountThatNothingLists`.
