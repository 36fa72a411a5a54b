# The manual chose a survivor by its log index

Found by independent testing of dc80f07. A former leader had logged many puts alone, and so had the highest index.
Recovering from it brought back a key that another survivor had deleted in a later term.

**Cause.** The preview and the manual omitted the term, by which Raft orders logs first.

**Fix.** The preview and `--json` show the terms, and the manual compares them first. The replay also stops before an
index that a later term is known to have used.

**Tests.** `TestRecoveryPublishesNoPutThatLaterLeaderDiscarded`.

**Cost.** None.
