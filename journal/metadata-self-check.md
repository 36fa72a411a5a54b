# A coordinator that proves its state (R19)

## Problem

One flipped bit in the last record of Pebble's manifest brought deleted keys back. Pebble took the record for a torn
write, lost its last sequence number, and numbered new writes below the old rows. Nothing compared coordinators. Most
other damage made a coordinator exit at every start.

## The start check

A record of the flushed index was the plan, and is not enough. After a restart the manifest's last record is an empty
flush that carries only the sequence number, so the applied index can be right while the database is wrong. The check
therefore also compares the next sequence number with the tables'. That needs no record, so it covers checkpoints,
backups and the first release's directories too. It opens the database read-only, because a normal open deletes the
tables that a shortened manifest does not name.

The record lies inside the Pebble directory. Beside it, the install of a checkpoint and the flag "unverified" would have
been two steps with a crash between them.

## The sum

| question | options | choice |
|---|---|---|
| a common index | a logged command each second, which keeps an idle log growing; a hash after every entry, which rehashes 3 volumes' counters per put | The first entry of each second of log time, and the applied index for an idle log. |
| the old row | read it | Only on rare paths. Such a read waits for the previous batch's commit, so puts and deletes pass the value that they know. |
| deletion queues | read the cold rows when they are removed | Their hash omits the time, which the removing command does not have. |
| outcomes, removed a million at a time | subtract them row by row | Each generation has its own sum. |
| a removed volume's queues, up to 30 million rows | scan them in `Apply`; a sum per volume | A range deletion begins an epoch, and all members recount. It also covers tables that do not exist yet. |
| a recount of 3 billion rows | one iterator or snapshot, which pins obsolete tables throughout | Pages, corrected by the changes that `Apply` has made to earlier pages. |

Object counts are written once per batch, which would have made the sum depend on batching at a sample and at the raise.
Both write them first. The replay test compares fingerprints across random batches and restarts.

Cost, from CPU profiles of `BenchmarkApply` with 400,000 puts: hashing, adding and sampling were 0.7% of the two stages of
`Apply`, and 1.4% with deletes; at most 2.1% and 2.4% if all allocation at the start of a batch is charged to them.
Three alternating runs at versions 0 and 1 had equal allocation counts, and on a busy machine could not resolve more:
33.5, 35.4 and 33.9 µs of CPU per put against 35.1, 34.6 and 31.7, and with deletes 55.8, 56.1 and 54.5 against 55.1,
59.2 and 55.6.

## The rebuild

- **Nothing is moved until a copy is installed.** The coordinator runs on an empty placeholder in memory. Deleting the
  store first is simpler, but one wrong diagnosis on all members would then destroy the cluster.
- **A broken invariant is damage, not a panic.** A panic would repeat at every replay of the entry.
- **A damaged log also costs the store.** Keeping it would save a copy, but the member would look like one with an old disk,
  and could help to form a floor although it knows that it has lost entries. The only voter refuses to start instead.
- **An error of the operating system is not damage.** A full disk or a failed controller can hit all members at once.
  The price is that a bad sector still needs an operator.
- **A comparison is an exchange.** With one-way reports, the copy of a damaged store could be outvoted and gone before its
  source had noticed a mismatch and recounted, and would then copy the same source again.
