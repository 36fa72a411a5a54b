# The leader's limit was a mutex

## Problem

With 30 gateways on separate machines, puts alone stopped at 40,000 a second, while the leader had 35% idle time and `Apply`
was busy for half of the time. No test on one machine had shown it, because those have one connection.

I first blamed the volumes' syncs, and then the tunnel, which carried 47 MB/s from the leader, and was about to compress the
log. The gateways' request log refuted both: `Begin`, which waits for neither, took 53 ms, and staging 12. In four goroutine
dumps, 28 or 29 of the 30 connections waited for the transaction manager's mutex. The profile had it held for about 40% of
the time. The rest is hand-offs: once a waiter has waited for 1 ms, Go passes the mutex to a sleeping goroutine at every unlock.

## Options

| option | verdict |
|---|---|
| encode the commands outside the mutex | Not built: it shortens the step, but not the hand-off. |
| divide the manager by key | Not built: transaction IDs must enter the log in order. |
| a goroutine that owns the manager | Not built: an idle leader would pay a wake-up in every step. |
| **a combiner** | Chosen. An uncontended step runs at once. Otherwise it is queued, and one goroutine runs the queue. |

A queued `Commit` can be overtaken by a later call of the same connection. Calls on different connections always could.

## Result

During the same load, leadership moved to a coordinator with only this change and a fresh start, on another machine. One run:

| | before | after |
|---|---|---|
| puts/s | 40,000 | 60,000 |
| `Begin`, median | 53 ms | 12 to 19 ms |
| idle time of the leader, and of the volume machines | 35%; 23 to 42% | 18%; 7 to 21% |

`Apply` is then busy for 77% of the time. The tunnel carried 71 MB/s.

## Later: a shorter step

With the combiner, the step's own length was the limit: 8 to 10 µs per put. Commands are now encoded and checked before the mutex. The ID
of a `Prepare` has a fixed width, so the step only overwrites 8 bytes. The reply's routes and the batches of outcomes left the mutex too.

| closed loop, 30 clients, 300 stub volumes, from profiles of three alternated runs | third release | after |
|---|---|---|
| µs per put in the combiner's steps | 12.6; 9.3; 7.9 | 6.1; 7.3; 5.3 |
| thousand puts/s | 21; 18; 61 | 23; 15; 76 |

The host withheld about a third of the cores' time in the first two pairs. The later binary also reuses the hashes of votes. In the last pair,
the leader's 8 cores were the limit. The first stage of `Apply` took 7 to 8 µs in both, and was left as it is: its profile is flat, with no
function above a sixth of it, and it allows about 130,000 puts/s (computed).
