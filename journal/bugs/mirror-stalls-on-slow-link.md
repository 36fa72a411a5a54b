# The mirror stopped copying on a slow link

Found by independent testing of 073afa6. With default flags and a backlog, the link stayed saturated while almost nothing
was copied: photos over 20 Mbit/s from the source, small objects over 2 Mbit/s to an S3 endpoint, and videos over
30 Mbit/s to a cluster.

## Cause

The content in transit had a fixed limit, and a fixed watchdog cancelled each visit after 1 minute without a read of the
source. Where the link needed longer for that content, every visit was cancelled, and the retries filled the link again.

## Fix

A visit that stalls for 30 s lowers its limit to an eighth of what is in transit. Visits that succeed with stalls under
10 s raise it again. A further reduction needs a success, so an outage causes only one. Each timeout of a key doubles its
next one, up to 16 minutes. The first read of the source always has that maximum, because the client ends stalled reads
itself.

The first attempt cancelled those reads too. Their replies, three per read, were still sent, and after 90 s the mirror
copied 4 photos in the time of 74. A limit that starts low was rejected without a trial: it would delay each burst on a
fast link.

## Tests

`mirror.TestBacklogIsCopiedOverASlowLink`, which fails with the old logic, and `mirror.TestLimitFallsOncePerOutageAndRecovers`.

## Cost

The writes that fill a slow link before the first reduction can still time out once and be repeated. `--once` needs
longer to give up on a destination that hangs: it tries an eighth as many keys at a time, and a second attempt has 2 minutes.
