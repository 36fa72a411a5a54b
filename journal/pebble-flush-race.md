# Reads during a flush

## Problem

Pebble v2.1.7 can flush a memtable after a batch has been inserted and before its sequence numbers are published. The
flush drops the rows that the batch replaces, so a reader sees neither version. With the committing thread starved on one
core, 6 of 2,234 forced flushes gave a stale listing. The upstream fix is in no release.

## Options

| option | result |
|---|---|
| hold a snapshot during each commit | Rejected: snapshots have another known bug in this version. |
| a lock between commits and our forced flushes | Incomplete, by reading the source: a manual compaction flushes too, and so does a batch that is too large for a memtable. |
| make the flush wait for the commit, in the file system | Can deadlock, because a commit in a write stall waits for the flush. |
| make readers wait | Chosen. |

`FlushBegin` notes the commit in progress. A new iterator waits for that commit, and is opened again if another flush has
begun meanwhile. That is two atomic loads and a receive from a closed channel per iterator, and at most one commit's
duration per flush. The guard replaces `NewIter` on the database's type, so no caller can forget it.
