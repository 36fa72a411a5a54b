/*
 * The cell lease (R36), beside one run of 'zalstore cell reconcile --lost'.
 *
 * Coordinators 0 and 1 form cell 0, and coordinators 2 and 3 are the cells 1 and 2. The run leaves out cell 0, and
 * possibly cell 1. Any coordinator can stop, pause and start at any time, and any reply can be lost. A running
 * coordinator answers the run's probes, unless CUTS_OFF_RUNNING_CELL is defined. Defining a WITHOUT_* macro removes one
 * rule.
 */

#include "../common.pml"

#define COORDINATORS 4
#define ALL_CELLS 7
#define CELL_OF(n) (n < 2 -> 0 : n - 1)

#define RUNNING 0
#define PAUSED 1
#define STOPPED 2

/* Goals. */
mtype = { inherited_lease, confirmed_by_one, confirmed_by_all, lost_cell_runs }

/* confirming_mask and has_evidence belong to the attempt in progress. */
typedef Coordinator { unsigned mode : 2; bit has_lease, has_evidence; unsigned confirming_mask : 3 }
Coordinator coordinators[COORDINATORS];

/* Sets of cells. recorded_mask has those whose list omits lost_mask. */
byte lost_mask, fenced_mask, recorded_mask, suspended_mask;
/* The coordinators that have been silent for the required time. */
byte silent_mask;
bit has_owner_changed;

hidden byte i;

#define IS_RUNNING(n) (coordinators[n].mode == RUNNING)
#define IS_LOST(n) HAS_BIT(lost_mask, CELL_OF(n))
#define LOST_COORDINATORS (lost_mask == 1 -> 3 : 7)

#ifdef WITHOUT_CELL_LEASE
#define SERVES(n) IS_RUNNING(n)
#else
#define SERVES(n) (IS_RUNNING(n) && coordinators[n].has_lease)
#endif

inline check_state() {
  for (i : 0 .. COORDINATORS - 1) {
    REQUIRE(lost_cell_serves_nothing, !(has_owner_changed && IS_LOST(i) && SERVES(i)));
    GOAL(lost_cell_runs, has_owner_changed && IS_LOST(i) && IS_RUNNING(i))
  }
}

inline discard_evidence(n) {
  coordinators[n].has_evidence = false; coordinators[n].confirming_mask = 0
}

/* The coordinator has not run for longer than a lease lasts. */
inline expire_lease(n) {
  coordinators[n].has_lease = false;
#ifndef WITHOUT_LEASE_FROM_REQUEST
  discard_evidence(n)
#endif
}

inline record_silence(n) {
#ifndef WITHOUT_LONG_SILENCE
  WHEN(!IS_RUNNING(n), expire_lease(n));
#endif
  silent_mask = silent_mask | BIT(n)
}

#ifdef WITHOUT_FENCED_REFUSAL
#define IS_FENCED(cell) false
#else
#define IS_FENCED(cell) HAS_BIT(fenced_mask, cell)
#endif
#ifdef WITHOUT_SUSPENDED_REFUSAL
#define IS_SUSPENDED(cell) false
#else
#define IS_SUSPENDED(cell) HAS_BIT(suspended_mask, cell)
#endif
#define CONFIRMS(cell, n) (!IS_FENCED(cell) && !IS_SUSPENDED(cell) && !(HAS_BIT(recorded_mask, cell) && IS_LOST(n)))
#ifdef WITHOUT_LEASE_OF_SOLE_SOURCE
#define SUFFICES(other) true
#else
#define SUFFICES(other) coordinators[other].has_lease
#endif

