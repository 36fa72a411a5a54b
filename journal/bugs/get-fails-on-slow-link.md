# A get failed as unreadable on a slow link

Found by independent testing of 073afa6. `zalstore get` of 30 MB over 5 Mbit/s exited with 4 after 4 or 8 MiB, although
every volume was healthy. So did 4 MB over 1 Mbit/s.

## Cause

Each read was hedged to all three replicas, and a cancelled reply is still sent. The read-ahead doubled whenever the
download had to wait. Up to 48 MiB were queued, the volumes closed the connections at their write timeout, and the client
counted the time of the transfer towards `UnavailableTimeout`.

## Fix

A read samples the bytes that arrive from its volumes (`chunkio.readProgress`). One that advances for 1 s is a slow
transfer. From then until a read succeeds within 0.5 s, a read is hedged only after 2 s without progress or after three
times the duration of that transfer, and does not time out while it advances. A slow transfer that fails restarts
`UnavailableTimeout`, up to 8 times per segment. The read-ahead halves after a segment that took 2 s.

The script's get now takes 54 s and moves 33 MB. That of 4 MB over 1 Mbit/s takes 109 s and moves 13 MB, because the
first read of a client has no history and is still hedged.

## Test

`client.TestGetUsesMostOfASlowLink`, which fails with the old logic.

## Cost

After a slow transfer, the failover from a paused volume takes up to about 2 s. A read of replicas whose disks all hang
can take several timeouts to fail, if their volumes meanwhile send other replies to the same client.
