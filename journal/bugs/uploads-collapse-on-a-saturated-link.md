# Large uploads that saturated a gateway's link all timed out

**Found by** independent testing of 073afa6. Releases dc80f07 and 33daf671 have it.

**Symptom.** 60 S3 clients with a timeout of 60 s uploaded objects of 20 MB through one gateway with 100 Mbit/s to the volumes. In 3 minutes
none succeeded, although the link was busy. Most puts of photos were refused meanwhile.

**Cause.** The chunks of parts and large puts had no deadline in the client's window, and each request queued 4 of them. The queue outgrew the
clients' timeout. The gateway then sent chunks whose senders had disconnected, and the retries waited behind those.

**Fix,** in `upload_queue.go`, `transfer.go` and `arrival_table.go` of `client/internal/chunkio`:

- A part, or a put of over 4 MiB, waits before its body is read. It is admitted while the admitted requests have fewer bytes left than were stored
  in the last 10 s. Each stored chunk thus raises a limit that is too low, and no rate is measured.
- A request is refused after 40 s. Its whole body may lie in socket buffers, so its sender's 60 s must cover both the wait and the transfer.
- A retry keeps the position of its first attempt, and the parts of one upload that arrive within 20 s share a position.
- The access key with the smallest backlog goes next, and may exceed the limit by half.
- A request queues one chunk at a time. A body of over 32 MiB counts with one chunk, so long puts share the link in rounds.
- A request counts only while it waits for the link, not for its sender. If slow senders deliver their chunks together, the backlog exceeds the
  limit. Other keys pass that excess, and a first chunk is refused after 50 s of waiting in total.
- A request that has waited for 1 s is dropped if its sender has disconnected. The checks of R23 follow the body, as before.

A Go client has no remote sender, so the command line and the mirror wait without a limit.

## Options

Loads are default boto3 uploads at 100 Mbit/s, by the method below. "Sustained" means files of 20 or 30 parts, of which 10 are sent at a time.