inline read_view(n, other) {
  if
  :: CELL_OF(other) == CELL_OF(n) ->
    WHEN(coordinators[other].has_lease, coordinators[n].has_evidence = true; GOAL(inherited_lease, true))
  :: CELL_OF(other) != CELL_OF(n) && CONFIRMS(CELL_OF(other), n) ->
    coordinators[n].confirming_mask = coordinators[n].confirming_mask | BIT(CELL_OF(other));
    if
    :: SUFFICES(other) -> coordinators[n].has_evidence = true; GOAL(confirmed_by_one, true)
    :: else ->
      WHEN((coordinators[n].confirming_mask | BIT(CELL_OF(n))) == ALL_CELLS,
        coordinators[n].has_evidence = true; GOAL(confirmed_by_all, true))
    fi
  :: else
  fi
}

#define STEP(guard, step) :: d_step { guard -> step; check_state(); skip }

#define READ_STEP(n, other) \
  STEP(n != other && IS_RUNNING(n) && IS_RUNNING(other) && !coordinators[n].has_lease, read_view(n, other))
#define COORDINATOR_STEPS(n) \
  STEP(IS_RUNNING(n), coordinators[n].mode = PAUSED) \
  STEP(coordinators[n].mode != STOPPED, \
    coordinators[n].mode = STOPPED; coordinators[n].has_lease = false; discard_evidence(n)) \
  STEP(coordinators[n].mode == PAUSED, expire_lease(n)) \
  STEP(!IS_RUNNING(n), coordinators[n].mode = RUNNING) \
  STEP(IS_RUNNING(n) && coordinators[n].has_evidence, coordinators[n].has_lease = true; discard_evidence(n)) \
  READ_STEP(n, 0) READ_STEP(n, 1) READ_STEP(n, 2) READ_STEP(n, 3)

#define IS_FENCE_COMPLETE (lost_mask != 0 && (fenced_mask | recorded_mask | lost_mask) == ALL_CELLS)
#ifdef WITHOUT_SILENCE_AFTER_FENCE
#define MAY_PROBE (lost_mask != 0)
#else
#define MAY_PROBE IS_FENCE_COMPLETE
#endif
#ifdef CUTS_OFF_RUNNING_CELL
#define IS_SILENT(n) true
#else
#define IS_SILENT(n) (!IS_RUNNING(n) || !IS_LOST(n))
#endif

#define CELL_STEPS(cell) \
  STEP(lost_mask != 0 && !has_owner_changed && !HAS_BIT(lost_mask, cell), fenced_mask = fenced_mask | BIT(cell)) \
  STEP(HAS_BIT(fenced_mask, cell) && (IS_FENCE_COMPLETE || has_owner_changed) && silent_mask == LOST_COORDINATORS, \
    fenced_mask = fenced_mask & ~BIT(cell); recorded_mask = recorded_mask | BIT(cell); has_owner_changed = true) \
  /* A restore from before the run. */ \
  STEP(HAS_BIT(recorded_mask, cell), \
    recorded_mask = recorded_mask & ~BIT(cell); suspended_mask = suspended_mask | BIT(cell))

active proctype cluster() {
  d_step { for (i : 0 .. COORDINATORS - 1) { coordinators[i].has_lease = true }; skip }
  do
  COORDINATOR_STEPS(0) COORDINATOR_STEPS(1) COORDINATOR_STEPS(2) COORDINATOR_STEPS(3)
  CELL_STEPS(1) CELL_STEPS(2)
  STEP(lost_mask == 0, lost_mask = BIT(0))
  STEP(lost_mask == 0, lost_mask = BIT(0) | BIT(1))
#ifdef WITHOUT_CONCURRENT_PROBES
  STEP(MAY_PROBE && IS_SILENT(0), record_silence(0))
  STEP(MAY_PROBE && IS_SILENT(1), record_silence(1))
  STEP(MAY_PROBE && IS_SILENT(2) && IS_LOST(2), record_silence(2))
#else
  STEP(MAY_PROBE && IS_SILENT(0) && IS_SILENT(1) && IS_SILENT(2),
    record_silence(0); record_silence(1); WHEN(IS_LOST(2), record_silence(2)))
#endif
  od
}
