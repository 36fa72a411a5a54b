/*
 * R35 in one cell: one cursor, and two gateways that both believe that they have it. A gateway reads a batch, posts it,
 * and later reports its checkpoint. The feed is trimmed, and a restore returns the cell to its backup, after which it
 * uses sequence numbers again. An event's number in the order of all changes stands for its digest.
 */

#include "../common.pml"

#ifndef CHANGES
#define CHANGES 3
#endif
#ifndef RESTORES
#define RESTORES 1
#endif
#define GATEWAYS 2

/* Goals. */
mtype = { trim_loss_reported, restore_reported, duplicate_delivered, trimmed_event_needs_no_report }

typedef Cell { byte start, end, cursor, cursor_id; bool has_loss; byte event[CHANGES + 1] }
typedef Checkpoint { byte cursor_id, sequence, digest }

Cell cell, backup;
bool has_backup;
byte change_count, restore_count;

/* A gateway's last acknowledged batch, the one that it is posting, and its report on the way to the leader. */
Checkpoint done[GATEWAYS], batch[GATEWAYS], report[GATEWAYS];
/* The event in the batch, and the changes and restores that a listing after its EventsLost record covers. */
byte batch_event[GATEWAYS], batch_loss[GATEWAYS];

/* A bit for each change that the target knows from its event or from a listing, and for each restore. */
byte known;
#define RESTORE_BIT BIT(0)
#define EXISTING_BITS (BIT(change_count + 1) - 2 | (restore_count > 0))

hidden byte position;

#ifdef WITHOUT_CURSOR_ID
#define HAS_ID(point) (point.cursor_id != 0)
#else
#define HAS_ID(point) (point.cursor_id == cell.cursor_id)
#endif
#ifdef ACCEPTS_TRIMMED_CHECKPOINT
#define IS_VALID(point) (HAS_ID(point) && point.sequence <= cell.end && point.digest == cell.event[point.sequence])
#else
#define IS_VALID(point) \
  (HAS_ID(point) && cell.cursor <= point.sequence && point.sequence <= cell.end && \
   point.digest == cell.event[point.sequence])
#endif

inline copy_checkpoint(to, from) {
  to.cursor_id = from.cursor_id; to.sequence = from.sequence; to.digest = from.digest
}

inline clear_checkpoint(point) { point.cursor_id = 0; point.sequence = 0; point.digest = 0 }

inline copy_cell(to, from) {
  to.start = from.start; to.end = from.end; to.cursor = from.cursor; to.cursor_id = from.cursor_id;
  to.has_loss = from.has_loss;
  for (position : 0 .. CHANGES) { to.event[position] = from.event[position] }
}

inline record_change() { change_count++; cell.end++; cell.event[cell.end] = change_count }

inline trim_feed() {
  cell.start++;
#ifdef TRIMS_SILENTLY
  cell.cursor = MAX(cell.cursor, cell.start)
#else
  WHEN(cell.cursor < cell.start, cell.cursor = cell.start; cell.has_loss = true)
#endif
}

inline restore_backup() {
  copy_cell(cell, backup);
  restore_count++; known = known & ~RESTORE_BIT;
  cell.cursor_id = 1 + restore_count;
#ifndef RESTORES_SILENTLY
  cell.has_loss = true
#endif
}

inline read_batch(gateway) {
  position = cell.cursor;
  if
  :: IS_VALID(done[gateway]) ->
    position = MAX(done[gateway].sequence, cell.start);
    GOAL(trimmed_event_needs_no_report, cell.has_loss)
  :: else -> WHEN(cell.has_loss, batch_loss[gateway] = EXISTING_BITS)
  fi;
  WHEN(position < cell.end, position++; batch_event[gateway] = cell.event[position]);
  batch[gateway].cursor_id = cell.cursor_id; batch[gateway].sequence = position; batch[gateway].digest = cell.event[position];
#ifdef ADVANCES_BEFORE_RESPONSE
  copy_checkpoint(done[gateway], batch[gateway])
#endif
}

inline end_request(gateway) { clear_checkpoint(batch[gateway]); batch_event[gateway] = 0; batch_loss[gateway] = 0 }

inline acknowledge_batch(gateway) {
  GOAL(duplicate_delivered, batch_event[gateway] != 0 && HAS_BIT(known, batch_event[gateway]));
  GOAL(trim_loss_reported, batch_loss[gateway] != 0 && restore_count == 0);
  GOAL(restore_reported, (batch_loss[gateway] & RESTORE_BIT) != 0);
  known = known | batch_loss[gateway] | (batch_event[gateway] != 0 -> BIT(batch_event[gateway]) : 0);
  copy_checkpoint(done[gateway], batch[gateway]);
  end_request(gateway)
}

inline advance_cursor(gateway) {
  WHEN(IS_VALID(report[gateway]), cell.cursor = MAX(report[gateway].sequence, cell.start); cell.has_loss = false);
  clear_checkpoint(report[gateway])
}

inline check_cursor() {
  for (position : 1 .. cell.cursor) { REQUIRE(passed_event_is_known, cell.has_loss || HAS_BIT(known, cell.event[position])) }
  REQUIRE(restore_is_known, cell.has_loss || restore_count == 0 || (known & RESTORE_BIT) != 0)
}

#define STEP(guard, step) :: d_step { guard -> step; check_cursor() }
#define GATEWAY_STEPS(gateway) \
  STEP(batch[gateway].cursor_id == 0, read_batch(gateway)) \
  STEP(batch[gateway].cursor_id != 0, acknowledge_batch(gateway)) \
  STEP(batch[gateway].cursor_id != 0, end_request(gateway)) \
  STEP(done[gateway].cursor_id != 0, copy_checkpoint(report[gateway], done[gateway])) \
  STEP(report[gateway].cursor_id != 0, advance_cursor(gateway))

active proctype cluster() {
  cell.cursor_id = 1;
  do
  STEP(change_count < CHANGES, record_change())
  STEP(cell.start < cell.end, trim_feed())
  STEP(!has_backup && RESTORES > 0, has_backup = true; copy_cell(backup, cell))
  STEP(has_backup && restore_count < RESTORES, restore_backup())
  GATEWAY_STEPS(0) GATEWAY_STEPS(1)
  od
}
