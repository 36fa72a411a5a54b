# CPU time of an idle cluster

## Problem

300 idle volumes and 5 coordinators must stay under 2 cores. They had used 1.7 to 1.9, and 2.8 when the host was busier. The
work is tiny, but each volume made 90 context switches a second, and a coordinator made 6 per heartbeat: a wake-up of an idle
Go process also wakes a spinning thread and the runtime's monitor thread.

## Each change by itself

Three samples of 6 s for each variant, which includes those above it. The variants ran one after another on a loaded machine
and were not alternated, so context switches are the dependable figure.

| variant | coordinators: switches/s | cores | volumes: switches/s | cores |
|---|---|---|---|---|
| before | 17,300 to 18,800 | 1.22 to 1.37 | 26,000 to 27,600 | 1.51 to 1.77 |
| heartbeats aligned to 50 ms | 10,800 to 11,300 | 0.97 to 1.02 | 27,500 to 28,100 | 1.72 to 1.82 |
| followers get every second heartbeat | 8,500 to 8,600 | 0.72 to 0.79 | 24,300 to 25,500 | 1.46 to 1.55 |
| a client checks all its peers at once | 9,200 to 9,600 | 0.75 to 0.80 | 18,900 to 19,200 | 1.15 to 1.21 |

- Aligning to the whole 500 ms was not tried, because 300 processes that wake together would delay requests on a shared machine.
- A follower now calls a volume down after a delay of 1 s instead of 1.5 s. It acts on that only if it becomes the leader, and
  volumes return to the full rate as soon as one coordinator is silent or names another leader.
- Heartbeats without replies would not have helped: the connection's monitor would have sent pings instead.
- One core per process saved a further 20%, but would limit the cluster under load.

## Wrong guess

I took the five connections' ping tickers to fire together, since the connections are dialed together. An execution trace
showed five separate wake-ups over 27 ms, because each ticker started after its own TLS handshake.

## Memory

Summed RSS is mostly the shared executable, counted 306 times. It kept growing because idle garbage filled each volume's
16 MiB of collector headroom, so `dev` gives none to the volumes of a large cluster.

After that, RSS still rose by 4 MiB/s at the end of a 2-minute measurement, which looked like a leak. The measurement was
too short: an idle volume collects about every 100 s, and its heap needs several cycles to touch all of its pages. One run
of 30 minutes, in MiB:

| minutes | 0 | 2 | 5 | 10 | 20 | 30 |
|---|---|---|---|---|---|---|
| summed RSS | 8,820 | 9,338 | 9,652 | 9,805 | 9,858 | 9,896 |
| the executable in 300 volumes | 6,568 | 6,632 | 6,644 | 6,652 | 6,663 | 6,671 |
| anonymous memory of 300 volumes | 1,691 | 1,954 | 2,246 | 2,391 | 2,431 | 2,460 |
| anonymous memory of 5 coordinators | 400 | 585 | 595 | 596 | 597 | 597 |

A volume still gained 10 KiB a minute at the end, which would reach the limit in half a day if it were a leak. Two
accelerated runs found none, so no code changed:

| run | result |
|---|---|
| a coordinator and 3 volumes idle on a fake clock | a live heap of 13,213,832 bytes after 4 hours and 13,213,752 after 28, with 324 goroutines throughout |
| 4 volume processes with a heartbeat every 2 ms instead of 500 | 106 MiB of anonymous memory from 150 s until the end at 330 s |

The second run had the default headroom. Its 26 MiB per volume, against 8 without, would put 300 volumes over the limit.
