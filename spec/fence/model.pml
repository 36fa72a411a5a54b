/*
 * The fence of a restore beside an old leader that keeps running (R17). Each step reaches any subset of the volumes. A
 * restore that has enrolled every volume has succeeded, and any other has failed. Defining a WITHOUT_* macro removes one
 * rule. The read before an enrollment of fenced volumes is one step with it here, and separate in the model
 * "reenrollment". The model "lease" covers the requests that need no votes.
 */

#include "../common.pml"

#define ALL_VOLUMES (BIT(VOLUMES) - 1)
#define WITNESS_COUNT 3

/* Goals. */
mtype = { witnesses_replaced_after_failed_restore, enrollment_refused, write_after_failed_restore }

/* Sets of volumes. fenced holds those whose register belongs to the restored cluster. */
byte witnesses = 7, fenced, reachable;
bool has_succeeded, has_failed;

#define UNFENCED (reachable & ~fenced)
#define HAS_UNFENCED_MAJORITY (2 * COUNT_BITS(witnesses & UNFENCED) > WITNESS_COUNT)

#ifdef WITHOUT_READ_OF_CANDIDATES
#define MAY_ENROLL(set) (2 * COUNT_BITS(witnesses & reachable & fenced) <= WITNESS_COUNT)
#else
#define MAY_ENROLL(set) (HAS_UNFENCED_MAJORITY || (((set) | witnesses) & reachable & fenced) == 0)
#endif

/* Without the rule, a fenced volume votes again once it has heard its leader for a while. */
#ifdef WITHOUT_LASTING_FENCE
#define VOTING_VOLUMES reachable
#else
#define VOTING_VOLUMES UNFENCED
#endif

inline enroll_volumes(set) {
  fenced = fenced & ~((set) & reachable);
  REQUIRE(fence_is_not_undone, !has_succeeded || fenced == ALL_VOLUMES)
}

inline enroll_fenced_volumes() {
#ifndef WITHOUT_ENROLLMENT_OF_FENCED
  WHEN(MAY_ENROLL(fenced), enroll_volumes(fenced));
#endif
  skip
}

active proctype cluster() {
  byte candidates;
  do
  :: select (reachable : 0 .. ALL_VOLUMES)
  :: d_step {
      !has_succeeded ->
      fenced = fenced | reachable;
      has_succeeded = reachable == ALL_VOLUMES;
      has_failed = !has_succeeded && fenced != 0
    }
  :: d_step { COUNT_BITS(VOTING_VOLUMES) >= 3 ->
      REQUIRE(no_write_after_restore, !has_succeeded);
      GOAL(write_after_failed_restore, has_failed)
    }
  :: d_step {
      enroll_fenced_volumes();
      /* A fence that remained would block a later replacement of most witnesses. */
      REQUIRE(failed_fence_ends, !HAS_UNFENCED_MAJORITY || (fenced & reachable) == 0)
    }
  :: atomic {
      select (candidates : 0 .. ALL_VOLUMES);
      if
      :: COUNT_BITS(candidates) != WITNESS_COUNT -> candidates = 0
      :: else -> WHEN(!MAY_ENROLL(candidates), GOAL(enrollment_refused, true); candidates = 0)
      fi
    }
  /* The leader may be paused between its read of the witnesses and these enrollments. */
  :: d_step { candidates != 0 ->
#ifdef WITHOUT_CONDITIONAL_ENROLLMENT
      enroll_volumes(candidates);
#endif
      if
      :: (candidates & ~witnesses & ~UNFENCED) == 0 && 2 * COUNT_BITS(candidates & UNFENCED) > WITNESS_COUNT ->
        GOAL(witnesses_replaced_after_failed_restore, has_failed && !HAS_UNFENCED_MAJORITY);
        witnesses = candidates
      :: else
      fi;
      candidates = 0
    }
  od
}
