# Leadership alternated between a full coordinator and one without volumes

Found by independent testing of fe1eee94. There were 62 transfers in 40 s, beside a healthy third voter. No put failed.

**Cause.** Each of the two selected the first voter that lacked its own fault, which was the other.

**Fix.** Of voters with equally many volumes, a leader selects one whose disk is not full.

**Test.** `TestLeaderWithoutVolumesPrefersVoterThatIsNotFull`.
