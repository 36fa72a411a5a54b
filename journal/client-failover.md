# How a client leaves a failed or paused node

## Problem

A killed node resets its connections, but a paused one is silent, and the RPC layer needs 4 s to give up on it. The
targets are 1 s for a leader and 500 ms for a volume or follower. A short timeout would meet them, and would also
double the load exactly when the cluster is slow because it is busy.

## Options

Only the chosen design was built. The others were rejected by reasoning.

| Option | Objection |
|---|---|
| A short timeout per call | Cannot tell a paused node from a busy one |
| Constant polling of all nodes | 300 volumes use the same router and must be cheap when idle |
| Compare with the other replicas, under a retry budget | Every request in flight to a paused node needs a retry at once, which exceeds any safe budget |
| The same, and probe a node only while a call to it is late (chosen) | One more small call per slow node |

A node that answers probes is busy, and leaving it costs budget. One that leaves a probe unanswered for 100 ms is
paused, and leaving it duplicates no work. Calls to the leader are never hedged: after 50 ms they poll all coordinators
and move when one names a higher term.

## Measurements

Go client, 5,000 ops/s open loop, 4 KB, 12% puts, 3 coordinators and 6 volumes on a shared 32-core machine with a load
average of 45 to 57. One run each, none with an error or a wrong answer. The cache was on, so few gets reached a volume;
paused replicas are covered by tests on a fake clock.

| Fault | Slowest put | Slowest get |
|---|---|---|
| leader paused | 541 ms | 532 ms |
| leader killed | 541 ms | 582 ms |
| follower paused | 49 ms | 19 ms |
| follower killed | 95 ms | 18 ms |
| volume paused | 135 ms | 14 ms |
| volume killed | 43 ms | 18 ms |

## Mistakes

- A hedged call first tried each target only once. During an election both followers refused a lookup, and it then
  waited 3.5 s for the paused leader. A test with an isolated leader showed it. Targets that failed are now repeated
  while another is pending.
- The first version aborted a put whenever the probes of its pending volumes were overdue. Behind a slow client link
  all probes are overdue, so an abort now also needs a much faster vote to compare with.
- Only the caller's context bounded a call at a live leader. With one follower and 3 of 5 witnesses paused, the leader
  answered polls but committed nothing: puts and deletes were still waiting after 30 s, and a gateway's request context
  does not end when its client disconnects. Each call of a write now gives up after 15 s.
