/*
 * A voter returns on a copy from when it was the sole voter and had no witnesses (R16). It can elect itself, so its log
 * forks. Of the two later voters, the first has its log, and the second may have an empty disk. A log is reduced to its
 * history and one number for its position. Defining a WITHOUT_* macro removes one rule.
 */

#include "../common.pml"

#define OLD_POSITION 1
#define COMMITTED_POSITION 3
#define MAX_POSITION 5

/* Goals. */
mtype = { fork_overtook, empty_voter_copied, registration_refused, fork_replaced }
mtype = { EMPTY, OLD_COPY, FORKED, COMMITTED }

#define SOLE 0
#define NODES 3

mtype history[NODES];
byte position[NODES];
bool has_joined[NODES];
/* A volume has shown the later voters to the sole voter, which has left Raft. */
bool knows_later_voters;
bool has_volume;

#define IS_UNWITNESSED(node) (history[node] == OLD_COPY || history[node] == FORKED)
#define HAS_LEADER (has_joined[1] && has_joined[2])

#ifdef WITHOUT_CLEARED_REPORT
#define IS_CLEARED(node, source) false
#else
#define IS_CLEARED(node, source) (history[node] == COMMITTED && IS_UNWITNESSED(source))
#endif

#ifdef WITHOUT_MEMBER_CHECK
#define IS_REMOVED(node, source) false
#else
#define IS_REMOVED(node, source) (history[node] == EMPTY && IS_UNWITNESSED(source))
#endif

#define IS_SOURCE(node, source) \
  (position[source] > position[node] && !IS_CLEARED(node, source) && !IS_REMOVED(node, source))

#ifdef WITHOUT_REBUILD
#define CAN_REPLACE (HAS_LEADER && IS_UNWITNESSED(SOLE) && position[SOLE] < position[1])
#else
#define CAN_REPLACE (HAS_LEADER && IS_UNWITNESSED(SOLE) && (history[SOLE] == FORKED || position[SOLE] < position[1]))
#endif

inline copy_log(node, source) {
  REQUIRE(no_voter_copies_the_fork, history[source] != FORKED);
  GOAL(empty_voter_copied, history[node] == EMPTY && history[SOLE] == FORKED);
  history[node] = history[source]; position[node] = position[source]
}

inline register_volume() {
#ifndef WITHOUT_VOLUME_RECORD
  knows_later_voters = true; GOAL(registration_refused, true);
#endif
  has_volume = !knows_later_voters; REQUIRE(fork_registers_no_volume, !has_volume)
}

/* The node serves once it has checked a registered volume, and register_volume accepts none. */
#ifdef WITHOUT_FIRST_VOLUME
#define MAY_SERVE true
#else
#define MAY_SERVE has_volume
#endif

#define STEP(guard, step) :: d_step { guard -> step }
#define COPY_STEP(node, source) STEP(!has_joined[node] && IS_SOURCE(node, source), copy_log(node, source))
#define JOIN_STEP(node) \
  STEP(!has_joined[node] && history[node] == COMMITTED && !IS_SOURCE(node, SOLE), has_joined[node] = true)
#define LEADS_ALONE (IS_UNWITNESSED(SOLE) && !knows_later_voters)

active proctype cluster() {
  d_step {
    history[SOLE] = OLD_COPY; position[SOLE] = OLD_POSITION;
    history[1] = COMMITTED; position[1] = COMMITTED_POSITION; history[2] = EMPTY
  }
  if :: skip :: d_step { history[2] = COMMITTED; position[2] = COMMITTED_POSITION } fi;
end:
  do
  STEP(LEADS_ALONE && position[SOLE] < MAX_POSITION,
    history[SOLE] = FORKED; position[SOLE]++; GOAL(fork_overtook, position[SOLE] > COMMITTED_POSITION))
  STEP(LEADS_ALONE && history[SOLE] == FORKED, register_volume())
  STEP(LEADS_ALONE && MAY_SERVE, REQUIRE(fork_answers_no_request, history[SOLE] != FORKED))
  COPY_STEP(1, SOLE) COPY_STEP(2, SOLE) COPY_STEP(2, 1)
  JOIN_STEP(1) JOIN_STEP(2)
  STEP(CAN_REPLACE, GOAL(fork_replaced, position[SOLE] > position[1]); copy_log(SOLE, 1))
  /* The later voters are idle, so their position does not rise. */
  STEP(HAS_LEADER && !CAN_REPLACE, REQUIRE(sole_voter_rejoins, history[SOLE] == COMMITTED))
  od
}
