# Deletes succeeded for 2 s with fewer than 3 live volumes

Found by earlier reviews and checks, and reproduced by cutting off 2 of 4 volumes just before a delete.

**Cause.** Deletes, empty puts and changes of tags reach no volume. The leader relied on heartbeats, which count for 2 s.

**Fix.** Such a write waits for a round of calls that begins after it has arrived, and that 3 volumes answer. Concurrent writes share
a round. The call is an empty poll for votes, which every release answers. After 20 ms the round asks further volumes.

**Test.** `regressions.TestDeleteNeedsThreeVolumesThatAnswerNow`.

**Cost.** One or two round trips to volumes for each such write and each completion. They are refused if the leader cannot dial 3
volumes. Expiry by a rule still relies on heartbeats.
