/*
 * Member 0 runs on a copy from when it was the sole voter without witnesses, and leads alone (R17). Members 1 and 2
 * hold the committed log, and restart with all 3 reports (R16). Defining a WITHOUT_* macro removes one rule.
 */

#include "../common.pml"

#define MAX_TERM 5
#define LOG_SIZE 4

/* Goals. */
mtype = { started_beside_later_fork, fork_replaced }

typedef Member { byte term, last_term, last_index; bool is_forked }

Member members[3];
byte leader = 1;

hidden byte peer;

#define POSITION(n) (members[n].last_term * (LOG_SIZE + 1) + members[n].last_index)
#ifdef WITHOUT_CLEARED_REPORT
#define REPORTED_POSITION(n) POSITION(n)
#else
#define REPORTED_POSITION(n) (members[n].is_forked -> 0 : POSITION(n))
#endif

inline append_entry(n) {
  members[n].last_term = members[n].term; members[n].last_index++
}

inline copy_log(to, from) {
  members[to].last_term = members[from].last_term; members[to].last_index = members[from].last_index;
  members[to].is_forked = members[from].is_forked; members[to].term = MAX(members[to].term, members[from].term)
}

inline start_member(n) {
  GOAL(started_beside_later_fork, members[0].is_forked && POSITION(0) > POSITION(n));
  for (peer : 0 .. 2) {
    members[n].term = MAX(members[n].term, members[peer].term);
    WHEN(REPORTED_POSITION(peer) > POSITION(n), copy_log(n, peer))
  }
  WHEN(leader == n || members[n].term > members[leader].term, leader = 0);
  REQUIRE(no_lost_commit, !members[n].is_forked)
}

inline elect_leader(n) {
  members[n].term = MAX(members[1].term, members[2].term) + 1; members[3 - n].term = members[n].term;
  leader = n; append_entry(n)
}

#define STEP(guard, step) :: d_step { guard -> step }
#define HAS_ROOM(n) (members[n].last_index < LOG_SIZE)
#define VOTER_STEPS(n) \
  STEP(true, start_member(n)) \
  STEP(HAS_ROOM(n) && members[n].term < MAX_TERM && POSITION(n) >= POSITION(3 - n), elect_leader(n)) \
  STEP(leader == n && HAS_ROOM(n), append_entry(n)) \
  STEP(leader == 3 - n, copy_log(n, leader))

active proctype cluster() {
  d_step { members[0].is_forked = true; elect_leader(1); append_entry(1); copy_log(2, 1) }
  do
  STEP(members[0].is_forked && HAS_ROOM(0) && members[0].term < MAX_TERM, members[0].term++; append_entry(0))
  VOTER_STEPS(1) VOTER_STEPS(2)
  STEP(members[0].is_forked && leader != 0 && members[leader].term >= members[0].term &&
    members[leader].last_index >= members[0].last_index, GOAL(fork_replaced, members[0].term > 2); copy_log(0, leader))
  od
}
