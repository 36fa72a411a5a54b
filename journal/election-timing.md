# Election timing

## Problem

Requests must be served within 1 s of a leader's death, and a loaded machine must not cause elections. etcd/raft uses
one timeout T for three things: followers campaign at a random time in [T, 2T), refuse votes for T, and the leader
checks its quorum every T.

## Options

1. **The library's timer.** To leave room for one split vote within 1 s, T must be about 250 ms. Any stall of that
   length then deposes a leader. Calculated, not built.
2. **An own timer on top**, with T = 1 s left for the quorum check. Followers forget the leader after 400 ms and
   campaign in address order, from 500 ms, 75 ms apart. Chosen: it tolerates twice the silence and has no random tail.

All timeouts count ticks, which a paused or starved process drops, so it does not blame others for its own delay. An
election takes up to three syncs in series, so the timeout doubles after each term without a leader.

## Measured

Real processes, overloaded with 40,000 offered operations/s, on 32 cores with a load average of 69. From the signal until
another coordinator had applied an entry of its own term:

| fault | seconds |
|---|---|
| SIGKILL | 0.52, 0.53, 0.51 |
| SIGSTOP | 0.54, 0.53, 0.54 |

The six faults raised the term by exactly six. Restarting a follower on its own, an older and an empty directory did
not raise it. With two of three killed, there was a leader 1.08 s after one was restarted.

## A fast election was not enough

With the leader killed and paused in turn, 18 times at 6,000 operations/s and a load average above 100, every election
took 0.47 to 0.71 s, yet all requests repeatedly stopped for 2 to 5 s. The first guesses were the client's routing and
a stalled load generator; a second generator saw the same gaps. They began when the paused coordinator *resumed*.

A new leader probes that member, and etcd/raft answers each of its heartbeat responses with a full append message.
Every read round is a heartbeat, so the resumed member answered thousands at once and the Raft loop encoded the same
entries for each. The simulated scenarios missed it because CPU time is free on a fake clock.

The leader now passes one heartbeat response per tick from a member that it probes, and a message holds 256 KiB
instead of 1 MiB. `TestReadsDoNotMultiplyProbes` sent 17 MB for 30 KB of entries before the change. One run each:

| | failed requests | slowest request | slowest get |
|---|---|---|---|
| before | 7,942 | 5.7 s | over 3.5 s |
| after | 0 | 1.6 s | 0.75 s |
