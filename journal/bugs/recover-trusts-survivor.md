# `recover` trusted a survivor without a log or with a corrupt table

Found by independent testing of dc80f07. Without log files, the preview said that no acknowledged write is lost, and a
key was absent. With a corrupt table, the command fenced the old cluster, and the new one never had a leader.

**Cause.** The witnesses record only entries that some voter lacks, so their silence proves something only about a whole
log. Nothing read the tables.

**Fix.** A log that is empty or does not continue the metadata may lose writes. Every block of every table is verified
before the preview. A log that has lost only its end looks like an old copy, and the preview names both.

**Tests.** `TestRecoveryWithoutLogMayLoseWrites` and `TestRecoveryRefusesCorruptTable`.

**Cost.** `recover` reads the whole store once.
