/*
 * The mark with which a volume detects that all coordinators were rolled back (R20). The coordinators are one committed
 * log, which a rollback cuts to any prefix. Defining a WITHOUT_* macro removes one rule.
 */

#include "../common.pml"

#ifndef LOG_SIZE
#define LOG_SIZE 6
#endif

/* Goals. */
mtype = { rollback_detected, reused_index_detected, garbage_erased, rejoined, mark_survived_election, put_acknowledged }

/* For each index, the ID of its term, or 0 before the leader has logged one. */
byte term_ids[LOG_SIZE + 1];
byte last_index, open_term_id, issued_term_id;
bool has_rolled_back;

/* The indexes of three commands, or 0. */
byte commit_index, ahead_index, dismissal_index;

/* The volume. Its replica is protected once the durable mark has covered the commit. */
typedef Mark { byte term_id, index }
Mark mark, durable_mark;
Mark sent_mark, offered_mark;         /* One heartbeat whose reply is in transit. */
bool has_replica, is_covered, is_protected, is_retained, is_acknowledged;

#define IS_EQUAL(first, second) (first.term_id == second.term_id && first.index == second.index)
#define COPY_MARK(to, from) to.term_id = from.term_id; to.index = from.index
#define CLEAR_MARK(to) to.term_id = 0; to.index = 0

#ifdef WITHOUT_TERM_ID
#define CONTAINS(m) (m.index <= last_index)
#else
#define CONTAINS(m) (m.index == 0 || m.index <= last_index && term_ids[m.index] == m.term_id)
#endif

inline append_entry() {
  last_index++;
  term_ids[last_index] = open_term_id
}

/* A term's first entry ends the previous ID's range. */
inline elect_leader() {
#ifndef WITHOUT_END_AT_ELECTION
  open_term_id = 0;
#endif
  append_entry();
  open_term_id = 0
}

inline roll_back() {
  has_rolled_back = true;
  term_ids[last_index] = 0;
  WHEN(commit_index == last_index, commit_index = 0);
  last_index--;
  open_term_id = term_ids[last_index]
}

inline answer_heartbeat() {
  COPY_MARK(sent_mark, mark);
  CLEAR_MARK(offered_mark);
  if
#ifdef WITHOUT_CHECK_BEFORE_NEW_MARK
  :: open_term_id != 0
#else
  :: open_term_id != 0 && CONTAINS(mark)
#endif
     -> offered_mark.term_id = open_term_id; offered_mark.index = last_index
  :: else
  fi
}

#ifdef WITHOUT_UNCHANGED_MARK
#define IS_MARK_UNCHANGED true
#else
#define IS_MARK_UNCHANGED IS_EQUAL(sent_mark, mark)
#endif

inline receive_reply() {
  if
  :: IS_MARK_UNCHANGED ->
    GOAL(mark_survived_election, mark.index != 0 && mark.term_id != offered_mark.term_id);
    COPY_MARK(mark, offered_mark);
    is_covered = is_covered || commit_index != 0 && commit_index <= mark.index && CONTAINS(mark)
  :: else
  fi;
  CLEAR_MARK(sent_mark); CLEAR_MARK(offered_mark)
}

/* A heartbeat whose reply overtakes the one in transit, or a mark that the leader sends. */
inline exchange_heartbeat() {
  mark.term_id = open_term_id; mark.index = last_index;
  is_covered = is_covered || commit_index != 0
}

/* The leader sends a mark without having checked the present one, so the volume takes only one of the same term. */
#ifdef WITHOUT_EQUAL_TERM_ID
#define TAKES_SENT_MARK (open_term_id != 0 && last_index > mark.index)
#else
#define TAKES_SENT_MARK (open_term_id != 0 && last_index > mark.index && mark.term_id == open_term_id)
#endif

/* The timeout of this wait is left out. */
#ifdef WITHOUT_MARK_SYNC
#define MAY_ACKNOWLEDGE (commit_index != 0)
#else
#define MAY_ACKNOWLEDGE (commit_index != 0 && is_protected)
#endif

inline check_mark() {
  append_entry();
  if
  :: !CONTAINS(mark) ->
    REQUIRE(ahead_only_after_rollback, has_rolled_back);
    GOAL(rollback_detected, true);
    GOAL(reused_index_detected, mark.index < last_index);
    ahead_index = last_index
  :: else
  fi
}

/* A holder of the volumes' secret reports a mark that no leader has signed. */
inline check_invented_mark() {
#ifdef WITHOUT_MARK_SIGNATURE
  mark.term_id = issued_term_id + 1; mark.index = last_index;
  check_mark()
#else
  skip
#endif
}

inline rejoin() {
#ifndef WITHOUT_RETENTION
  is_retained = has_replica;
#endif
  CLEAR_MARK(mark); CLEAR_MARK(durable_mark); CLEAR_MARK(offered_mark);
  ahead_index = 0; dismissal_index = 0;
  GOAL(rejoined, is_protected)
}

inline restart_volume() {
#ifdef WITHOUT_DURABLE_MARK
  CLEAR_MARK(durable_mark);
#endif
  COPY_MARK(mark, durable_mark);
  is_covered = is_protected;
  CLEAR_MARK(sent_mark); CLEAR_MARK(offered_mark)
}

#ifdef WITHOUT_MARK_IN_CONFIRMATION
#define MAY_CONFIRM (ahead_index == 0)
#else
#define MAY_CONFIRM (ahead_index == 0 && CONTAINS(mark))
#endif

#define STEP(guard, step) :: d_step { guard -> step }
#define HAS_ROOM (last_index < LOG_SIZE)

active proctype cluster() {
  bool is_rolling_back;
  do
  STEP(HAS_ROOM, elect_leader(); is_rolling_back = false)
  STEP((!has_rolled_back || is_rolling_back) && last_index > 0, roll_back(); is_rolling_back = true)
  /* Coordinators that start from old disks hold an election before anything else. */
#define IS_LED (last_index > 0 && !is_rolling_back)
  STEP(IS_LED && HAS_ROOM && open_term_id == 0, issued_term_id++; open_term_id = issued_term_id; append_entry())
  STEP(IS_LED && HAS_ROOM, append_entry())
  STEP(IS_LED && HAS_ROOM && !has_replica && !has_rolled_back,
    has_replica = true; append_entry(); commit_index = last_index)
  STEP(IS_LED && offered_mark.index == 0, answer_heartbeat())
  STEP(offered_mark.index != 0, receive_reply())
  STEP(IS_LED && open_term_id != 0 && CONTAINS(mark), exchange_heartbeat())
  STEP(IS_LED && TAKES_SENT_MARK, exchange_heartbeat())
  STEP(IS_LED && MAY_ACKNOWLEDGE, GOAL(put_acknowledged, true); is_acknowledged = true)
  STEP(true, COPY_MARK(durable_mark, mark); is_protected = is_covered)
  STEP(true, restart_volume())
  STEP(IS_LED && HAS_ROOM && ahead_index == 0 && mark.index != 0, check_mark())
  STEP(IS_LED && HAS_ROOM && ahead_index == 0, check_invented_mark())
  STEP(IS_LED && HAS_ROOM && ahead_index != 0 && dismissal_index == 0, append_entry(); dismissal_index = last_index)
  STEP(IS_LED && dismissal_index != 0, rejoin())
  STEP(IS_LED && has_replica && !is_retained && commit_index == 0 && MAY_CONFIRM,
    REQUIRE(covered_replica_survives, !is_covered); REQUIRE(acknowledged_replica_survives, !is_acknowledged);
    GOAL(garbage_erased, true); has_replica = false)
  od
}
