/*
 * The limit on a volume's marks (R20), which reveals that the coordinators were reverted with the leader's memory. Term
 * IDs are left out, because the lost history has the same one. The volume is silent from the revert until a limit is
 * logged, and the leader lasts that long. Defining a WITHOUT_* macro removes one rule.
 */

#include "../common.pml"

#ifndef LOG_SIZE
#define LOG_SIZE 8
#endif

/* Goals. */
mtype = { reused_index_detected, detected_after_election, mark_given_after_limit }

typedef Coordinators {
  byte last_index, limit;             /* The log. */
  byte first_index, issued_index;     /* The leader's memory, as are the remaining fields. */
  bool is_limited, is_pending;
  byte pending_limit
}

Coordinators present, snapshot;
byte mark;
bool is_mark_lost, was_reverted, was_limited;

#define COPY(to, from) \
  to.last_index = from.last_index; to.limit = from.limit; to.first_index = from.first_index; \
  to.issued_index = from.issued_index; to.is_limited = from.is_limited; to.is_pending = from.is_pending; \
  to.pending_limit = from.pending_limit

#ifdef WITHOUT_LIMIT
#define LOG_CONTAINS_MARK (mark <= present.last_index)
#else
#define LOG_CONTAINS_MARK (mark <= present.last_index && (present.limit == 0 || mark <= present.limit))
#endif

#ifdef WITHOUT_ISSUED_INDEX
#define LEADER_ACCEPTS_MARK LOG_CONTAINS_MARK
#else
#define LEADER_ACCEPTS_MARK (LOG_CONTAINS_MARK && (mark < present.first_index || mark <= present.issued_index))
#endif

inline issue_mark() {
#ifdef WITHOUT_FROZEN_INDEX
  present.issued_index = present.last_index
#else
  WHEN(!present.is_limited, present.issued_index = present.last_index)
#endif
}

inline propose_limit(index) {
  present.is_limited = true; present.is_pending = true; present.pending_limit = index
}

inline apply_limit() {
  present.last_index++; present.limit = present.pending_limit;
  present.is_pending = false; present.is_limited = present.limit != 0; was_limited = true
}

inline elect_leader() {
  present.last_index++; present.first_index = present.last_index; present.is_pending = false;
#ifdef WITHOUT_INHERITED_LIMIT
  present.is_limited = was_reverted;
#else
  present.is_limited = present.limit != 0;
#endif
  present.issued_index = (present.is_limited -> present.limit : present.first_index)
}

#define STEP(guard, step) :: d_step { guard -> step }
#define HAS_ROOM (present.last_index < LOG_SIZE)

active proctype cluster() {
  d_step { elect_leader() }
  do
  STEP(HAS_ROOM, present.last_index++)
  STEP(HAS_ROOM && (!was_reverted || present.limit != 0), elect_leader())
  STEP(!was_reverted, issue_mark())
  STEP(!was_reverted && present.issued_index >= present.first_index,
    GOAL(mark_given_after_limit, was_limited && present.limit == 0); mark = present.issued_index)
  STEP(!present.is_limited, propose_limit(present.issued_index))
  STEP(present.is_limited && !present.is_pending && LEADER_ACCEPTS_MARK, propose_limit(0))
  STEP(HAS_ROOM && present.is_pending, apply_limit())
  STEP(snapshot.last_index == 0, COPY(snapshot, present))
  STEP(!was_reverted && snapshot.first_index == present.first_index,
    COPY(present, snapshot); was_reverted = true; is_mark_lost = mark > present.last_index)
  STEP(!LEADER_ACCEPTS_MARK, REQUIRE(ahead_only_after_rollback, was_reverted);
    GOAL(reused_index_detected, is_mark_lost && mark <= present.last_index);
    GOAL(detected_after_election, is_mark_lost && mark < present.first_index))
  /* The other voters know only the log. */
  STEP(LEADER_ACCEPTS_MARK || present.limit != 0 && LOG_CONTAINS_MARK, REQUIRE(lost_mark_is_not_contained, !is_mark_lost))
  od
}
