/*
 * What coordinators may do between a rollback and the release of the retained replicas (R20). The search begins after
 * the rollback; spec/rollback shows that an intact mark reveals it. A volume that is declared lost counts as
 * destroyed, and is left out. Defining a WITHOUT_* macro removes one rule.
 */

#include "../common.pml"

#ifndef RESTORED                      /* 1: the rollback returns to a restored cluster to which no volume had moved. */
#define RESTORED 0
#endif
#define VOLUMES 4
#define ALL_VOLUMES (BIT(VOLUMES) - 1)

/* Goals. */
mtype = { served_without_late_volumes, served_after_dismissal, rule_ran_undetected, unmarked_volume_retained }

/* Masks of volumes. A survivor holds later writes, and has a mark that the metadata lacks unless it has lost that. */
byte survivors, uncontained, unmarked, running, retaining;
/* The volumes with such a mark that run from the coordinators' start on. */
byte early;
bool is_detectable;
/* The volumes that have reported such a mark since the restore, until the next dismissal. */
byte reported;

/* The logged state. */
byte ahead, dismissed, awaiting_move;
bool are_rules_suspended, was_dismissed;

/* The coordinators' memory. */
byte checked, has_voters;
bool has_checked_running;

#define KNOWN (checked | ahead | dismissed)
#define HAS_CHECKED_ALL (KNOWN == ALL_VOLUMES)

#ifdef WITHOUT_START_CHECK
#define IS_SERVING (COUNT_BITS(ahead) < 2)
#else
#define IS_SERVING (has_checked_running && COUNT_BITS(ahead) < 2)
#endif

#ifdef WITHOUT_EVERY_MARK_FOR_RULES
#define MAY_RUN_RULES (IS_SERVING && !are_rules_suspended)
#else
#define MAY_RUN_RULES (IS_SERVING && !are_rules_suspended && HAS_CHECKED_ALL)
#endif

#ifdef WITHOUT_EVERY_MARK_FOR_UNMARKED
#define MAY_GET_VOTERS(v) true
#else
#define MAY_GET_VOTERS(v) (!HAS_BIT(unmarked, v) || HAS_CHECKED_ALL && ahead == 0)
#endif

#ifdef WITHOUT_AWAITED_MOVE
#define CAN_BECOME_AHEAD(v) !HAS_BIT(dismissed, v)
#else
#define CAN_BECOME_AHEAD(v) HAS_BIT(~dismissed | awaiting_move, v)
#endif

inline answer_heartbeat(v) {
  reported = reported | uncontained & awaiting_move & BIT(v);
  if
  :: !HAS_BIT(uncontained, v) ->
    checked = checked | BIT(v);
    WHEN(MAY_GET_VOTERS(v), has_voters = has_voters | BIT(v))
  :: HAS_BIT(uncontained, v) && CAN_BECOME_AHEAD(v) ->
    ahead = ahead | BIT(v); are_rules_suspended = true;
    dismissed = dismissed & ~BIT(v); awaiting_move = awaiting_move & ~BIT(v)
  :: else
  fi
}

inline rejoin(v) {
  GOAL(unmarked_volume_retained, HAS_BIT(survivors & unmarked, v));
  retaining = retaining | BIT(v); awaiting_move = awaiting_move & ~BIT(v);
  uncontained = uncontained & ~BIT(v); unmarked = unmarked & ~BIT(v); dismissed = dismissed & ~BIT(v)
}

inline dismiss_volumes() {
#ifdef WITHOUT_DISMISSAL_OF_ALL
  dismissed = dismissed | ahead;
#else
  dismissed = ALL_VOLUMES;
#endif
  ahead = 0; was_dismissed = true; awaiting_move = 0; reported = 0
}

#define STEP(guard, step) :: d_step { guard -> step }
#define VOLUME_STEPS(v) \
  STEP(true, running = running | BIT(v)) \
  STEP(HAS_BIT(running, v), answer_heartbeat(v)) \
  STEP(HAS_BIT(running & dismissed, v), rejoin(v)) \
  STEP(IS_SERVING && HAS_BIT(has_voters & ~(uncontained | ahead | dismissed | retaining), v), \
    REQUIRE(later_write_survives, !is_detectable || !HAS_BIT(survivors, v)))

active proctype cluster() {
  atomic {
    select (survivors : 0 .. ALL_VOLUMES); select (unmarked : 0 .. ALL_VOLUMES); select (running : 0 .. ALL_VOLUMES);
    uncontained = survivors & ~unmarked; early = uncontained & running; is_detectable = uncontained != 0;
    WHEN(RESTORED, dismiss_volumes(); awaiting_move = ALL_VOLUMES; are_rules_suspended = true)
  }
  do
  VOLUME_STEPS(0) VOLUME_STEPS(1) VOLUME_STEPS(2) VOLUME_STEPS(3)
  STEP(COUNT_BITS(ALL_VOLUMES & ~KNOWN | ahead) < 2, has_checked_running = true)
  /* The timeout, by which every running volume has sent a heartbeat. */
  STEP((running & ~KNOWN) == 0, has_checked_running = true)
  STEP(IS_SERVING, REQUIRE(no_old_answer, was_dismissed || COUNT_BITS(early) < 2);
    REQUIRE(no_answer_after_two_marks, COUNT_BITS(reported) < 2);
    GOAL(served_without_late_volumes, !was_dismissed && is_detectable); GOAL(served_after_dismissal, was_dismissed))
  STEP(MAY_RUN_RULES, REQUIRE(no_old_rule, !is_detectable); GOAL(rule_ran_undetected, true))
  STEP(ahead != 0, dismiss_volumes())
  od
}
