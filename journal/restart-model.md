# Modelling a coordinator's start on an old disk

## Problem

Plain Raft loses acknowledged writes when C is down, entries commit on A and B, A pauses and B returns on an old disk
with C. R16 (ask every member) fixes that but cannot start while a member is down, so R17 adds witnesses. The first
design of R17 treated them as one reliable register and left open how the set changes, how a term is stored on "every
coordinator", and what a witness with an old disk does. `spec/restart` models those parts.

## What changed in the rules

These were found by reasoning, and the model then produced a counterexample for each.

| first design | counterexample | rule now |
|---|---|---|
| A starting node raises only the witnesses' term. | B acknowledges a set change and a later entry, loses its disk and fences the old set. C acknowledges the change late, so A commits it "on every coordinator", and then commits the later entry on the new, unfenced set. B and C elect a leader without it. | It also raises the term of a majority of members (`WITHOUT_MEMBER_FENCE`, found after 1.1 million states). |
| One query of every member. | With 5 members, an entry reaches C after C has answered, and A loses its disk before it answers. | Two rounds (`WITHOUT_SECOND_ROUND`, 1.8 million). |
| Use the set that is known to be committed. | A member holds a set change without knowing that it has committed, and reads only the old set. | A majority of every set from the last committed one on (`WITHOUT_UNCOMMITTED_SETS`). |
| Take the witnesses' position as the floor. | The old set knows the position of the change, but not what the new set has recorded since. | Start again if the copied log names another set (`WITHOUT_SET_RECHECK`). |

## Options

- **Check the floor at each vote, or copy the log up to it before joining.** The first model checked at each vote and
  found no violation in 516,641 states. Copying first needs no check inside Raft, and is the same code as catching up, so
  it was built, and the model was rewritten to match.
- **Read 4 of 5 witnesses, or 3 of 3.** This tolerates one old witness disk together with an old coordinator disk
  (11.7 and 2.4 million states, no violation), but cannot start with 2 of 5 witnesses destroyed. Chosen: require a
  majority, wait briefly for all, and let the leader rewrite them every second. With a bare majority, the model finds the
  violation in under 4,000 states, and that limit was documented. A [later change](bugs/old-witness-and-old-coordinator.md#the-start-quorum)
  requires the larger quorum.
- **Witnesses that distrust their own disks after a restart.** Rejected without a model. After a power loss every witness
  has restarted, and "A never returns" looks the same as "A is paused and B's whole machine is an old image". One of them
  must resume, so the other cannot be refused.
- **Always store terms on the witnesses.** One path fewer, but with most witnesses destroyed no leader could be elected
  to replace them. The recovery search checks that every coordinator with no witness resumes.
- **Before the first set, commit only on every coordinator.** A new cluster with one coordinator down could then not
  register the volumes that would become its witnesses. Chosen: plain Raft commits, and starts need every member.

## Searches larger than those in `spec/check`

Run once with hash compaction (`-DHC4`), which can miss states with a small probability. None found a violation.

| bounds | states | time |
|---|---|---|
| `RESTARTS=2 CAMPAIGNS=2` | 95,906,854 | 281 s |
| `RESTARTS=3 LOG_SIZE=2 CAMPAIGNS=0 ASYNCHRONOUS_SYNC=1` | 49,395,328 | 155 s |
| `CAMPAIGNS=2 SET_CHANGES=1` | 20,650,027 | 48 s |
| `CAMPAIGNS=2 LOG_SIZE=2` | 20,035,295 | 55 s |
| `SET_SIZE=5 EMPTY_WITNESSES=2` | 12,569,795 | 63 s |
| `RESTARTS=2 SET_CHANGES=1 LOG_SIZE=2 CAMPAIGNS=0` | 12,400,518 | 32 s |
| `SET_SIZE=5 OLD_WITNESSES=1 START_REPLIES=4` | 11,698,066 | 51 s |

## Failures and wrong guesses

- **The first fault bound was too generous.** It counted a coordinator as recovered once it had caught up with the newest
  elected leader. `RESTARTS=2 CAMPAIGNS=2` refuted that after 97,447 states: a candidate stores term 3 on B; B loses its
  disk, starts and catches up with the leader of term 1; the candidate finishes its round, wins, and loses its own disk.
  B counts as stale until it has caught up with the leader of the highest term. The protocol did not change: the sequence
  needs a disk restore and a restart within one round of calls, which times out after 2 s, and then a second restore.
- **The member fence first looked unnecessary** (7.4 million states, no violation). The model allowed one campaign, at the
  node's own term plus 1, and a fence uses up that term. Letting a candidate first learn a peer's term exposed the loss.
  Only the requirement that every removed rule has a counterexample showed that the search was too weak.
- **Every local decision was a step at first.** Three witnesses then took 15.2 million states and 87 s. Merging each phase
  change into the reply that causes it, sorting interchangeable witnesses and the rewrite above gave 0.64 million and 2.5 s.
- **Five nodes with two old disks and an election did not finish** in 100 s (over 13 million states). That search now has
  no election and checks an invariant instead: no majority of the nodes in Raft lacks a committed entry.
- **"Resumes" was first claimed for any majority that had caught up.** It fails if B forgets an entry whose position has
  reached only one witness, and its other holder then never returns. That is two faulty coordinators of three, and the
  survivors wait rather than guess. The claim is now for a majority that has lost no state.
- **Beyond the bound, the code lost data where it could refuse.** With A and B wiped and C behind, all three answered and
  joined on C's log if the witnesses were not up yet. A node that starts empty now needs a leader or the witnesses. This
  came from reading the code, and is not modelled.
- **Formation can need a restart.** If the founder is wiped during formation and picks a second ID while another member
  acts on reports from before the wipe, that member enters Raft with the first ID and stays there. No second cluster
  forms and no data exists yet, so this was left at first.
  It was fixed later ([bugs/wiped-founder-stops-formation.md](bugs/wiped-founder-stops-formation.md)).
