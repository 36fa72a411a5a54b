# Settings that were not meant, and exits that were not restarted

## Problem

`ZALSTORE_DATA_DIR="/mnt/ssd1"` or `~/data` created a directory of that literal name, `CACHE_SIZE=4` was 4 bytes, and
`GC_HEADROOM=1PB` crashed. The units did not restart exit code 2, which was meant for invalid settings but is also how
the Go runtime reports a panic or a failed allocation, nor a node that SIGHUP had ended.

## Decisions

These were reasoned. Variants of an environment file (27), a manifest (16) and a secret file (10) were then run; each
gave the clean file's result or was refused.

| Question | Options | Choice |
|---|---|---|
| Quotes, comments, `~` and `$NAME` in a value | Interpret them, or refuse | Refuse, and name the syntax. Interpreting would move a node that already stores data under the literal name to an empty directory. For the same reason an existing path is taken literally. |
| A byte order mark before a name | Refuse or accept | Accept; it has one meaning. |
| `--deletion-grace 10ms` | Refuse or warn | Warn. The test of `fsck` beside deletes needs 1 ms, and a short grace loses no data. |
| A grant for an absent bucket | Refuse or warn | Warn, because the grant is what allows creating the bucket. |
| Restart after a crash | Another exit code for settings, crashes by SIGABRT, or restart always | Always. Another code breaks scripts, and SIGABRT writes photos and secrets into core files. An invalid setting now fails every 2 s, with its message in the journal. |
| `rm` of an absent key | Fail, or succeed as in S3 | Succeed and say so, unless keys exist below that name: the user then believes that a directory is gone. |

A node also ignores SIGPIPE, with which Go ends a process whose standard error has lost its reader.
