# Copying the rows of a move

## Problem

A move must reproduce versions, uploads and their bytes in another cell, with the same IDs, ETags and dates, while clients change them. The command that copies
may die, pause or run twice. The goal is 10,000 small objects or 1 GB per second.

## Decisions

**The command compares states, and replays no operation.** The journal only names a key or an upload. The command reads its rows from both cells, removes surplus
versions, adds missing ones oldest first, and updates the others. The scan, the journal, a repetition and the second scan after a mismatch all use this one function.

**The digest is the safety rule, and the command is not trusted.** A late import of a second command changes the sum, so `Accept` refuses. The command then scans both cells once more.

| Option | Result |
|---|---|
| Hash a list of fields | Rejected. A later field would be lost silently. The hash covers the whole row, except the fields that belong to one cell. |
| Include the layout | It would never match, because a stripe is imported as 3 replicas. |
| Include every chunk of an upload | Rejected. Completing or deleting a 5 TB object would read 640,000 rows in one command. A finished part never changes, so its import checks the sum of its chunks instead, and that of a completed upload its parts. |
| Include replaced uploads, which only answer a repeated completion | Rejected. One can outlive its bucket, and the digests would differ for 15 minutes. They are copied without a term. |

**Apply writes the given row.** The prototype called `replaceObject`, which assigns dates and IDs. That took the zero version ID of a first-release row for a broken invariant, and
changed the version of an old empty object, which is the hash of its row. Taking the links as given would have been simpler, but a partly copied key would then have dangling
links, which Apply reports as damage. They are derived.

**An upload is imported as an open one with unfinished parts.** No new phase is needed, and what a stopped command leaves behind expires in the usual way.

**Imports and drops schedule no sweep.** A deferred sweep deletes by upload ID. After a cancelled move it would free the chunks of the next import, which a running sum does not notice.

**A replica's footer has the numeric version ID.** In the prototype, `Resolve` called the replica of a noncurrent version dead without it, because the import's transaction ID is not
the version's.

**One command for each row.** Batches would need a rule for a refusal in their middle, and the log already batches concurrent commands.

**A key's versions are staged concurrently, and their commits are pipelined.** At first each took a whole transaction and an update of its predecessor in sequence. One key with 78 puts/s then kept a
move from finishing for 40 s, until the writes stopped. Concurrent staging only [raised that limit](bugs/busy-key-blocks-move.md).

**The command has its own writer of chunks.** The client's encrypts, and belongs to the public package. They share the keepalives.

## Measurements

`BenchmarkMove` in `test/benchmarks`, with `-moved-small 120000 -moved-photos 4000`, ran on a virtual machine with 32 cores of an AMD EPYC. Two cells of 3 coordinators and 6 volumes shared
one disk, beside 2,000 requests/s of 4 KB. The last column is the time for which the host withheld the machine's cores.

With a fixed window of 128 MiB in flight:

| Run | 4 KB objects/s | Put p99 | Photos, MB/s | Put p99 | Longest put | Stolen CPU |
|---|---|---|---|---|---|---|
| 1 | 9,597 | 33 ms | 307 | 465 ms | 979 ms | 136 s |
| 2 | 7,432 | 157 ms | 173 | 946 ms | 1,040 ms | 270 s |
| 3 | 3,167 | 279 ms | 193 | 594 ms | 746 ms | 834 s |
| 4 | 11,712 | 25 ms | 234 | 844 ms | 909 ms | 54 s |
| 5 | 10,650 | 25 ms | 317 | 498 ms | 512 ms | 15 s |
| 6 | 11,001 | 24 ms | 302 | 557 ms | 688 ms | 1 s |

The window was meant only to bound memory, and the limit of puts was expected to be the operator's concern through `--rate`. That was wrong: 128 MiB at 300 MB/s is a queue of 0.4 s, in which the clients' puts
wait too. The window now starts at 2 MiB, and grows only while reads and stage calls take less than 15 ms beyond their transfer. In a simulated queue it uses over 90% of disks of 100 to 3,000 MB/s, with waits under 30 ms.
The table precedes that change, and the concurrent staging of versions. With both, dd8305e0 moved 3,000 photos at 276, 378 and 389 MB/s in three runs on an idle
machine. The put p99 was **967**, 37 and 39 ms, and the first run's stall is unexplained.

A first move of one slot took 1.0 to 3.2 s. Its election held the destination's puts for 0.51 to 0.59 s in 11 runs, and for 1.02 s in one. The leader had stepped down and waited for
an election timeout like a follower. It now campaigns at once, as after a transfer of leadership.

### The change of leader, and photos again

b246f351 ran alternately with a variant that waits for the election timeout, on the same kind of machine. The variant's copy is the same code. Each run moved one slot, and then 3,000 photos on the disk or 6,000 in `/dev/shm`:

    TMPDIR=/dev/shm go test ./test/benchmarks -run '^$' -bench Move/photos -benchtime 1x -moved-photos 6000

| Storage | Leader | First move, ms | Its longest put, ms | Photos, MB/s | Put p99, ms | Longest put, ms |
|---|---|---|---|---|---|---|
| Disk | waits | 1,023; 1,009; 1,099 | 514; 533; 606 | 307; 263; 442 | 52; 48; 46 | 72; 85; 54 |
| Disk | campaigns | 547; 507; 440 | 38; 30; 44 | 293; 360; 361 | 57; 43; 45 | 95; 57; 66 |
| RAM | waits | 1,453; 920; 976 | 518; 508; 504 | 199; 588; 743 | 59; 45; 40 | 88; 63; 47 |
| RAM | campaigns | 476; 513; 405 | 19; 18; 17 | 705; 638; 796 | 41; 42; 39 | 75; 55; 57 |

- The stall of 967 ms did not recur in these 12 moves, and stays unexplained. The benchmark now reports the elections and the longest sync of a separate file, to attribute the next one. There was no election
  during a move of photos, and no sync over 16 ms.
- The guess that only the disk keeps photos from 1 GB/s was wrong: the RAM disk misses it too. The limit there was not profiled. About 0.45 s of each move is the fixed cost that the first one shows, and the window needs about 1 s
  to grow to 20 MiB, so longer moves may be faster. That is unmeasured.
- A window that doubles until its first reduction passed the simulated queue, but was never measured on a cluster, and is not in the code.

## Limits

- The source's leader adds up the existing rows from one snapshot, so a new leader starts again. That scan reads every version of the cell.
- A change of a key's oldest version makes the command read all of its versions. If that keeps the last round above 0.2 s, the command tries anyway after 30 s, and fails after 12 attempts.
- A put of several chunks that is in progress is not copied.
