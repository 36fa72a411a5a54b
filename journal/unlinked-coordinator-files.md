# Files that are deleted under a running coordinator

## Problem

After `*.log` was deleted under all coordinators, they kept syncing to the unlinked segments. `status` and `fsck --deep`
were clean, and a restart lost 16 of 16 acknowledged puts. The log is also the only copy of unflushed metadata.

## Options

| option | verdict |
|---|---|
| Stop the coordinator, and let it catch up from the others | Rejected. The exit destroys the files, and a cleanup job runs on all machines. |
| Flush the metadata and write a new log from memory | Rejected. It covers the log alone. Pebble's tables, its manifest and the identity file would each need another mechanism, and a table that Pebble has not opened would be gone. |
| Keep hard links | Rejected. `rm -r` removes them too, and Linux cannot link an inode that has no name left. |
| Hold a descriptor of every file, and copy an unlinked file back from it | Chosen. |

It is one file system wrapper below the log and Pebble. A sync checks its file's path afterwards, which costs one `stat`
per log write, and all files are checked once a second. The price is a second descriptor per table, and room for a second
copy of what was deleted until Pebble closes the first. Without that room, writes wait and the copy is retried.

The first version pinned the whole data directory. It would have brought back a backup or a damaged store that an
operator deleted there to make room, so only `ROLE`, `metadata` and `raft` are pinned. `LOCK` files cannot be: closing any
descriptor of a file releases the process's lock on it.

A directory that now holds other files, or is on another device, was mounted over or unmounted. Its files still exist,
and restoring them would write into the wrong disk, so the coordinator stops instead.
