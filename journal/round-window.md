# A window for read rounds

**Problem.** A client started a round whenever the last had ended, or after 1 ms. At moderate load a round then served one to three lookups, and cost the client and each
voter a write and a wake-up. A [fixed window of 4 ms](get-prototypes.md) gained 1.2 to 1.5 times, but would limit each of a few sequential callers to 250 gets/s.

| a round waits | verdict |
|---|---|
| for 4 ms, after a round with several lookups | the prototype; slows 2 to 50 sequential callers by up to ten times (computed) |
| in proportion to the calls in progress, like [write pacing](write-pacing.md) | not built: an open loop at 60% load has only a few in progress |
| for the lookups that the recent rate predicts | not built: sequential callers have a high rate, but send nothing while they wait |
| for half of the lookups that a probe has gathered, at most 4 ms | chosen |

At most every 200 ms, and only after a round with several lookups, one round waits for the whole 4 ms or for 64 lookups. It gathers the rate times 4 ms in an open loop, and
at most the number of callers in a closed one. Later rounds start at half of the recent peak, so half of the callers are always being served. The window counts from the
last round's start, so a request to an idle client waits for nothing. After 6 rounds below the target or 200 ms without a round, the target is reset: a lone
caller waits only directly after a load, at most 7 times. R8 is unaffected, because a round still begins after its lookups.

The round's requests and its lookups also stay queued until the last lookup has added its own, and that goroutine writes them. A coordinator then gets one
packet per round and answers with one.

## Results

[All runs](runs/hand-offs.md), medians of all servers' µs per get:

| | before | window | and one write per round | p50 before and after, ms |
|---|---|---|---|---|
| 4 KB, 16,000/s | 338 | 251 | 229 | 1.4; 2.5 |
| the same, 30 volumes | 347 | 284 | 271 | 2.3; 2.5 |
| 4 KB, 1,000/s: a sixteenth of the rate per connection | 1,035 | 1,104 | 965 | 1.4; 1.4 |
| 4 KB, saturated | 177 | 156 | 171 | 6.8; 7.3 |
| photos, 4,500/s | 941 | 835 | 826 | 1.8; 3.1 |
| photos, saturated | 745 | 705 | 701 | 7.5; 7.3 |

The window gains 1.1 to 1.35 times for about 1 ms of latency. At 330 gets/s per gateway it finds nothing to batch, so a gateway that divides its requests among 16
cells will gain only from about 10,000 gets/s on (extrapolated). The single write gains 5 to 13% in open loops of 4 KB, and is within the noise elsewhere.

**Cost.** With 4 sequential callers per gateway, the window lowered the rate from 9,900 to 8,300 gets/s, about where it was before the inline reads. Those runs
were too noisy to tell whether the single write lowers it further.

## What remains

The gateway now has two thirds of a get's time. In a profile at 4 KB and moderate load, it had no item above 20 µs: the response's write took 19, the scheduler 19, the
writes to volumes 19 and to coordinators 10, the reads of RPC replies 16, the cipher 7, and SigV4 7. Hedging's timers and selects took about 5. A get's goroutine still parks
three times, for its round's start, its lookup and its read.

Of a photo's 626 µs in a saturated profile, the payload took 350: the cipher 115, the gateway's send 95 and receive 65, and the volume's `splice` 75. The
coordinators took 64, the small writes and reads of gateway and volume about 70, and their schedulers 26.

## Rounds of a saturated gateway

With 4 cells, gets reached [61% of linear growth](runs/cells.md#throughput). Four independent clusters on the same cores, `tools/measure-cells control 4 8`, reach only 69 to 76% of four times one
cluster's rate, because the machine's cores slow each other down. The rest was batching. A probe gathers only one cell's share of a gateway's lookups, and the target is half of that.

| one gateway with 512 gets in flight, on 4 busy cores | lookups per round |
|---|---|
| 1 cell | 38 |
| 4 cells | 11 to 12, too few to [share their reads](grouped-writes.md) |
| with the whole probe as the target | 10, because missed targets reset it |
| with a window of 8 ms, probes of 256 and a read delay of 4 ms | 29 |
| with half of the cell's active gets as the target, and those delays (chosen) | 34 to 39 |

The last rule applies only with several cells, and while the process has 192 calls in progress and the cell 16 gets, so other loads wait no longer than before. On an idle machine with 32 cores, alternated:

| 4 cells | gets/s | µs per get | of which volumes |
|---|---|---|---|
| before | 128,570; 144,879; 153,223 | 170; 159; 148 | 42; 40; 36 |
| after | 150,120; 141,055; 157,210 | 145; 149; 142 | 32; 32; 32 |
| 4 independent clusters, after | 180,742; 167,345; 177,122 | 112; 121; 116 | 23; 25; 24 |

That is 83 to 89% of the control. A second series, with the [timer slack](timer-slack.md), gave 92 to 102%:

| gets/s | without the rule | with it |
|---|---|---|
| 1 cell | 65,769; 60,895; 56,106 | 67,951; 56,406; 49,766 |
| 2 cells | | 97,362; 112,344; 97,285 |
| 4 cells | 152,259; 153,062; 137,688 | 171,545; 173,457; 153,338 |
| 4 independent clusters | | 170,556; 170,614; 167,113 |

**Wrong guess: that the rule would help one cell too.** In the first series, one cell had served 59,216; 64,728; 64,149 without it and 54,592; 44,980; 62,705 with it. So 5 of 6 pairs were slower, and a sole cell
no longer uses the rule. The controls ran with it, and may be a few percent too low.

A get on 4 cells still costs 125 to 142 µs against 117 to 123 in the control, because a gateway writes to four times as many coordinators and volumes.
