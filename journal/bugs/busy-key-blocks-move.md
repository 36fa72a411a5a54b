# One busy key with versions kept a move from finishing

Found by independent testing before the release of cells. With round trips of 4 ms, a move never caught up with 100 puts per second of one key, however few slots it moved.

## Cause

A version can only be imported as the newest, so the command waited for each commit before it sent the next. Clients' puts of one key share log entries, and so outran it. Each round also read all versions
of the key in both cells, so a round grew with the key's history, and the last one must take under 0.2 s.

## Options

| Option | Result |
|---|---|
| Stage 8 versions at once | Tried first. It moved the limit to one commit's latency. |
| Let Apply insert a version anywhere | It removes the order, but needs new rules for links, the null version and the date of a predecessor. |
| Slow down the key's writers | A move must not affect requests. |
| Send the commits in order without waiting | Chosen. A reordered or failed one is refused or leaves a gap, which the key's next attempt repairs, and the digest still decides. Markers take the commits' connection. |
| Name the oldest changed version in the journal | Chosen too. The command reads from there on, and one older version. |

That older version is needed because an import estimates the date at which its predecessor became noncurrent, which the command must then correct. If the two cells disagree about it, the command reads the whole key.

On real processes with 3 shared cores, a key with 10,000 versions and 500 puts/s then moved in 4.8 to 5.6 s in three runs, including the drop. No put failed, and the slowest took 87 ms.

## Test

`operations.TestMoveFinishesWhileOneVersionedKeyIsWritten`, `operations.TestMoveFinishesWhileOneKeyAlternatesVersionsAndMarkers`, `cell.TestChangeOfAKeyReadsOnlyItsRecentVersions` and
`cell.TestJournalKeepsTheVersionsOfABusyKeyEqual`.

## Cost

A journal entry has 34 more bytes.
