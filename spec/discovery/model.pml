/*
 * The volumes' records of each other (R17), while any volumes are down at each change. A restore that reports a fence
 * has reached every volume, and so every possible witness. Defining a WITHOUT_* macro removes one rule.
 */

#include "../common.pml"

#define ALL_VOLUMES (BIT(VOLUMES) - 1)
#define BACKUP_VOLUMES 7

/* Goals. */
mtype = { added_volumes_fenced, fence_refused }

byte volume_count = 3;
#define LOGGED_VOLUMES (BIT(volume_count) - 1)
/* For each volume, the set of volumes in its record. */
byte recorded[VOLUMES];
byte running;

hidden byte k, round, known;

inline record_volumes(set) {
  for (k : 0 .. VOLUMES - 1) { WHEN(HAS_BIT(LOGGED_VOLUMES & running, k), recorded[k] = recorded[k] | (set)) }
  skip
}

#ifdef WITHOUT_RECORD_BEFORE_JOIN
#define MAY_JOIN true
#else
#define MAY_JOIN ((LOGGED_VOLUMES & running) != 0)
#endif

#ifdef WITHOUT_EVERY_VOLUME
#define IS_COMPLETE (2 * COUNT_BITS(known & running) > COUNT_BITS(known))
#else
#define IS_COMPLETE ((known & ~running) == 0)
#endif

inline restore_backup() {
  known = BACKUP_VOLUMES;
  for (round : 1 .. VOLUMES) {
    for (k : 0 .. VOLUMES - 1) { WHEN(HAS_BIT(known & running, k), known = known | recorded[k]) }
  }
  if
  :: IS_COMPLETE ->
    REQUIRE(every_volume_is_fenced, (LOGGED_VOLUMES & ~known) == 0);
    GOAL(added_volumes_fenced, volume_count == VOLUMES)
  :: else -> GOAL(fence_refused, true)
  fi
}

active proctype cluster() {
  do
  :: select (running : 0 .. ALL_VOLUMES)
  :: d_step { volume_count < VOLUMES && MAY_JOIN -> record_volumes(BIT(volume_count)); volume_count++ }
  :: d_step { record_volumes(LOGGED_VOLUMES) }
  :: break
  od;
  skip;
  d_step { restore_backup() }
}
