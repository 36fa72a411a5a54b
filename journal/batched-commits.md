# Batching the leader's calls

## Problem

The published 55 µs per put assumed one client connection and no sync of the marks. With 30 clients and 300 stub volumes, the third
release's leader needed 180 to 230 µs. In a profile, socket calls took 27%, and most of the rest was the goroutines and timers around
them. A put made 2 calls to the leader, and the leader made 1.7 to 2 calls to sync marks. The aim was half of that time, and
80,000 puts/s for one group.

    go test -tags scale ./test/scale -run 'TestPutCost$' -v -phase 3s -mark-delay 1ms -repeated-million-keys 0 -coordinator-cores 8

That runs 25,000 puts/s from 30 clients, on an empty store. `TMPDIR` was a tmpfs, so no figure includes a real sync. `-zalstore`
selects the binary, and the clients are always the new ones. `-put-rate 0 -workers 4096` is the closed loop.

## Each change by itself

One machine of 32 cores, with three rounds in this order. The host withheld 10 to 19% of the cores' time in the second and third.
A starved leader falls behind and batches by itself, so only the runs with a median under 30 ms compare. The others are in parentheses.

| variant | leader µs per put | median, ms | mark calls per put |
|---|---|---|---|
| third release | 227; (174); (154) | 15; (58); (264) | 2.0 |
| marks without goroutines, cached hashes, [encoding outside the mutex](leader-mutex.md), direct writes of RPC | 199; (135); (146) | 14; (328); (233) | 1.7 |
| and a pause that sleeps only if a frame waits | 189; 202; (165) | 13; 14; (48) | 1.7 |
| and the write window | 173; (136); (160) | 16; (307); (37) | 1.7 |
| the previous row, with entries 15 ms apart instead of 5 (not kept) | 108; 114; (135) | 27; 29; (42) | 0.8 |
| the same row, with rounds of mark calls (kept) | 127; (128); (144) | 23; (522); (38) | 0.8 |

The pause's gain is within the noise. Two later changes were measured only on 4 busy cores. Writing a round's calls without waking each
connection's writer took 118, 118 and 125 µs instead of 131, 130 and 128, at 11,000 puts/s. The [ranking](placement-ranking.md) saves 0.7 µs.

## Together

Three alternated runs on an idle machine of 32 cores. The new binary also has the other changes of its time, such as those of RPC and marks.

| load | | third release | new | ratio of medians |
|---|---|---|---|---|
| 25,000 puts/s, 30 clients | leader µs per put | 229; 236; 234 | 147; 142; 144 | 0.62 |
| | median, ms | 18; 15; 14 | 25; 24; 24 | |
| | p99, ms | 50; 34; 27 | 35; 34; 34 | |
| closed loop, 30 clients | thousand puts/s | 54.0; 59.5; 61.5 | 75.5; 84.6; 79.8 | 1.34 |
| | leader µs per put | 120; 117; 115 | 79; 73; 78 | 0.66 |
| 25,000 puts/s, 480 clients | leader µs per put | 268; 264; 268 | 199; 204; 204 | 0.76 |
| | median, ms | 13; 13; 13 | 20; 20; 20 | |
| 1,560 puts/s, 30 clients | leader µs per put | 1,321; 1,277; 1,289 | 1,220; 1,192; 1,252 | 0.95 |
| | median, ms | 3.8; 3.6; 3.6 | 3.7; 3.6; 3.8 | |

**Half of the CPU time was missed,** and 80,000 puts/s lies within the range. The gain costs about 10 ms of the median at the peak. In the last
two loads, a client has a sixteenth of the rate, as it would with cells. Its connection then rarely has 4 calls, so the window cannot help.

The 144 µs are above the 127 of the table before, which ran on another machine and had one undisturbed run. The followers were 15%
slower too. Whether the direct writes of mark calls help on an idle machine is therefore not established.

A saturated leader needs 78 µs per put. By that and the cost of a call, the other 66 µs at 25,000 puts/s are about 30 for more
mark calls, and the rest for smaller entries and batches (estimate). Longer waits would reach the aim, as the entries 15 ms apart did.

## The write window

| option | verdict |
|---|---|
| A client with 4 calls pauses 4 ms after each write | [Prototyped](put-prototypes.md). It delays read rounds, and 4 callers of an idle cluster. |
| The same on a connection of its own | Not built. `Abort` and positions could overtake `Begin`, and no write would be shared with a read round. |
| Methods that carry several calls | Not built. They save a frame header per call, and need a fallback for the previous release. |
| **A frame may wait for the next write of its connection** | Chosen. The stream's order is unchanged, and any other frame ends the wait. |

Only the leader knows whether it is busy, so its reply to `Begin` names the window: 10 µs per transaction in doubt, from 96 transactions
up to 4 ms. By Little's law, that is a fraction of a put's duration that depends only on the rate. A frame does not wait if its
connection has fewer than 4 other calls, or has been silent for a whole window. Replies to `Commit` get 1.5 windows, so that they
mostly leave with the next replies to `Begin`. The previous release ignores the field, or leaves it 0.

**Wrong guess:** the prototype had gained 40 µs, and the window gained about 16. The prototype ran with hardly any mark calls, which
here were the larger cost.

## Rounds of mark calls

An entry of 125 puts touches 214 of 300 volumes, so few puts share a call. By the table, a call costs about 50 µs. After a round of calls, the
next one now waits for 50 µs per call, and for at most 15 ms. The pause is shorter than the interval between entries with 30 volumes, or
below 6,000 puts/s. A call only starts later, so R20 is unchanged. At the peak, each volume syncs its mark 67 times a second instead of 140.

Longer intervals between entries save more, also on the followers (21 µs instead of 26). They were not kept, because they delay every
command. The [window of repair copies](repair-pacing.md) is bounded by that delay, and the rate of repair would fall (not measured).

## Allocations

A lone put makes about 1,230 allocations in a cluster of 9 nodes, but one of 64 concurrent puts makes 330. The difference is the cost
of a log entry, which a busy leader shares among over 100 puts, so it was left. Reusing the keyed hash of votes saved 21
allocations on the leader and 18 on the volumes. Most of the leader's remaining ones decode each message twice
([cost-of-a-commit.md](cost-of-a-commit.md)).
