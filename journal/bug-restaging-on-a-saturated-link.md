# A client staged puts again because its own link was slow

**Found by** earlier reviews and checks, as a test that failed now and then.

**Symptom.** `client.TestNarrowLinkKeepsItsGoodputAndRefusesTheRestPromptly/50` measured 83% to 98% of the link, and needs 85%.

**Cause.** A vote that took twice as long as the transaction's last one was abandoned. On a saturated link, votes differ that much
because of their connections' queues, and the second payload wasted the link.

**Fix.** A volume that answers probes is slow only if it also takes twice the client's recent mean for all three votes.

**Test.** The same test, unchanged. With this and the smaller window, 10 of 10 runs measured 100%.

**Cost.** A client whose writes are all slow takes longer to leave a volume that is slower still. A paused volume is left as before.
