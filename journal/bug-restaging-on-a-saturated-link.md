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

**Fix.** Once the client's mean stage time is 1 s, it is the reference for a volume with an overdue probe too.

**Test.** The same test, unchanged. It shows the bug only by chance.

**Cost.** Such a client leaves a paused volume when the leader reports it as down, or after twice its mean.
