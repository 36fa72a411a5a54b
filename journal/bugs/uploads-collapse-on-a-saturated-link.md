# Large uploads that saturated a gateway's link all timed out

**Found by** independent testing of 073afa6. Releases dc80f07 and 33daf671 have it.

**Symptom.** 60 S3 clients with a timeout of 60 s uploaded objects of 20 MB through one gateway with 100 Mbit/s to the volumes. In 3 minutes
none succeeded, although the link was busy. Most puts of photos were refused meanwhile.

**Cause.** The chunks of parts and large puts had no deadline in the client's window, and each request queued 4 of them. The queue outgrew the
clients' timeout. The gateway then sent chunks whose senders had disconnected, and the retries waited behind those.

**Fix,** in `client/internal/chunkio/backlog.go`:

- A request reads its next chunk only when the previous one has left the queue, so uploads take turns.
- While writes are queued, the window measures the link. A gateway refuses a request that has stored nothing if the waiting ones need over 30 s, each
  counted with at most 16 MiB. If the size is declared, that happens before the body is read.
- The parts of the first two uploads are exempt. No first chunk waits for over 45 s.
- A chunk that has waited for 1 s is dropped if its sender has disconnected.

A Go client has no remote sender, so the command line and the mirror still wait.

## Options

Only the last row was tried; the others were rejected by calculation.

| Option | Why not |
|---|---|
| Only a timeout for the first chunk | Every refusal takes the whole timeout, and the queue's head is always at its deadline, so photos no longer pass it. |
| Earlier requests first | One upload of 5 GB locks out all others for 20 minutes. |
| A backlog of 5 to 10 s | It refuses loads that succeed without a limit, such as 6 clients here. |
| No exemption | The AWS CLI sends 10 parts of 8 MiB at once, which take 40 s at 50 Mbit/s. Prompt refusals would use up a part's retries in seconds. |
| The rate of the last write | An election on a fast link would refuse a whole burst. The rate is the higher of two samples of 3 s, of which a stall lowers one. |
| Checking the sender after any wait | `TestLargePutChecksItsSenderOnlyAfterItsBody` failed: a truncated body was reported as a disconnect. |

## Measurements

Real processes in a network namespace, with `tc htb` on the traffic to 6 volumes. Clients have a socket timeout of 60 s, wait 1 to 5 s after a
failure, and start requests for 180 s. One more puts a photo of 100 KB every second. Goodput is 3 times the acknowledged bytes, as a share of the
link until the last response. Each cell is one run, of 33daf671 and then of the fix. Every stored object was read back and compared; parts were not.

| Load | Stored | Timeouts | Goodput | Median and slowest refusal with the fix | Refused photos |
|---|---|---|---|---|---|
| 60 puts of 20 MB, 100 Mbit/s | 0, 42 | 99, 0 | 0%, 97% | 0.03 s, 9.6 s | 123 of 132, 2 of 82 |
| 60 parts of 8 MiB, 100 Mbit/s | 28, 105 | 140, 0 | 24%, 98% | 0.01 s, 13.3 s | 74 of 99, 0 of 103 |
| 12 puts of 20 MB, 100 Mbit/s | 16, 44 | 24, 0 | 39%, 98% | 0.02 s, 8.8 s | 16 of 52, 0 of 74 |
| 6 puts of 20 MB, 100 Mbit/s | 39, 39 | 0, 0 | 94%, 94% | none | 1 of 63, 0 of 69 |
| 10 parts of one upload, 50 Mbit/s | 49, 49 | 0, 0 | 92%, 92% | none | 0, 0 |

The last two rows are from a round in which 10 clusters and compilers shared 4 cores. In that round, the fix reached only 57% with 3 timeouts
in the first load, and 77% in the second. An earlier round with 8 clusters, which ignored the requests still open at 180 s, measured 76% and 93%.

Without a limit on the link, on 32 cores and tmpfs, in 4 alternating runs of 2 s each (MB/s):

| Puts | Before | After |
|---|---|---|
| 400 KB, 256 at once | 434, 1,889, 2,120, 2,083 | 1,078, 2,118, 2,091, 2,042 |
| 64 MB, one at a time | 382, 400, 384, 380 | 404, 407, 402, 378 |
| 64 MB, 32 at once | 98, 928, 1,268, 1,324 | 499, 1,524, 1,320, 1,240 |

**Tests.** `TestPartsOnASaturatedLinkAreStoredOrRefusedBeforeTheSenderTimesOut`, which failed before, the other test in its file, and
`chunkio/backlog_test.go`.

**Cost.** Three or more uploads that need 30 to 60 s together now get `SlowDown`, where they used to succeed slowly. The first refusals come only after
the two samples. An admitted put still takes as long as its size and its share of the link require, so a client's limit on the total time can end it.
