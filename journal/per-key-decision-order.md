# Ordering a key's decisions

## Problem

A commit aborts every transaction prepared earlier on its key (R4). If the leader proposed commits as they arrived,
the fastest writer of a hot key would abort all others. It has to wait for predecessors, but not for a dead one.

## Options

These were compared by reasoning; the chosen behaviour is fixed by the tests of package `txn`.

| question | rejected | chosen |
|---|---|---|
| when the 100 ms start | at the predecessor's `Begin`: once staging takes longer than that, nobody waits at all | when a successor's commit arrives |
| several stalled predecessors | 100 ms each: 50 puts of a dead gateway would hold the key until their keepalives time out | they time out together |
| where a delete waits | in arrival order: it still aborts puts that began while it waited, so a writer could lose every retry | behind all of the key's transactions, for their timeout at most |
| timers | one per transaction | one sweep every 50 ms, which also batches `Publish` |

[abandoned-writes.md](abandoned-writes.md) later replaced the third choice.

Sending `Publish` after every applied batch would cost nearly one message per replica with 300 volumes, 75,000 per second
at the peak. The sweep bounds it at 6,000, and no client waits for it (R9).
