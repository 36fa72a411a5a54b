# Starting a volume with a damaged file

One flipped bit in `marker` or `ROLE`, or one unreadable sector in the index, the witness register or the log's tail, made
a volume exit at every start. Only a checksum mismatch counted as damage. A read error now does too, and each file is
either derived again, dispensable, or kept twice.

## The marker and the identity

| option | verdict |
|---|---|
| recover the marker from a footer that passes its checksum | a user can store a payload that looks like such a footer, and the real records would then be garbage |
| recover it through the index | fails when the index is rebuilt, and does nothing for `identity` and `retention` |
| a second copy of each of the three files | chosen; the first release ignores the copies |

Of two different `retention` files the higher ID counts, because retaining too much is reported and can be released.

## Read errors during recovery

Treating an unreadable page as zeros lets the volume start, but recovery then frees every byte that no record claims. A
passing failure of the controller would erase the whole disk. Exiting above some number of errors only moves the limit.
The gaps in which an unreadable footer may lie are now kept, and their segments are listed in the checkpoint and scanned
at each start. The cost: a replica whose footer is on a bad sector stays on that disk after its object is deleted.

## Older files

Two ways to lose live replicas were found by reading the recovery with an older index in mind:

- The replay ignored compaction's copies, because a source is freed only after a checkpoint. Under an older checkpoint
  the source was gone, and the copy was freed as garbage. A copy is now adopted if its source fails verification.
- A checkpoint file did not contain its number, so older content in the middle of a large index dropped entries with no
  audit. Checking the files' ID ranges against each other misses the oldest file. The number is now in the metadata, as a
  word that the first release reads as an unknown segment ID and ignores, so no format version changes.

A witness used to fall back to its other slot after a checksum mismatch, which forgets an acknowledged update. It now
takes a new register ID.

## Damaged replicas waited for the scrubber

Only the scrubber's pass asked the cluster about a replica in the damaged state. One that was also aborted stayed for up
to a week. `TestCorruptVolumes` waits 2 minutes for such replicas to go, and a loaded machine aborts more writes, so this
is the likely cause of its reported failures. It did not fail in 72 runs under load here. In the slowest, the end state
took 50 s instead of 2. A separate loop now verifies, reports and resolves damaged replicas within seconds.

## Results

`TestFileDamage` passed seeds 1 to 4,000, half of which damage two volumes. A temporary variant that made one page of a
file unreadable on two volumes passed 300 seeds.
