# Resuming service after the loss of most witnesses

## Problem

With 12 volumes in 3 racks, the 5 witnesses were spread 2, 2, 1. The loss of one rack, one more disk and the leader left
2 coordinators and 9 volumes running, and no request succeeded again. `status` blamed the coordinator majority, and
`coordinator remove` needed the leader that could not be elected. Three hung witness disks had the same effect, because
their volumes kept sending heartbeats and were never replaced.

## More witnesses

A set of n survives a domain with m of them and one more volume if n - m - 1 > n / 2. That allows m = 1 of 5, 2 of 7 and
3 of 9, so 5 domains need 5 witnesses, 4 need 7 and 3 need 9. Even sizes allow no larger m than the odd size below. Where
no size suffices, the set stays at 5: an even spread of more only raises the largest domain's share.

The leader already enrolled its witnesses every 5 s, through the same queue as their writes. Those calls are now its
evidence against a witness, beside the heartbeats. They also cover candidates. Before, one candidate that sent heartbeats
but did not answer was picked again every 250 ms and blocked every change of the set.

## The command

| option | verdict |
|---|---|
| Rewrite the configuration on the survivors' disks, as `recover` does | Rejected. It forges an entry, needs stopped nodes, and the command itself would have to pick the right log. |
| A durable flag that turns R17 off | Rejected. It would still be set on a disk that is later restored from a copy. |
| A waiver in memory: the survivors stand for "every voter" | Chosen. The election, the commits and the removal are then ordinary Raft, which picks the log. |

The waiver names one start of one process and lasts 10 s; the command renews it. An interrupted command therefore leaves
the cluster either resumed or as it was, and works at cluster version 0.

The first draft checked the majority of intact voters only in the command. A voter can restart on an old disk between
that check and another's start, so each starting voter now counts for itself, from the reports of its own floor.

The second draft took "not empty" from the log. An emptied coordinator copies a lagging survivor's log while it waits,
and after one more restart it has a log that is neither empty nor, in the operator's eyes, an old copy. The marker file
`incomplete` closes that. `spec/resume` has a counterexample for both drafts.

The model began with a flag for unreachable witnesses and a waiver per node: 14 million states for 3 voters, and over 34
million with changes of voters. Unreachable witnesses only remove steps, so without the flag, and with one waiver for
all, the same counterexamples take 0.4 million.

## The fence

`recover` promises that the old coordinators refuse to serve. If all of them started where they reached no volume, they
waited 2 s for the witnesses and then served stale lookups and acknowledged mutations.

| option | verdict |
|---|---|
| A lease from the witnesses, which also stops coordinators that never restarted | Rejected. The loss of 3 volumes would stop a cluster whose coordinators are all healthy. |
| Start once any one volume confirms the cluster | Rejected. A site that returns with all coordinators and a few unfenced volumes would serve. |
| Without a running majority, start only if most witnesses answer and belong to no other cluster | Chosen. |

The price is that a power loss of all coordinators, together with the lasting loss of most witnesses, now needs
`zalstore coordinator resume`. A witness with an empty disk counts here, so replaced disks need no command. A majority
that keeps running behind a partition is still not fenced until it reaches the witnesses, and the preview says so.
