# Entries that commit long after their proposal

## Problem

With a follower and most witnesses down, the leader commits nothing but confirms reads. A delete that it proposed then
failed at the client after 15 s. The key stayed readable for 11 minutes, and vanished when the follower returned. The
entry had the log time of its proposal, so its deadline had not passed and its grace had: a download was cut.

## Options

| option | verdict |
|---|---|
| Log a later entry that voids the late ones | Impossible. A follower can learn that an entry has committed, and apply it, before it holds the later one. |
| Truncate the log | Impossible. A majority holds the entry, and any next leader commits it. |
| Take effect only with a second entry that states the time of the commit | Rejected. Every write would wait for two commits. |
| The leader resigns when it cannot commit | Rejected. No other can be elected in this fault, so all gets would fail too. |
| Fail the reads that the entries can change | Chosen. |

The first idea was that the delete had to be refused, and the reproduction demanded that. What a client can observe is
only the order of its reads: if none between the deadline and the commit shows the old state, the delete took effect in
time. The test now requires that those reads fail, and that other keys stay readable.

The leader also stops proposing after 5 s. That bounds the set of unreadable keys, and later requests miss their
deadlines in the ordinary way. With 1 or 2 s, a disk at 20 IOPS, where the median put took 0.7 s, would be near the limit.

Failing every read of the whole state would have stopped the gateways as well, because they refresh the access keys for
every get. That query has its own scope now.
