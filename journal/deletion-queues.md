# Deletion queues

## Problem

A volume's queue is read in time order, but `Resolve` asks by replica name whether an entry exists (R6). Deleting a 100 GiB
object frees tens of thousands of replicas, and no command may take long or read cold rows in bulk.

## Decisions

- **A second row by name.** Scanning the queue in `Resolve` would save three insertions per delete. With 6 volumes at
  peak load, 10 minutes of deletes are a computed 1.9 million entries per volume, which the scrubber would scan often.
- **Head and tail are stored,** so that no read walks the tombstones of delivered entries. The task table stores its first
  key, and a bucket its object count, for the same reason.
- **The cursor carries the transaction IDs.** It adds about 6 bytes per replica to the Raft log. In return `DeletionsDone`
  reads nothing, whereas the queue rows are 10 minutes old and on disk.
- **A command sweeps at most 512 rows** and schedules a task for the rest. Until its turn, a chunk row still names its
  replicas, so no name is ever outside both its row and the queue.

## A change to R6

R6 first called a queued replica *pending*. A multi-process test showed the cost: a volume that missed `Publish` for a
replica that was then overwritten kept it staged, and kept asking, for the whole grace period of 10 minutes. Staged bytes
are promised to go within 5. A queued replica was committed, so it is now *live*. The definition of *dead*, the only answer
that removes bytes, is unchanged.
