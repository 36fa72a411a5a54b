# The duration of the product's tests

The aim is that each package of the product module takes under 30 s on 32 idle cores, and checks no less. `client` and `metadata`
had taken about 100 s. All figures below are single runs on 4 cores that other work shared, so they are upper bounds.

| package | cause | change | before | after | longest test |
|---|---|---|---|---|---|
| `internal/metadata` | No test ran in parallel. | The 17 slowest do, and so do the scripts. Those that race readers with `Apply` stay serial, to keep their interleavings. | 50 s | 23 s | about 4 s |
| `client` | Examples run last, one at a time and on the real clock. Each started a cluster in 1.9 s. | They share one. | 9.6 s of 45 s | 1.8 s | 12 s |
| `internal/coordinator/repair` | Its capacity models place millions of keys on 300 volumes. | None. They already run in parallel. | 49 s | | 12 s of CPU time |

Every other package took at most 21 s. The sum of the serial part and the longest test is below 30 s for each, but no run on an idle
machine confirms that. The one run of `client` on 32 cores took 66 s and 200 s of CPU time, at a load average above 340.

## What did not help

The slow tests of `client` sleep for 16 to 30 minutes on the fake clock, while 3 coordinators and 6 volumes exchange heartbeats. That
costs about 0.35 s per simulated minute. The guess was that one periodic job dominates, but the profile is flat: the Raft loop has 14%,
the state comparison 5%, the scrubber 4%, and most of the rest is RPC, allocation and scheduling.

| option | result |
|---|---|
| One thread instead of 4 | 10.5 s instead of 11.3 s for the longest test. |
| `GOGC=400` | 9.3 s instead of 10.5 s. |
| Slower heartbeats, a shorter retention or a smaller cluster in tests | Not tried. The tests would no longer run the product's timing or its followers. |

So the CPU time of `client` is almost unchanged, and `.ci/test-races` still splits its race run into 4 processes.

## Serial parents

On an idle machine, `client` then took 53 s. The guess was CPU time again, but a trace of the garbage collector showed an almost empty heap for the first 20 s. Fourteen tests had parallel
subtests without being parallel themselves, so they ran one after the other before any other test. With `t.Parallel` in each, one run on 32 idle cores took 17.6 s. The CPU time is
unchanged, so 5 cores still take about 40 s.
