# Gets without a leader

## Problem

Every get needed the leader's commit index (R8), so all of them stopped for an election. The backlog then took about
outage / (1 − utilization) to drain. [The prototype](failover-prototypes.md) let a client's round end with the longest log of a majority. It
had no model, and left R5 open.

## Options

| option | verdict |
|---|---|
| A lease for followers | Rejected: linearizability would depend on clocks. |
| The longest log in every round | Rejected: it includes uncommitted entries, so more rows are too short and are looked up again. |
| The longest log of any majority with equal voters and term IDs, as in the prototype | Linearizable, but see below. |
| The same, only in the term and configuration of a leader that this client has recently confirmed | Chosen. |

**Overdue entries (R5).** An entry that only the leader holds can commit minutes later, with the log time of its proposal. No read may
deny it meanwhile. The prototype stopped a follower 2 s after its last message from the leader. That misses a follower that gets
heartbeats but no entries, and a message that was long in transit. Now the leader says in each reply how long it takes until an entry can be
overdue, and the client counts that from the start of the round. Counting the full 5 s from the last round looks equivalent and is not:
`WITH_DEADLINE_FROM_ROUND` shows an entry that was already old. The cost is that a client without a get in the last 5 s waits for the election.

**Rollbacks (R20).** Coordinators that all return to old disks have the old term ID and shorter logs. So a member reports its log only
once it has heard the leader of the log's last term since it joined. The prototype lacked that rule (`WITHOUT_FOLLOWED_LEADER`).

**Membership.** A member reports the index of its configuration, and no log while a later one is unapplied. That is one integer in each reply
instead of the prototype's list of voters.

**Old disks (R16, R17).** The replies of a round come from different times, so "no majority lacks a committed entry now" is too weak.
`spec/restart` now also collects every node that has been in Raft with a short log since a commit, and requires a minority.

**"Not found"** is now a response with a position, if the request allows that. It also saves a miss the coordinator's own round.

**Popular keys** cannot be served if an unapplied entry writes them. The dead leader may have acknowledged that entry, or the next one may
discard it. The model has a counterexample for the old row and one for the new. Such a get waits for the election.

## Found by reading, before any run

- A follower whose confirmed reads waited 150 ms for `Apply` refused all reads as lagging. That is just what happens when the leader
  dies before it sends its commit index. It now counts as lagging only while it hears the leader.
- A client avoids members whose log ends before the last read index. An election can discard the end of the longest log, and every row of the new
  term would then have been too short. The comparison now includes the term.

## Checks

`spec/leaderless` has 6 searches of up to 13 million states and 16 counterexamples. With `faulthook.GetFromShortLog`, the history checker
fails in `TestGetFromShortLogIsDetected` on real processes, and in 5 of 13 seeds of `TestLateLeaderDuringRandomFaults`. Without it those 13 seeds passed,
with 758 rounds that ended without the leader.

The previous release sends none of the new fields, and ignores the new one in a lookup. Its leader permits no such round, and its followers
count in none. A new follower serves unconfirmed rows for 5 s without a leader instead of 0.4 s, which an old client checks as before.

[The runs](runs/failover.md) have the gain of each change.
