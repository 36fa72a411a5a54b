# A client staged puts again because its own link was slow

**Found by** earlier reviews and checks, as a test that failed now and then.

**Symptom.** `client.TestNarrowLinkKeepsItsGoodputAndRefusesTheRestPromptly/50` measured 83% to 98% of the link, and needs 85%.

**Cause.** A vote that took twice as long as the transaction's last one was abandoned. On a saturated link, votes differ that much
because of their connections' queues, and the second payload wasted the link.

**Fix.** A volume that answers probes is slow only if it also takes twice the client's recent mean for all three votes.

**Test.** The same test, unchanged. With this and the smaller window, 10 of 10 runs measured 100%.

**Cost.** A client whose writes are all slow takes longer to leave a volume that is slower still. A paused volume is left as before.

## Probes wait on the link too

**Found by** repeating `client.TestBurstOfPhotosOnASlowLinkIsStoredOrRefusedWithoutEffect`, which failed in about 1 of 100 runs: a put missed
its deadline of 16.5 s, with an unknown outcome.

**Cause.** The first fix exempted only volumes that answer a probe within 100 ms, and on a saturated link a probe can take longer. The volume
then counted as paused, and the payload went to the end of the queues again. The slowest put took up to 19.8 s.

**Fix.** A slow vote is abandoned only while 3 times its duration remains until the deadline. A volume that is down or unreachable is
left as before.

The first attempt ignored overdue probes once the client's mean stage time was 1 s. The test still failed in 6 of 1,054 runs.

**Test.** The same test, unchanged, which shows the bug only by chance. It failed in 0 of 930 runs, and the slowest put took 14.8 s.

## That rule kept puts on a stalled disk

**Found by** independent testing of b8afbfe7. With one stalled disk of 8 and a link of 20 Mbit/s, 3 to 18 of about 60 puts got 503.

**Cause.** Once the other votes took an eighth of the deadline, a vote became slow only when too little time remained for a repetition.
Elapsed time cannot distinguish a payload in this client's queues from one that its volume has received and cannot write.

**Fix.** When that time has passed, the client queues a probe behind the payload, on the same connection. Its reply shows that the payload has
arrived. A slow vote that is still missing 1 s later is abandoned, whatever time remains.

**Test.** `TestPutOnASlowLinkReplacesAVolumeWithAStalledDisk` fails without this fix, and `TestPutOnASlowLinkWaitsForAPayloadInTransit` without the
previous one. Both script each payload's transfer time.

**Cost.** One small call for each vote that is pending after a quarter of the deadline.

## Two queued payloads counted as slow

**Found by** independent testing of 90c526d7. On a link of 3 Mbit/s with one stalled disk, a put of 400 KB failed at its deadline.

**Cause.** If the link carries three payloads one after another, the last vote takes 3 times as long as the first, and the limit was 2 times.
The client abandoned two healthy volumes, and their queued payloads delayed the next transaction. That could repeat until the deadline.

**Fix.** The limit is multiplied by the number of pending votes.

**Test.** `TestPutOnASlowLinkWaitsForTwoPayloadsQueuedBehindTheFirst`: 12 payloads before, 3 after. On real processes with a stalled disk:

| Link and clients | Runs with a failed put, before | After | Abandoned transactions per run, before | After |
|---|---|---|---|---|
| 3 Mbit/s, 1 | 1 of 8 | 0 of 8 | 0 to 10 | 0 to 1 |
| 20 Mbit/s, 12 | 3 of 5 | 0 of 5 | 11 to 27 | 7 to 15 |

The failures with 12 clients came after 7 s, which is the limit for waiting in the window.

**Cost.** A put waits up to twice as long before it replaces two slow volumes at once.

**Open.** One missing vote is slow only after twice the others' latency. If a transfer takes over a third of the deadline, the second then
ends too late. `TestPutOnAVerySlowLinkReplacesAVolumeWithAStalledDisk` is expected to fail.

**Failed attempt.** The client also abandoned a vote whose payload had been delivered for 1 s, once only 1 to 1.25 times the others' latency
remained. That test then passed. But with a fast link and busy disks that voted after 7, 8 and 13 s, a put that had succeeded at 13 s was
repeated at 11 s, and failed at its deadline. It was discarded. More probes could tell a slow link from busy disks, but not one busy disk
from a stalled one, and a transfer of over half the deadline cannot be repeated at all.
