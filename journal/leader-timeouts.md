# The leader's timeouts under load

## Problem

On 45 machines at the peak with 30 million keys, killing a follower and later the leader failed 15% of the requests, and
the cluster had not recovered 45 s after both were back. The leader's work grew with its backlog in three ways:

- Every 50 ms it scanned all transactions in doubt and all key queues, under the mutex that `Begin` holds.
- A keepalive needed that mutex, and arrived behind the gateway's `Begin` calls on one connection.
- A late keepalive started a poll, which proposed a `Commit` even if the client's had been proposed meanwhile.

## Options

| option | judgement |
|---|---|
| a longer keepalive timeout | not built: it moves the threshold, and delays the end of abandoned writes |
| a runtime timer per transaction | not built: after a pause of the leader all would fire before any keepalive is read |
| a timing wheel that checks lazily for keepalives | not built: it still visits every transaction once a second |
| a list in order of expiry, counted in ticks (chosen) | all timeouts are equal, so a restart moves an entry to the end, and a tick visits only expired ones |

The list has its own mutex, which is never held across a proposal. A put takes it six times, two of them in the callbacks
of `Apply`. Keepalives have their own connection, so a client holds one more to the leader. A poll proposes nothing if a
keepalive or a decision arrived while it ran. A new leader still commits what has all votes, whatever keepalives it gets.

A tick visits only the key queues with a position or a waiting commit. The conditions of R4 and R23 are unchanged. It walks
each such queue whole, so the cost still grows with the writers of contended keys.

## Result

The gain is not yet measured, and neither is the cost of the second mutex. Tests count the work: with 1,001 transactions
in doubt, 40 ticks expire 1 timer and visit 3 queues.

The same runs showed a spike of 850 ms, 15 s after a leader fault, which the load generator caused: one request closed all
expired connections. A background task now closes them. That gain is not yet measured either.
