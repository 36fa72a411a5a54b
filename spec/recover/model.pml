/*
 * A recovery from the log of a leader that may have been deposed (R17). A successor keeps a prefix of that log, and
 * records its end on the volumes. The probe of replicas is left out, because a delete has none. Defining a WITH*
 * macro restores an earlier rule.
 */

#include "../common.pml"

#define LOG_SIZE 3

/* Goals. */
mtype = { discarded_entry_omitted, unstored_commit_kept, discarded_entry_applied_without_record,
          last_term_applied_without_force }

/* The survivor's log, and the part of it that a majority holds. */
byte last_index, replicated_index, acknowledged_index, stored_commit_index;
/* The successor keeps the entries up to term_end. */
bool has_successor, is_end_recorded;
byte term_end;
/*
 * The witnesses know of a successor until a restore resets their registers, unless every voter has stored its term. The
 * survivor is then an old copy.
 */
bool is_successor_witnessed, are_registers_reset;
/* The volumes' highest mark. A write can be acknowledged without one. */
byte marked_index;

#ifdef WITH_FORCE_ONLY_FOR_KNOWN_SUCCESSOR
#define NEEDS_FORCE (!is_end_recorded && is_successor_witnessed && !are_registers_reset)
#elif defined(WITHOUT_MARK_FOR_WRITES)
#define NEEDS_FORCE (!is_end_recorded && (is_successor_witnessed || are_registers_reset))
#else
#define NEEDS_FORCE (!is_end_recorded && last_index > MAX(marked_index, stored_commit_index))
#endif

hidden byte replayed_index;

inline recover_from_survivor() {
  if
#ifndef WITHOUT_TERM_END
  :: is_end_recorded -> replayed_index = term_end
#endif
#ifdef WITH_STOP_AT_STORED_COMMIT
  :: has_successor && !is_end_recorded -> replayed_index = stored_commit_index
#endif
#ifdef WITH_STOP_AT_MARK
  :: !is_end_recorded -> replayed_index = MAX(marked_index, stored_commit_index)
#endif
  :: else -> replayed_index = last_index
  fi;
  REQUIRE(acknowledged_write_survives, replayed_index >= acknowledged_index);
  REQUIRE(no_discarded_write, !is_end_recorded || replayed_index <= term_end);
  REQUIRE(no_unforced_discarded_write, NEEDS_FORCE || !has_successor || is_end_recorded || replayed_index <= term_end);
  GOAL(last_term_applied_without_force, !NEEDS_FORCE && !has_successor && replayed_index > stored_commit_index);
  GOAL(discarded_entry_omitted, replayed_index < last_index);
  GOAL(unstored_commit_kept, has_successor && acknowledged_index > stored_commit_index);
  GOAL(discarded_entry_applied_without_record, has_successor && replayed_index > term_end)
}

#define STEP(guard, step) :: d_step { guard -> step }

active proctype cluster() {
  do
  STEP(last_index < LOG_SIZE, last_index++)
  STEP(!has_successor && replicated_index < last_index, replicated_index++)
  STEP(acknowledged_index < replicated_index, acknowledged_index++)
  STEP(stored_commit_index < acknowledged_index, stored_commit_index++)
  STEP(!has_successor, has_successor = true; term_end = replicated_index)
  STEP(marked_index < replicated_index, marked_index++)
  STEP(has_successor, is_successor_witnessed = true)
  STEP(has_successor, is_end_recorded = true)
  STEP(true, are_registers_reset = true)
  STEP(true, recover_from_survivor())
  od
}
