# Settings between cells

## Problem

Every cell checks its keys' requests against its own buckets and access keys, so all need the same. Three things make that harder than copying them:

- A client that has seen versioning enabled relies on it in every cell. A delete in a cell that lacks the change destroys a version.
- A bucket is empty only if it is empty in all cells at once.
- A leaked key must be revocable while any one cell is down.

Bucket tags, Object Lock and notifications will add settings, and each could be forgotten in the delivery or in the copy to a restored cell.

## Options

| Option | Result |
|---|---|
| Cells ask the home cell at each request | Not built. Its outage would stop all keys, and each put would cross two Raft groups. |
| Deliver the command, and let each cell apply it | Not built. A new or restored cell needs the values anyway, so there would be two mechanisms. Commands also depend on local state: a conditional `SetLifecycle` names a revision that differs between cells. |
| Deliver the value of the one record that a command has changed | Chosen. The same page format, with a wider range of keys, fills a new or restored cell. |

A command of the setting scope must name its record, or the program does not start. A bucket's record is its whole description, so a new field needs no code. A kind without a
decoder is refused in several cells, and keeps a cell from being added. `TestDeliveryGivesACellEveryRowOfASetting` applies an example of every such
mutation, delivers it, and compares all rows of the two stores.

## Decisions

**One change at a time, after every cell has answered.** Changes are rare, and the state then holds one undelivered key instead of a queue. The check before the change keeps a
cell that is down from leaving a bucket unreadable: only a failure within the change does that.

**Every cell refuses to show an undelivered bucket.** The first design did that only in the home cell. Clients fall back to other cells while it is down, and the model has a counterexample
of 15 states for that. The other cells clear the mark when the home cell says so, or when all of them have the revision.

**Only requests that show the configuration are refused.** At first every read of a bucket was. The gateway also reads it for `HeadBucket`, `Expect: 100-continue`, `DeleteObjects` and each
request with an `Origin`, so a cell that failed during a change stopped those for the healthy cells' keys too. Independent testing found that. Those reads now accept either state.

**A retry waits too.** The stored outcome of an undelivered change would otherwise acknowledge it, through a repetition or a renewal.

**The addresses in the cell list are no setting.** Each leader polls the others once a second and logs what has changed, so a membership change needs no home cell. The same poll
copies tombstones, finishes an interrupted delivery and reopens a bucket. A cluster without a cell list polls nothing, and starts no router.

**A sole cell keeps no tombstones.** It has no other source of settings than its own log. From the first fence of `cell add` it does, because the copy may already have the key.

**Suspensions of lifecycle rules spread to the home cell.** They were meant to be local. But clients read the rules in the home cell, so any update would have ended another cell's
suspension unseen.

## Model

`spec/settings` has 3 cells and 4 changes, and 65,524 states.

| Rule removed | Violation |
|---|---|
| The refusal of reads, in all cells or beside the home cell | A cell lacks versioning that a client has seen. |
| One change at a time | The same, because the second change replaces the mark of the first. |
| The check of the revision at delivery | The cells differ for good. |
| Closing a bucket, the second count, or the delivery of the closing before that count | A bucket is deleted with an object. |
| The tombstone | A late delivery brings a revoked key back. |

## What failed

Installing a page read the data key's generation from the state row, which a batch writes only at its end. A coordinator that replayed the log in one batch saw another generation, marked the
settings as changed, and then differed from the others. A random fault test found that in 7 of 40 seeds. The scripts' restarts after every step could not, because they never
join steps. They now also replay their log in one batch after each directive; a check only at the end of a script missed it, because a later command cleared the mark.

## Cost

One run of 20 commands each, on real processes with 3 coordinators per cell, all on 3 cores of a busy machine. The times include the start of the command.

| Cells | `bucket create` | `bucket remove` |
|---|---|---|
| 1 | 43 ms | 45 ms |
| 2 | 52 ms | 57 ms |
| 3 | 64 ms | 85 ms |

A sole cell pays one atomic load per read and per write.
