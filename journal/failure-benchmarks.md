# Measuring faults on real processes

## 5,000 transactions in doubt

| Option | Verdict |
|---|---|
| Kill the leader under heavy load | A put is in doubt for milliseconds, so the count stays far below 5,000 (not tried) |
| Call `Begin` from the benchmark | Exact, but no gateway is involved, so "no error through a live gateway" goes untested (not tried) |
| Pause all volumes while a gateway receives 5,000 puts (chosen) | Must finish within the 2 s after which the volumes count as down |

Under load the in-doubt count need never reach 0, so `zalstore_txns_inherited` counts those of earlier terms. In the first
run with a dead gateway all 5,000 puts were aborted. The gateway had not yet connected to any volume, so it now serves a
few puts first.

## What the benchmarks found

- **Refusals without a majority took 4.8 s (followers killed) and 5.35 s (paused).** The client's 3.5 s counted from the
  last time that it heard a leader, and a leader needs 1 to 2 s to notice that it is alone. That part is now 2.5 s. A
  shorter quorum check was rejected, because it would depose leaders on brief stalls.
- **An empty follower replayed the whole log,** up to 512 MiB, unless it had been compacted. This came from reading the
  code to find how to force a checkpoint. It now takes one if the log exceeds 2 MiB. The time saved was not measured.
- **A coordinator held 16,384 lookups,** fewer than arrive during an election at peak load. By calculation, not
  measurement, the limit is now 131,072.
- **Overload:** see [client-admission.md](client-admission.md).

## Put latency while a follower restarts

The put p99 rose from 6.9 to 13.3 ms, against a target of 20%. The guess was the 10 ms that a commit waits for a late
voter before it turns to the witnesses. It was wrong. One run each, all four at once on 8 cores each and one disk:

| Wait | Restarted: p99 in ms without, with the fault | Rebuilt: the same |
|---|---|---|
| 10 ms (kept) | 9.6, 14.9 | 9.3, 15.5 |
| 2 ms | 9.7, 15.2 | 10.4, 16.8 |

The likely cause is the witness write itself (R17), a second sync in series for both commits of a put, which
[about doubles a commit](coordinator-start-and-witnesses.md). It lasts until the follower is back, 0.6 to 1.4 s here.
[witness-write-latency.md](witness-write-latency.md) confirms that and lists the options.
