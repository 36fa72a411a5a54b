# `watch` repeated an event of another feed

**Found by** independent testing of 7d63908: after the cursor file was removed, `watch` printed the delete of a key that existed.
dc80f07 does not have this bug.

**Cause.** The file with the last unconfirmed event did not name the cursor to which it belonged.

**Fix.** It names the cursor file's content before and after the next write, and is discarded beside any other or none.

**Test.** `TestUnconfirmedEventIsRepeatedOnlyAtItsOwnCursor` in `cmd/zalstore`.

**Cost.** A second synced write for each saved cursor while an event is unconfirmed.
