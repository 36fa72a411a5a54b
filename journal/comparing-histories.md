# One function compares histories

## Problem

Six places asked whether a log entry belongs to a node's history, each with its own expression over terms, term IDs, indexes and
checksums: the state machine's check of a volume's mark, the store's check of another coordinator's mark, two checks for a reverted
leader, the digests of recent and of applied entries, and the volume's own mark. Each returned a boolean, in which `false` meant
"agrees" in one place and "cannot tell" in another. None had a table of its cases.

## Choice

`loghistory.Compare` takes what is known about a history and about an entry, and returns contained, ahead, diverged or unknown. It is
pure, and lies below all three roles. The callers still collect the evidence and decide what to do. No behaviour changed. Before the old
expressions were deleted, they were compared with the function for every combination of terms, IDs, indexes and checksums from 0 to 3.

| Option | Result |
|---|---|
| One function for marks and one for digests | Each would be simpler, but the check for a reverted leader compares a mark with a log, and would need a third. |
| Infer from the fields whether a history is applied | Wrong. An earlier term at a later index proves a divergence between committed entries, but is normal in Raft's uncommitted tail. `IsApplied` says which it is. |
| An interface through which the function reads logs and stores | It would no longer be pure, and callers hold different locks. |

## What stays outside

These ask other questions:

- `forked_log.go` decides by configurations which log may have forked, and by terms whether a leader is current. It gets its comparison of
  histories from `isFromOtherHistory`.
- `rollback/mark_limits.go` compares a mark with those that the leader has issued to that volume, not with the log.
- `witness` orders positions as Raft does, to find the latest one.
