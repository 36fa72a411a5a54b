/*
 * Followers that are reverted with their memory within one term, so that they lose entries which they have acknowledged
 * and do not catch up first (R16). A round without the leader (R8) and an election (R17) must still find every committed
 * entry. Defining a WITHOUT_* or WITH_* macro breaks one rule.
 *
 * Node 0 is the leader. The witnesses are one register, because ../restart covers their quorums.
 */

#include "../common.pml"

#ifndef NODES
#define NODES 3
#endif
#ifndef REVERTS
#define REVERTS 1
#endif
#ifndef GETS
#define GETS 1
#endif
#ifndef ELECTIONS
#define ELECTIONS 1
#endif
#ifndef LOG_SIZE
#define LOG_SIZE 2
#endif
#define ALL_NODES (BIT(NODES) - 1)
#define IS_MAJORITY(nodes) (2 * COUNT_BITS(nodes) > NODES)
#define STEP(guard, step) :: d_step { guard -> step }

mtype = { get_after_revert, election_after_revert, election_without_witnesses }

byte lengths[NODES];
byte holders[LOG_SIZE + 1];           /* The nodes whose acknowledgment of each index the leader has counted. */
byte commit_index, witnessed_index, revert_count;
byte later_term_nodes;                /* These accept nothing more from the leader. */
bool has_witnesses_later_term;

#define NEXT_HOLDERS (commit_index < LOG_SIZE -> holders[commit_index + 1] : 0)
#define IS_LEADING (!HAS_BIT(later_term_nodes, 0))
active proctype leader() {
end:
  do
  STEP(IS_LEADING && lengths[0] < LOG_SIZE, lengths[0]++; holders[lengths[0]] = 1)
  STEP(IS_LEADING && NEXT_HOLDERS == ALL_NODES, commit_index++)
  STEP(IS_LEADING && IS_MAJORITY(NEXT_HOLDERS) && !has_witnesses_later_term, witnessed_index = commit_index + 1)
  STEP(IS_LEADING && witnessed_index > commit_index, commit_index++)
  od
}

/* The client's round. */
bool has_begun, has_read_witnesses, has_returned;
byte required_index, replied_nodes, read_index;

/* The candidate, which is node 1. */
bool is_campaigning, is_term_recorded, is_elected;
byte candidate_length, reported_nodes, voters_index, granting_nodes;

#define NODE (_pid - 1)
active [NODES] proctype node() {
end:
  do
  STEP(NODE > 0 && !HAS_BIT(later_term_nodes, NODE) && lengths[NODE] < lengths[0],
    lengths[NODE]++; holders[lengths[NODE]] = holders[lengths[NODE]] | BIT(NODE))
  STEP(NODE > 0 && !HAS_BIT(later_term_nodes, NODE) && lengths[NODE] > 0 && revert_count < REVERTS,
    lengths[NODE] = 0; revert_count++)
  STEP(has_begun && !HAS_BIT(replied_nodes, NODE),
    replied_nodes = replied_nodes | BIT(NODE); read_index = MAX(read_index, lengths[NODE]))
  STEP(is_campaigning && !is_term_recorded && !HAS_BIT(reported_nodes, NODE),
    later_term_nodes = later_term_nodes | BIT(NODE); reported_nodes = reported_nodes | BIT(NODE);
    voters_index = MAX(voters_index, (NODE == 0 -> commit_index : 0)))
  STEP(is_term_recorded && !HAS_BIT(granting_nodes, NODE) && lengths[NODE] <= candidate_length,
    later_term_nodes = later_term_nodes | BIT(NODE); granting_nodes = granting_nodes | BIT(NODE))
  od
}

#ifdef WITHOUT_CANDIDATE_CHECK_OF_WITNESSES
#define HAS_WITNESSED_ENTRIES true
#else
#define HAS_WITNESSED_ENTRIES (candidate_length >= witnessed_index)
#endif
#ifdef WITHOUT_CANDIDATE_CHECK_OF_VOTERS
#define HAS_VOTERS_ENTRIES true
#else
#define HAS_VOTERS_ENTRIES (candidate_length >= voters_index)
#endif
active proctype candidate() {
end:
  do
  STEP(ELECTIONS > 0 && !is_campaigning, is_campaigning = true; candidate_length = lengths[1]; later_term_nodes = BIT(1))
  STEP(is_campaigning && !has_witnesses_later_term,
    has_witnesses_later_term = true; is_term_recorded = is_term_recorded || HAS_WITNESSED_ENTRIES)
  STEP(!is_term_recorded && reported_nodes == ALL_NODES && HAS_VOTERS_ENTRIES, is_term_recorded = true)
  STEP(!is_elected && IS_MAJORITY(granting_nodes), is_elected = true;
    GOAL(election_after_revert, revert_count > 0 && commit_index > 0);
    GOAL(election_without_witnesses, !has_witnesses_later_term && commit_index > 0))
  STEP(is_elected, REQUIRE(no_lost_commit, candidate_length >= commit_index))
  od
}

#ifdef WITH_EARLIER_WITNESS_READ
#define MAY_READ_WITNESSES true
#else
#define MAY_READ_WITNESSES has_begun
#endif
#ifdef WITHOUT_WITNESS_READ
#define HAS_WITNESSES true
#else
#define HAS_WITNESSES has_read_witnesses
#endif
active proctype client() {
end:
  do
  STEP(GETS > 0 && !has_begun, has_begun = true; required_index = commit_index)
  STEP(GETS > 0 && MAY_READ_WITNESSES && !has_read_witnesses, has_read_witnesses = true; read_index = MAX(read_index, witnessed_index))
  STEP(!has_returned && IS_MAJORITY(replied_nodes) && HAS_WITNESSES, has_returned = true;
    REQUIRE(no_stale_read, read_index >= required_index);
    GOAL(get_after_revert, revert_count > 0 && required_index > 0 && !HAS_BIT(replied_nodes, 0)))
  od
}
