/*
 * The start of all coordinators after a restore has fenced some witnesses (R17). Every witness answers. At most 2 of
 * them are missed by a successful restore, or return to a disk from before it.
 */

#include "../common.pml"

#define MAX_FAULTS 2

/* Goals. */
mtype = { start_with_half, start_refused }

byte fenced_count, fault_count;
bool has_succeeded;

#define INTACT_COUNT (WITNESSES - fenced_count)
#ifdef WITH_ANY_HALF
#define IS_HALF_ENOUGH true
#else
#define IS_HALF_ENOUGH (INTACT_COUNT > MAX_FAULTS)
#endif
#ifdef WITHOUT_HALF
#define MAY_START (2 * INTACT_COUNT > WITNESSES)
#else
#define MAY_START (2 * INTACT_COUNT > WITNESSES || 2 * INTACT_COUNT == WITNESSES && IS_HALF_ENOUGH)
#endif

active proctype cluster() {
  select (fenced_count : 0 .. WITNESSES);
  has_succeeded = 2 * fenced_count > WITNESSES;
  fault_count = (has_succeeded -> INTACT_COUNT : 0);
  do
  :: fenced_count > 0 && fault_count < MAX_FAULTS -> fenced_count--; fault_count++
  :: break
  od;
  REQUIRE(no_start_after_restore, !has_succeeded || !MAY_START);
  REQUIRE(start_after_failed_restore, has_succeeded || MAY_START || WITNESSES <= 2 * MAX_FAULTS);
  GOAL(start_with_half, MAY_START && 2 * fenced_count == WITNESSES);
  GOAL(start_refused, !MAY_START)
}
