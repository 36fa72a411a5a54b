# A connection that carried a slow payload counted as silent

**Found by** independent testing of dc80f07.

**Symptom.** A put of 16 MiB failed on a healthy link of 10 Mbit/s.

**Cause.** A caller's ping waits behind its payload. Unless 512 KiB left within 4 s, `monitorPeer` closed the connection.

**Fix.** A server sends a pong for each second in which it has received a part of a large request, and a pong extends the caller's
write deadline. Callers of earlier releases ignore the frame, and count it as a sign of life too. Counting the bytes that the socket
accepts would not do, because a paused peer's kernel accepts megabytes. The first version reported any byte, so pings kept a
truncated frame alive and `regressions.TestStageChangedOnTheWireGetsNoVote` failed. A pong now needs 1 KiB.

**Tests.** `client.TestChunkArrivesOnASlowLinkWithoutReplies` and `TestVideoOnASlowLinkOutlastsTheDeadlineOfAChunk`. The original case holds.

**Cost.** 18 bytes per second on such a connection.