| Option | Result |
|---|---|
| Refuse at once beyond 30 s of backlog (c93f9607) | It ended the collapse, with a goodput of 97% for the symptom's load. But refusals used up boto3's 5 attempts in about 20 s: [2 of 6 uploads](../review-of-repeated-writes-and-mirrors.md#saturated-and-slow-links) finished in a load that 33daf671 carried. At 120 s, 0 of 6 finished. |
| The same with 42 or 45 s | 3 of 4 and 4 of 6 in loads that 33daf671 carried. |
| Wait unread, in the order of each attempt's arrival | Acknowledged parts filled 95% of the link, but each attempt is an independent trial, and one part fails its upload: 1 of 6 finished at a sustained 120 s, and 0 of 15 at 300 s. |
| Retries keep their position; uploads are ordered within fixed periods of 5 s (e525d370) | 6 of 6 at a sustained 120 s. At 300 s, 7 of 15 in one run and 2 of 15 in another, probably because the burst crossed a period's end. |
| **Retries keep their position, and a part joins the waiting parts of its upload** | Chosen. 6 of 6, and 10 of 15 in both runs, which is what the link carries in 5 attempts. |
| Never refuse, and let the clients' timeouts end the wait | Not built. The head of the queue is always about to time out, and a close can be stuck behind the unread body. |
| A timeout for the first chunk only | Not built. Every waiter holds 4 MiB, and photos no longer pass a head that is at its deadline. |
| The oldest upload first | Not built. One upload of 5 GB locks out all others for 20 minutes. |
| Count a request until it ends | Not built. Slow senders, or a few very long puts, would hold the whole limit. |

What failed on the way:

- Counting the first chunk's 50 s from the request's arrival refused every sender that needs longer for 4 MiB. `TestSlowSendersDoNotOccupyTheBacklog` found it.
- The guess that an idle gateway admits only 64 MiB of a burst was wrong: 20 puts of 8 MiB all passed, evidently because their bodies took over the 250 ms for which
  a receiving request counts. Another key's put then took 35.8 s. Since it passes that excess, it takes 6.9 s, with 14 of the 20 still open.
- Those 250 ms also limited the admission of stalled senders to about 12 per second, so 2,000 of them starved a fast put on an idle link
  (`TestStalledTransfersDoNotStarveOthers`). While the link has room, that rate now grows by a third every 250 ms, and they all pass within 10 s.
- Checking the sender after any wait failed `TestLargePutChecksItsSenderOnlyAfterItsBody`: a truncated body was reported as a disconnect.

## Measurements

Real processes in a network namespace, with `tc htb` on the traffic to 4 volumes. Each boto3 client has its default settings and uploads one file. One more puts
a photo of 100 KB every second, with one attempt. The backlog is the link's time for the requests that are open at once. Goodput is 3 times the bytes of the finished
files, as a share of the link until the last response. Every finished file was read back and compared. Each cell is one run, of 33daf671 and then of the fix.

| Load, at 100 Mbit/s unless noted | Backlog | Finished | Time, s | Goodput | Gateway's peak memory, MiB | Refused photos |
|---|---|---|---|---|---|---|
| 1 file of 60 MiB | 15 s | 1, 1 | 18, 21 | 85%, 71% | 111, 124 | 0, 0 |
| 2 of 60 MiB | 30 s | 2, 2 | 32, 38 | 94%, 80% | 177, 191 | 0, 0 |
| 3 of 80 MiB | 60 s | 3, 3 | 64, 70 | 95%, 86% | 306, 241 | 2, 0 |
| 6 of 80 MiB, 200 Mbit/s | 60 s | 6, 6 | 63, 69 | 96%, 87% | 535, 234 | 1, 0 |
| 3 of 240 MiB | 60 s, sustained | **0**, 3 | 390, 195 | 0%, 93% | 333, 206 | 50, 0 |
| 4 of 80 MiB | 80 s | 4, 4 | 110, 91 | 73%, 88% | 399, 223 | 5, 0 |
| 1 of 80 MiB, 25 Mbit/s | 80 s | 1, 1 | 122, 90 | 66%, 89% | 149, 160 | 6, 0 |
| 6 of 80 MiB | 120 s | **0**, 6 | 318, 130 | 0%, 93% | 591, 237 | 41, 0 |
| 15 of 80 MiB | 300 s | **0**, 10 | 66, 229 | 0%, 88% | 681, 235 | 19, 0 |
| 12 single puts of 20 MiB | 60 s | 12, 12 | 85, 69 | 71%, 88% | 308, 141 | 6, 2 |
| 10 single puts of 100 MiB | 250 s | 2 after 7 minutes, 10 | stopped, 264 | -, 95% | -, 165 | 53, 1 |

With the fix, no boto3 attempt timed out. Its 14 clusters shared 4 cores with a build and the race detector. Repeated among 7 clusters without those,
the first four rows took 16, 32, 62 and 62 s, with a goodput of 95 to 98%.

The symptom's load, for 150 s with clients that wait 1 to 5 s after a failure, had a goodput of 92% in the busy round, with 2 timeouts and a slowest success of 80 s.
The repetition had 96%, no timeout, and 62 s. With puts of 8 MiB, the busy round had 93%, no timeout and no refused photo.

These figures precede the growing admission of slow senders. With it, the loads of 60 s (both), 120 s and 300 s finished the same uploads, with a goodput of 90 to 97% and at most 253 MiB,
and so did 6 files of 160 MiB. The symptom's load had 94%, again with 2 timeouts and a slowest success of 79 s. Their cause was not examined.

18 puts of 4 to 12 MiB were abandoned while they waited, with their whole bodies in enlarged socket buffers, and each was followed by another put of its key. All 18 keys kept the later content.
The link carried 9 and 17 MiB more than the payload of the other puts in two runs, protocol overhead included, against 126 MiB abandoned.

Without a limit on the link, on a new cluster with 4 cores, in 3 alternating runs (MB/s). They show only that a burst does not wait for the limit to grow.

| Puts | With prompt refusals | With the queue |
|---|---|---|
| 32 of 8 MiB at once | 162, 214, 147 | 286, 308, 341 |
| 8 of 40 MiB at once | 286, 364, 259 | 313, 429, 314 |

**Tests.** `client/saturated_uploads_test.go`, whose first test failed before c93f9607, and `chunkio/upload_queue_test.go`. In that file,
`TestBacklogWithinTheSendersTimeoutIsAdmitted` failed with prompt refusals, and `TestRetriesKeepTheirPositionUnderASustainedBacklog` fails without the arrival table.

**Cost.**

- A client covers 40 s of backlog per attempt, plus 10 s: about 130 s with 3 attempts, and 210 s with 5. A client without a timeout or retries, such as plain curl, gets
  `SlowDown` beyond 50 s, where 33daf671 let it wait for as long as the upload buffers had room.
- A client with a timeout below 50 s, such as the Java SDK's 30 s, times out instead of getting `SlowDown`. Only boto3 was measured.
- Only the gateway that refused an attempt knows its position.
- A waiting request holds its connection, and whatever of its body the kernel has buffered.
- A close that is stuck behind an unread body arrives only as that is read, so the first chunks of such a body may still be sent. They never become visible.
- A burst of thousands of slow senders delays other large uploads of its access key for some seconds.

## Two finds of an independent test

- A form waits with its first chunk in memory, so none could wait once half of the upload buffers were in use. 110 forms of one access key thus made 14 of
  16 forms of another key fail at once. Between half and three quarters of the buffers, a key with under a sixth of the waiting chunks may now wait.
  The first fix compared shares of all waiters, and failed the next test: beside 150 plain puts of a third key, the busy key always seemed small.
- An admitted put of a revoked key was refused only when its chunk left the window, after 15.7 s. A waiting chunk now checks its sender every second.
