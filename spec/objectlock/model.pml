/*
 * R34 for one null version and its legal hold, in a cluster of the home cell 0 and cell 1. A retention differs only in
 * what ends it. A loss of history that is concurrent with a resumption counts as preceding it, so the model has none.
 * Defining a WITHOUT_* macro removes one rule.
 */

#include "../common.pml"

#ifndef CHANGES
#define CHANGES 4
#endif
#ifndef LOSSES
#define LOSSES 2
#endif

/* Goals. */
mtype = { removed_after_resumption, hold_lost, setting_lost, moved_with_hold, suspension_kept }

typedef Cell {
  bool has_lock, is_versioned, is_suspended;
  byte resume_count, revision
}

Cell cells[2], backup;
/* The cell that owns the version's slot, the row's hold, and the last hold that a client has had acknowledged. */
byte owner = 1;
bool has_hold, expects_hold, is_removed, is_moving;
/* The backup is one of the owner. A move ends with a new one. */
bool has_backup, backup_has_hold;
byte loss_count;

#define HOME cells[0]
#define OWNER cells[owner]
#define OTHER cells[1 - owner]
#define IS_DELIVERED (cells[0].revision == cells[1].revision)
#define MAY_CHANGE (IS_DELIVERED && HOME.revision < CHANGES)
#define IS_RESUMING (cells[0].resume_count != cells[1].resume_count)

inline copy_settings(destination, source) {
  destination.has_lock = source.has_lock; destination.is_versioned = source.is_versioned;
  destination.resume_count = source.resume_count; destination.revision = source.revision
}

inline suspend(cell) {
#ifdef WITHOUT_SUSPENSION
  skip
#else
  cell.is_suspended = cell.has_lock
#endif
}

inline remove_version() {
  REQUIRE(held_version_survives, !expects_hold);
  GOAL(removed_after_resumption, loss_count > 0 && OWNER.resume_count > 0);
  is_removed = true
}

active proctype cluster() {
end:
  do
  :: d_step { MAY_CHANGE && HOME.is_versioned && !HOME.has_lock -> HOME.has_lock = true; HOME.revision++ }
  :: d_step { MAY_CHANGE && !HOME.is_versioned -> HOME.is_versioned = true; HOME.revision++ }
#ifdef WITHOUT_KEPT_VERSIONING
  :: d_step { MAY_CHANGE && HOME.is_versioned -> HOME.is_versioned = false; HOME.revision++ }
#else
  :: d_step { MAY_CHANGE && HOME.is_versioned && !HOME.has_lock -> HOME.is_versioned = false; HOME.revision++ }
#endif
  /* Any other change of the bucket's record. */
  :: d_step { MAY_CHANGE -> HOME.revision++ }
  /* The operator resumes only after setting the lost hold again. */
  :: d_step {
       MAY_CHANGE && HOME.has_lock && has_hold == expects_hold ->
       HOME.is_suspended = false; HOME.resume_count++; HOME.revision++
     }
  :: d_step {
       !IS_DELIVERED ->
#ifdef WITHOUT_RESUME_COUNT
       cells[1].is_suspended = HOME.is_suspended;
#else
       GOAL(suspension_kept, cells[1].is_suspended && !HOME.is_suspended && !IS_RESUMING);
       cells[1].is_suspended = HOME.is_suspended || cells[1].is_suspended && !IS_RESUMING;
#endif
       copy_settings(cells[1], HOME)
     }

#ifdef WITHOUT_BUCKET_CHECK
  :: d_step { !is_removed -> has_hold = true; expects_hold = true }
#else
  :: d_step { !is_removed && OWNER.has_lock -> has_hold = true; expects_hold = true }
#endif
  :: d_step { !is_removed && OWNER.has_lock -> has_hold = false; expects_hold = false }
  /* A delete by version ID or an expiry, and a write that replaces the null version. */
  :: d_step { !is_removed && !has_hold && !OWNER.is_suspended -> remove_version() }
  :: d_step { !is_removed && !OWNER.is_versioned -> remove_version() }

  :: d_step { !is_removed -> has_backup = true; backup_has_hold = has_hold; copy_settings(backup, OWNER) }
  /* A restore of the owner, and the reconciliation that gives it the other cell's settings. */
  :: d_step {
       has_backup && !is_removed && loss_count < LOSSES && IS_DELIVERED ->
       loss_count++; is_moving = false;
       GOAL(hold_lost, has_hold && !backup_has_hold); GOAL(setting_lost, OWNER.has_lock && !backup.has_lock);
       has_hold = backup_has_hold; copy_settings(OWNER, backup); suspend(OWNER);
       copy_settings(OWNER, OTHER);
#ifndef WITHOUT_SUSPENSION_AT_RESUME_SLOTS
       suspend(OWNER); suspend(OTHER)
#endif
     }
  /* A rollback that only one volume notices. The cell keeps serving, and no other cell learns of it. */
  :: d_step {
       has_backup && !is_removed && loss_count < LOSSES && backup.revision == OWNER.revision && !IS_RESUMING ->
       loss_count++; has_hold = backup_has_hold; suspend(OWNER)
     }

  :: d_step { !is_moving && !is_removed && !OWNER.is_suspended -> is_moving = true }
  :: d_step {
#ifdef WITHOUT_SEAL_CHECK
       is_moving && OTHER.revision >= OWNER.revision ->
#else
       is_moving && OTHER.revision >= OWNER.revision && !OWNER.is_suspended ->
#endif
       GOAL(moved_with_hold, has_hold);
       owner = 1 - owner; is_moving = false; has_backup = false
     }
  od
}
