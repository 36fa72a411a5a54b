/*
 * Why a put waits for a second sync on its volumes (R20). One put runs until every node loses power. The coordinators
 * and any of the put's volumes may then start from a snapshot, and any volume may stay silent for a while.
 *
 * Each ONE_SYNC_* macro logs Prepare before the Stage, stores a mark of it with the replica, and acknowledges without a
 * second sync. It also selects a rule for a transaction that is in doubt after the start.
 */

#include "../common.pml"

#if defined(ONE_SYNC_AND_ABORT) || defined(ONE_SYNC_AND_WAIT) || defined(ONE_SYNC_AND_RETAIN) || \
    defined(ONE_SYNC_AND_STOP) || defined(ONE_SYNC_AND_COMMIT) || defined(ONE_SYNC_AND_ABORT_ON_REFUSAL)
#define ONE_SYNC
#endif

/* A rule may break several properties, so each search checks one kind of start. */
#ifndef ROLLS_BACK
#define ROLLS_BACK 1
#endif
#ifndef CHECKS_ANSWERS
#define CHECKS_ANSWERS 0
#endif

#define ALL_VOLUMES 7
#define ROLLBACK_VOLUME_COUNT 2

/* Goals. */
mtype = { stopped_beside_silent_volume, sole_survivor_kept_replica, failed_put_freed, commit_by_poll }

/* The put's state in the log. The first three are also the indexes of a mark. */
#define UNKNOWN 0
#define PREPARED 1
#define COMMITTED 2
#define ABORTED 3
byte logged, snapshot_logged;

/* Sets of volumes. The first three are durable: the holders of the replica, and of a mark that covers each entry. */
byte replicas, prepare_marks, commit_marks;
byte snapshot_replicas, snapshot_prepare_marks, snapshot_commit_marks;
byte reverted, silent, ahead;

bool has_snapshot, has_rolled_back, is_acknowledged, is_stopped, is_retained;

#ifdef ONE_SYNC
#define MAY_STAGE (logged == PREPARED)
#define STORE_MARK(volume) prepare_marks = prepare_marks | BIT(volume)
#define MAY_ACKNOWLEDGE (logged == COMMITTED)
#else
#define MAY_STAGE (logged != COMMITTED)
#define STORE_MARK(volume) skip
#define MAY_ACKNOWLEDGE (logged == COMMITTED && commit_marks == ALL_VOLUMES)
#endif

#define STEP(guard, step) :: d_step { guard -> step }
#define VOLUME_STEPS(volume) \
  STEP(MAY_STAGE && !HAS_BIT(replicas, volume), replicas = replicas | BIT(volume); STORE_MARK(volume)) \
  STEP(logged == COMMITTED && !HAS_BIT(commit_marks, volume), commit_marks = commit_marks | BIT(volume))

inline run_put() {
  do
  STEP(logged == UNKNOWN, logged = PREPARED)
  VOLUME_STEPS(0)
  VOLUME_STEPS(1)
  VOLUME_STEPS(2)
  STEP(logged == PREPARED && replicas == ALL_VOLUMES, logged = COMMITTED)
  STEP(!is_acknowledged && MAY_ACKNOWLEDGE, is_acknowledged = true)
  STEP(!has_snapshot, has_snapshot = true; snapshot_logged = logged; snapshot_replicas = replicas;
    snapshot_prepare_marks = prepare_marks; snapshot_commit_marks = commit_marks)
  :: !ROLLS_BACK || has_snapshot -> break
  od
}

#define REVERT(set, snapshot) set = set & ~reverted | snapshot & reverted

inline roll_back() {
  has_rolled_back = true;
  select(reverted : 0 .. ALL_VOLUMES);
  logged = snapshot_logged;
  REVERT(replicas, snapshot_replicas);
  REVERT(prepare_marks, snapshot_prepare_marks);
  REVERT(commit_marks, snapshot_commit_marks)
}

#define VOTES (replicas & ~silent & ~ahead)
#define REFUSALS (ALL_VOLUMES & ~replicas & ~silent)

/* R2 aborts without all votes. */
inline decide_without_all_votes() {
#if defined(ONE_SYNC_AND_WAIT)
  WHEN(silent == 0, logged = ABORTED)
#elif defined(ONE_SYNC_AND_ABORT_ON_REFUSAL)
  /* Silence counts as a vote. */
  logged = (REFUSALS != 0 -> ABORTED : COMMITTED)
#elif defined(ONE_SYNC_AND_COMMIT)
  logged = (REFUSALS == ALL_VOLUMES -> ABORTED : COMMITTED)
#elif defined(ONE_SYNC_AND_RETAIN)
  logged = ABORTED; is_retained = true
#elif defined(ONE_SYNC_AND_STOP)
  is_stopped = true
#else
  logged = ABORTED
#endif
}

inline poll_votes() {
  if
  :: logged == PREPARED && VOTES == ALL_VOLUMES -> logged = COMMITTED; GOAL(commit_by_poll, true)
  :: logged == PREPARED && VOTES != ALL_VOLUMES -> decide_without_all_votes()
  :: else
  fi
}

active proctype cluster() {
  run_put();
  WHEN(ROLLS_BACK, roll_back());
  select(silent : 0 .. ALL_VOLUMES);
  ahead = (logged < COMMITTED -> commit_marks : 0) | (logged < PREPARED -> prepare_marks : 0);
  is_stopped = COUNT_BITS(ahead & ~silent) >= ROLLBACK_VOLUME_COUNT;
  GOAL(stopped_beside_silent_volume, is_stopped && is_acknowledged && logged == PREPARED && silent != 0);
  WHEN(!is_stopped, poll_votes());

  if
  :: has_rolled_back ->
    REQUIRE(no_old_answer, !CHECKS_ANSWERS || !is_acknowledged || is_stopped || logged == COMMITTED ||
      COUNT_BITS(ALL_VOLUMES & ~reverted & ~silent) < ROLLBACK_VOLUME_COUNT)
  :: else ->
    REQUIRE(stop_only_after_rollback, !is_stopped);
    REQUIRE(decision_needs_no_silent_volume, logged != PREPARED);
    REQUIRE(commit_has_all_replicas, logged != COMMITTED || replicas == ALL_VOLUMES)
  fi;

  /* The silent volumes return, and all resolve their replicas. */
  silent = 0;
  WHEN(!is_stopped, poll_votes());
  WHEN(!is_stopped && !is_retained && logged != COMMITTED, replicas = replicas & ahead);
  REQUIRE(acknowledged_replica_survives, CHECKS_ANSWERS || !is_acknowledged || (replicas | reverted) == ALL_VOLUMES);
  REQUIRE(failed_put_is_freed, has_rolled_back || logged == COMMITTED || replicas == 0);
  GOAL(sole_survivor_kept_replica, is_acknowledged && logged == ABORTED && COUNT_BITS(replicas) == 1);
  GOAL(failed_put_freed, !has_rolled_back && logged == ABORTED && snapshot_replicas != 0)
}
