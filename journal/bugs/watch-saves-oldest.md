# `watch` saved `oldest` as its cursor

**Found by** independent testing of 25e7191. dc80f07 does not have it. The incomplete line was a lead from reading.

**Symptom.** After a kill within its first page, `watch --from oldest --cursor-file` skipped the events that the feed had
discarded meanwhile, and exited with 0 instead of 8. Separately, after a partial write to its output file, the next run
appended its first event to the incomplete line.

**Cause.** The start was saved as it was given, and resolved again by the next run. The output's end was not examined.

**Fix.** `watch` saves `EventPage.StartCursor`, the position that the first read used. With `--cursor-file`, it first ends an
incomplete line of its output file. It does not truncate that line, which another program may have written.

**Test.** `TestWatchKilledInItsFirstPageReportsDiscardedEvents` and `TestWatchAppendsNoEventToAnIncompleteLine`.

**Cost.** One more exported field.
