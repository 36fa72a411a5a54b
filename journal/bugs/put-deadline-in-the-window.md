# A put's deadline passed in the client's own queue

**Found by** independent testing of dc80f07.

**Symptom.** A mirror on 30 Mbit/s copied 1 to 45 objects while it sent the bytes of 281. One access key's large uploads failed
another's photos after 17 s.

**Cause.** The client began up to 128 MiB of writes at once, whatever its link could carry, so they all missed their deadlines
together. Further writes waited in arrival order while their deadlines ran.

**Fix.** The window in `chunkio` starts at 2 MiB and doubles with each round of fast writes while writes wait. After a write of over 5 s
it becomes what was stored in 5 s. Waiting writes start in the order of their deadlines, so a photo passes queued videos. A put that
has waited for a third of its deadline is refused with `ErrOverloaded`, without effect.

The first attempt refused the chunks of uploads in the same way, which failed a put of 16 MiB on 10 Mbit/s. They make nothing visible,
so their deadlines now begin with their transfers. With 4 MiB at the start and half of the deadline, some photos still expired on 7 Mbit/s.

**Tests.** `client.TestBurstOfPhotosOnASlowLinkIsStoredOrRefusedWithoutEffect` and `TestPhotoPassesQueuedLargePutsOnASlowLink`.
In the original case the mirror now copied 260 objects while it sent the bytes of 279, and no photo got `ServiceUnavailable`.

**Cost.** A new client needs 6 rounds of writes to reach the former window, and 8 after an outage. A write that waits in the window
fails with the first write that an outage ends, and a smaller window has more such writes.
