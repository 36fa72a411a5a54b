/*
 * A commit and an election with 4 witnesses (R17), where ../revertedvoter has one register. The leader and a follower
 * hold an entry. That follower is then reverted with its memory and votes for the third voter, so only the witnesses
 * can show the entry. The leader and the candidate each reach any 2 or more witnesses, and one of them reaches 3.
 *
 * WITH_TWO_PARTITIONS lets both reach only 2. The quorums that are safe then, COMMIT_QUORUM=3 and ELECTION_QUORUM=3,
 * each stop the cluster after the loss of one coordinator and 2 witnesses.
 */

#include "../common.pml"

#define WITNESSES 4
#define READ_QUORUM 3
#define MIN_REACHABLE_COUNT 2
#ifndef COMMIT_QUORUM
#define COMMIT_QUORUM 2
#endif
#ifndef ELECTION_QUORUM
#define ELECTION_QUORUM 2
#endif

/* Goals. */
mtype = { commit_on_two, election_on_two, candidate_abstains }

/* Masks of witnesses. */
byte leader_reachable, candidate_reachable, leader_replies, candidate_replies, has_position, has_later_term;
bool is_committed, is_commit_rejected, is_elected, is_abstaining;

/* A caller accepts fewer replies than READ_QUORUM only if no further witness replies. */
#ifdef WITHOUT_WAIT_FOR_READ_QUORUM
#define IS_ENOUGH(replies, reachable, quorum) (COUNT_BITS(replies) >= quorum)
#else
#define IS_ENOUGH(replies, reachable, quorum) \
  (COUNT_BITS(replies) >= READ_QUORUM || COUNT_BITS(replies) >= quorum && replies == reachable)
#endif
#ifdef WITH_TWO_PARTITIONS
#define IS_WITHIN_BOUND true
#else
#define IS_WITHIN_BOUND (MAX(COUNT_BITS(leader_reachable), COUNT_BITS(candidate_reachable)) >= READ_QUORUM)
#endif

proctype witness(byte mask) {
end:
  do
  :: d_step {
      (leader_reachable & ~leader_replies & mask) && !is_committed ->
      leader_replies = leader_replies | mask;
      is_commit_rejected = is_commit_rejected || (has_later_term & mask);
      has_position = has_position | mask & ~has_later_term
    }
  :: d_step {
      (candidate_reachable & ~candidate_replies & mask) && !is_elected ->
      candidate_replies = candidate_replies | mask;
      has_later_term = has_later_term | mask;
      is_abstaining = is_abstaining || (has_position & mask)
    }
  od
}

init {
  byte index;
  select (leader_reachable : 0 .. 15);
  select (candidate_reachable : 0 .. 15);
end_outside_bound:
  MIN(COUNT_BITS(leader_reachable), COUNT_BITS(candidate_reachable)) >= MIN_REACHABLE_COUNT && IS_WITHIN_BOUND;
  atomic {
    for (index : 0 .. WITNESSES - 1) { run witness(BIT(index)) }
  }
  do
  :: d_step {
      !is_committed && !is_commit_rejected && IS_ENOUGH(leader_replies, leader_reachable, COMMIT_QUORUM) ->
      is_committed = true
    }
  :: d_step {
      !is_elected && !is_abstaining && IS_ENOUGH(candidate_replies, candidate_reachable, ELECTION_QUORUM) ->
      is_elected = true
    }
  :: timeout -> break
  od;
  REQUIRE(no_lost_commit, !is_committed || !is_elected);
  REQUIRE(commit_resumes, is_committed || is_commit_rejected);
  REQUIRE(election_resumes, is_elected || is_abstaining);
  GOAL(commit_on_two, is_committed && COUNT_BITS(leader_replies) == 2);
  GOAL(election_on_two, is_elected && COUNT_BITS(candidate_replies) == 2);
  GOAL(candidate_abstains, is_committed && is_abstaining)
}
