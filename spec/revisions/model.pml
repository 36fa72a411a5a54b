/*
 * The settings of one bucket name in 2 cells, across restores from any of their backups (R33).
 *
 * A change and a reconciliation are atomic here: ../settings and ../reconcile divide them. A bucket is identified by the
 * revision that created it. Defining a WITHOUT_* macro removes one rule.
 */

#include "../common.pml"

#define CHANGES 3
#define BACKUPS 2
#define RESTORES 3

/* Goals. */
mtype = { kept_bucket, purged_bucket }

/* bucket is a creation revision, or 0. skipped has a bit for each revision. */
typedef Settings { byte revision, bucket, creation; short skipped; bool has_versioning }

Settings cells[2], backups[2 * (BACKUPS + 1)];
byte backup_counts[2], change_count, restore_count;
bool is_suspended;
/* The clock exceeds every revision that any history has used. */
byte clock = 1;
/* creation numbers the calls of CreateBucket, and deleted has a bit for each whose bucket a client has deleted. */
byte creation_count, deleted;

hidden byte newest, other, i;

inline copy_settings(to, from) {
  to.revision = from.revision; to.bucket = from.bucket; to.creation = from.creation; to.skipped = from.skipped;
  to.has_versioning = from.has_versioning
}

inline finish_change() {
  cells[0].revision++; clock = MAX(clock, cells[0].revision + 1); change_count++; copy_settings(cells[1], cells[0])
}

#ifdef WITHOUT_SKIPPED_REVISIONS
#define HAS_SEEN(r) (r <= cells[newest].revision)
#else
#define HAS_SEEN(r) (r <= cells[newest].revision && !HAS_BIT(cells[newest].skipped, r))
#endif

inline reconcile_cells() {
  newest = (cells[1].revision > cells[0].revision -> 1 : 0); other = 1 - newest;
  if
  :: cells[other].bucket == 0
  :: cells[other].bucket != 0 && cells[other].creation != cells[newest].creation && HAS_SEEN(cells[other].bucket) ->
    REQUIRE(no_lost_bucket, HAS_BIT(deleted, cells[other].creation)); GOAL(purged_bucket, true)
  :: else ->
    WHEN(cells[newest].bucket == 0, GOAL(kept_bucket, true);
      REQUIRE(deletion_holds, restore_count > 1 || !HAS_BIT(deleted, cells[other].creation));
      cells[newest].bucket = cells[other].bucket; cells[newest].creation = cells[other].creation);
#ifndef WITHOUT_KEPT_VERSIONING
    cells[newest].has_versioning = cells[newest].has_versioning || cells[other].has_versioning;
#endif
    REQUIRE(versioning_holds, cells[newest].has_versioning || !cells[other].has_versioning)
  fi;
#ifdef WITHOUT_REVISION_JUMP
  cells[newest].revision++;
#else
  i = cells[newest].revision + 1;
  cells[newest].skipped = cells[newest].skipped | (BIT(clock) - BIT(i)); cells[newest].revision = clock; clock++;
#endif
  copy_settings(cells[other], cells[newest]); is_suspended = false
}

#define STEP(guard, step) :: d_step { guard -> step }
#define MAY_CHANGE (!is_suspended && change_count < CHANGES)
#define BACKUP(n, b) backups[n * (BACKUPS + 1) + b]
#define RESTORE_STEP(n, b) \
  STEP(restore_count < RESTORES && b <= backup_counts[n], \
    copy_settings(cells[n], BACKUP(n, b)); is_suspended = true; restore_count++)
#define CELL_STEPS(n) \
  STEP(backup_counts[0] + backup_counts[1] < BACKUPS, \
    backup_counts[n]++; copy_settings(BACKUP(n, backup_counts[n]), cells[n])) \
  RESTORE_STEP(n, 0) RESTORE_STEP(n, 1) RESTORE_STEP(n, 2)

active proctype cluster() {
  do
  STEP(MAY_CHANGE && cells[0].bucket == 0,
    creation_count++; cells[0].bucket = cells[0].revision + 1; cells[0].creation = creation_count; finish_change())
  STEP(MAY_CHANGE && cells[0].bucket != 0 && !cells[0].has_versioning, cells[0].has_versioning = true; finish_change())
  STEP(MAY_CHANGE && cells[0].bucket != 0, deleted = deleted | BIT(cells[0].creation);
    cells[0].bucket = 0; cells[0].creation = 0; cells[0].has_versioning = false; finish_change())
  STEP(is_suspended, reconcile_cells())
  CELL_STEPS(0) CELL_STEPS(1)
  od
}
