# Deleted content stays beside a damaged replica or behind an unreadable footer

Found by earlier reviews and checks, and still open.

No deadline is possible without risking other data. A page can be freed only as a whole, and an unreadable one cannot be copied
first, although it may become readable and hold a chunk's last replica. An unreadable footer hides whose bytes precede it, so they may
be such a replica too. Volumes verify damaged replicas again at least every 2 minutes, which ends the wait after a transient error.

**Expected failures.** `TestContentBesideAnUnreadableReplicaIsErasedInTime`, `TestContentBehindAnUnreadableFooterIsErasedInTime`.
