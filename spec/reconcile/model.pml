/*
 * Moves of one slot, with backups, restores, drops, lost cells and 'zalstore cell reconcile' (R33).
 *
 * A cell is one linearizable log. Content is a set of keys: a stored photo, and a later put. A restore replaces a cell's
 * metadata and leaves its volumes alone, and a dismissal is a restore from an earlier state. A run of the command can
 * pause for ever between any two steps. BeginImport and BeginExport are one step, and so are the imports and Accept:
 * ../handover separates them. Defining a WITHOUT_* macro removes one rule.
 */

#include "../common.pml"

#ifndef CELLS
#define CELLS 2
#endif
#ifndef COMMANDS
#define COMMANDS 1
#endif
#ifndef MOVES
#define MOVES 2
#endif
#ifndef SEALS
#define SEALS 2
#endif
#ifndef BACKUPS
#define BACKUPS 2
#endif
#ifndef RESTORES
#define RESTORES 2
#endif
/* These enable further steps. */
#ifndef PUT
#define PUT 0
#endif
#ifndef CANCEL
#define CANCEL 0
#endif
/* A restore may use a cell's first backup instead of its latest. */
#ifndef OLD_BACKUP
#define OLD_BACKUP 0
#endif
/* One cell may be destroyed with its volumes, and the operator may pass --force. */
#ifndef LOSS
#define LOSS 0
#endif

#define ABSENT 0
#define IMPORTING 1
#define ACCEPTED 2
#define RELEASED 3
#define OWNED 4
#define EXPORTING 5
#define SEALED 6

#define STORED_KEY 1
#define LATER_KEY 2
#define ALL_CELLS (BIT(CELLS) - 1)

/* The ranks of a cell's claim to the slot. */
#define HAS_NOTHING 0
#define HAS_IMPORTS 1
#define IS_COMPLETE 2
#define IS_SERVING 3

/* Goals. */
mtype = { resumed_elsewhere, dropped_and_restored, resumed_without_cell, forced_incomplete_copy, forced_released_copy }

typedef Metadata { unsigned phase : 3; unsigned epoch : 4; unsigned peer : 2; unsigned move_id : 2; unsigned rows : 2 }
/* token_holders has the runs that know the present random token. */
typedef Cell { unsigned replicas : 2; unsigned token_holders : 2; bit is_suspended, is_fenced }
typedef Offer {
  unsigned source : 2; unsigned destination : 2; unsigned move_id : 2; unsigned epoch : 4; unsigned rows : 2;
  bit has_vote, has_release, has_abort
}
typedef Claim { unsigned rank : 2; unsigned epoch : 4; bit is_current }
typedef Run { byte read_mask, fenced_mask, resumed_mask, lost_mask; Claim claims[CELLS] }

Metadata state[CELLS], backups[CELLS];
Cell cells[CELLS];
Offer offers[SEALS];
Run runs[COMMANDS];
byte move_count, seal_count, backup_count, restore_count, lost_mask;
/* The keys that must survive. Only --force, or a restore of put_cell from before the put, excuses one. */
byte required_keys = STORED_KEY;
byte put_cell, put_epoch;
bit has_put, has_dropped, is_forced;

hidden byte i, count, winner, next_epoch, best_rank, best_epoch, has_current, all_replicas;

#define IS_READABLE(m) (m.phase >= OWNED)
#define IS_UP(n) (n < CELLS && !HAS_BIT(lost_mask, n))
#define SERVES(n) (IS_UP(n) && IS_READABLE(state[n]) && !cells[n].is_suspended)
#define MOVES_SLOTS(n) (IS_UP(n) && !cells[n].is_suspended && !cells[n].is_fenced)

#ifdef WITHOUT_INCOMPLETE_ACCEPT
#define HAS_ALL_ROWS(n) (state[n].phase >= ACCEPTED)
#else
#define HAS_ALL_ROWS(n) (state[n].phase >= RELEASED)
#endif
#ifdef WITHOUT_SERVING_RANK
#define SERVING_RANK IS_COMPLETE
#else
#define SERVING_RANK IS_SERVING
#endif
#ifdef WITHOUT_INCOMPLETE_OWNER
#define IMPORT_RANK HAS_NOTHING
#else
#define IMPORT_RANK HAS_IMPORTS
#endif
#define RANK(n) \
  (SERVES(n) -> SERVING_RANK : (HAS_ALL_ROWS(n) -> IS_COMPLETE : (state[n].phase != ABSENT -> IMPORT_RANK : HAS_NOTHING)))

inline copy_metadata(to, from) {
  to.phase = from.phase; to.epoch = from.epoch; to.peer = from.peer; to.move_id = from.move_id; to.rows = from.rows
}

inline erase_copy(n) {
  state[n].phase = ABSENT; state[n].rows = 0; cells[n].replicas = 0
}

inline check_state() {
  count = 0; all_replicas = 0; best_rank = HAS_NOTHING;
  for (i : 0 .. CELLS - 1) {
    all_replicas = all_replicas | cells[i].replicas; best_rank = MAX(best_rank, RANK(i));
    if
    :: SERVES(i) ->
      count++;
      REQUIRE(one_owner, count == 1);
#if !OLD_BACKUP
      REQUIRE(no_lost_write, (required_keys & ~state[i].rows) == 0);
      REQUIRE(no_live_replica_erased, is_forced || (state[i].rows & ~cells[i].replicas) == 0);
#endif
      GOAL(resumed_elsewhere, restore_count == RESTORES && i != 0 && runs[0].resumed_mask != 0);
      GOAL(dropped_and_restored, restore_count > 0 && has_dropped)
    :: else
    fi
  }
#if !OLD_BACKUP
  /* A further run without faults would find an owner. */
  REQUIRE(slot_becomes_writable, lost_mask != 0 || best_rank >= IS_COMPLETE);
  REQUIRE(bytes_exist, lost_mask != 0 || all_replicas != 0)
#endif
}

inline restore_cell(n) {
  WHEN(has_put && put_cell == n && !(state[n].rows & LATER_KEY) && state[n].epoch <= put_epoch,
    required_keys = required_keys & ~LATER_KEY);
#ifndef WITHOUT_SUSPENSION
  cells[n].is_suspended = true;
#endif
  cells[n].is_fenced = false; cells[n].token_holders = 0; restore_count++
}

inline restore_first_backup(n) {
  state[n].phase = (n == 0 -> OWNED : ABSENT); state[n].rows = (n == 0 -> STORED_KEY : 0);
  state[n].epoch = 0; state[n].peer = 0; state[n].move_id = 0;
  restore_cell(n)
}

inline seal_slot(n) {
  state[n].phase = SEALED; state[n].epoch++;
  offers[seal_count].source = n; offers[seal_count].destination = state[n].peer;
  offers[seal_count].move_id = state[n].move_id; offers[seal_count].epoch = state[n].epoch;
  offers[seal_count].rows = state[n].rows; seal_count++
}

inline begin_move(from, to) {
  move_count++;
  state[from].phase = EXPORTING; state[from].peer = to; state[from].move_id = move_count;
  state[to].phase = IMPORTING; state[to].peer = from; state[to].move_id = move_count
}

inline select_winner(r) {
  winner = CELLS; next_epoch = 0; best_rank = 0; best_epoch = 0; has_current = false;
  for (i : 0 .. CELLS - 1) {
    if
    :: HAS_BIT(runs[r].lost_mask, i)
    :: else ->
      WHEN(winner == CELLS || runs[r].claims[i].rank > best_rank ||
          runs[r].claims[i].rank == best_rank && runs[r].claims[i].epoch > best_epoch,
        winner = i; best_rank = runs[r].claims[i].rank; best_epoch = runs[r].claims[i].epoch);
      next_epoch = MAX(next_epoch, runs[r].claims[i].epoch + 1);
      has_current = has_current || runs[r].claims[i].is_current
    fi
  }
}

#define NEEDS_FORCE(r) (best_rank < IS_COMPLETE || runs[r].lost_mask != 0 && !has_current)

inline resume_cell(r, n) {
  select_winner(r);
  if
  :: NEEDS_FORCE(r) && !LOSS
  :: else ->
    WHEN(NEEDS_FORCE(r), is_forced = true; required_keys = 0;
      GOAL(forced_incomplete_copy, best_rank == HAS_IMPORTS); GOAL(forced_released_copy, best_rank == IS_COMPLETE));
    GOAL(resumed_without_cell, runs[r].lost_mask != 0 && !is_forced);
    if
    :: n == winner -> state[n].phase = OWNED; state[n].epoch = next_epoch
    :: n != winner && HAS_ALL_ROWS(n) -> state[n].phase = RELEASED
    :: else ->
      /* Even --force erases no replica unless the owner has rows of the slot. */
      REQUIRE(force_keeps_replicas, (state[n].rows & cells[n].replicas) == 0 || runs[r].claims[winner].rank != HAS_NOTHING);
      erase_copy(n)
    fi;
    state[n].peer = 0; state[n].move_id = 0;
    cells[n].is_suspended = false; cells[n].is_fenced = false; cells[n].token_holders = 0;
    runs[r].resumed_mask = runs[r].resumed_mask | BIT(n)
  fi
}

inline fence_cell(r, n) {
  runs[r].fenced_mask = runs[r].fenced_mask | BIT(n);
  runs[r].claims[n].rank = RANK(n); runs[r].claims[n].epoch = state[n].epoch;
#ifdef WITHOUT_FORCE_FOR_RESTORED_OWNER
  runs[r].claims[n].is_current = IS_READABLE(state[n]);
#elif defined(WITHOUT_FORCE_FOR_RELEASED_COPY)
  runs[r].claims[n].is_current = HAS_ALL_ROWS(n) && restore_count == 0;
#else
  runs[r].claims[n].is_current = SERVES(n);
#endif
#ifndef WITHOUT_FENCE
  cells[n].is_fenced = true;
#endif
  cells[n].token_holders = BIT(r)
}

#define STEP(guard, step) :: d_step { guard -> step; check_state(); skip }

#define DIFFERS(a, b) (a.phase != b.phase || a.epoch != b.epoch || a.move_id != b.move_id || a.rows != b.rows)
#ifdef WITHOUT_OWNER_BACKUP
#define IS_SECURED(owner, n) SERVES(owner)
#else
#define IS_SECURED(owner, n) (SERVES(owner) && IS_READABLE(backups[owner]) && backups[owner].epoch > state[n].epoch)
#endif
#define PAIR_STEPS(n, other) \
  STEP(move_count < MOVES && MOVES_SLOTS(n) && MOVES_SLOTS(other) && state[n].phase == OWNED && \
    state[other].phase == ABSENT, begin_move(n, other)) \
  STEP(MOVES_SLOTS(n) && state[n].phase == RELEASED && IS_SECURED(other, n), erase_copy(n); has_dropped = true)

#ifdef WITHOUT_SUSPENDED_SEAL
#define MAY_UNSEAL(n) IS_UP(n)
#else
#define MAY_UNSEAL(n) SERVES(n)
#endif
#define CELL_STEPS(n) \
  STEP(IS_UP(n) && backup_count < BACKUPS && DIFFERS(backups[n], state[n]), \
    copy_metadata(backups[n], state[n]); backup_count++) \
  STEP(IS_UP(n) && restore_count < RESTORES, copy_metadata(state[n], backups[n]); restore_cell(n)) \
  STEP(OLD_BACKUP && IS_UP(n) && restore_count < RESTORES, restore_first_backup(n)) \
  STEP(LOSS && lost_mask == 0, lost_mask = BIT(n); cells[n].replicas = 0) \
  STEP(PUT && !has_put && SERVES(n) && state[n].phase != SEALED, \
    state[n].rows = state[n].rows | LATER_KEY; cells[n].replicas = cells[n].replicas | LATER_KEY; has_put = true; \
    put_cell = n; put_epoch = state[n].epoch; required_keys = required_keys | LATER_KEY) \
  STEP(MAY_UNSEAL(n) && state[n].phase == SEALED, state[n].phase = EXPORTING; state[n].epoch++) \
  STEP(MOVES_SLOTS(n) && state[n].phase == EXPORTING && seal_count < SEALS, seal_slot(n)) \
  STEP(CANCEL && MOVES_SLOTS(n) && state[n].phase == EXPORTING, state[n].phase = OWNED) \
  STEP(CANCEL && MOVES_SLOTS(n) && state[n].phase == IMPORTING, erase_copy(n))

#define SOURCE(o) state[offers[o].source]
#define DESTINATION(o) state[offers[o].destination]
#ifdef WITHOUT_MOVE_ID
#define IS_SAME_MOVE(m, o) true
#else
#define IS_SAME_MOVE(m, o) (m.move_id == offers[o].move_id)
#endif
#define IS_AT(m, o) (m.epoch == offers[o].epoch && IS_SAME_MOVE(m, o))
#define AWAITS_DECISION(o) \
  (o < seal_count && MOVES_SLOTS(offers[o].destination) && DESTINATION(o).phase == ACCEPTED && IS_AT(DESTINATION(o), o))
#ifdef WITHOUT_EPOCH_AT_ACTIVATE
#define ACTIVATION_STEP 0
#else
#define ACTIVATION_STEP 1
#endif
#define OFFER_STEPS(o) \
  STEP(o < seal_count && MOVES_SLOTS(offers[o].destination) && DESTINATION(o).phase == IMPORTING && \
    DESTINATION(o).epoch < offers[o].epoch && DESTINATION(o).peer == offers[o].source && IS_SAME_MOVE(DESTINATION(o), o), \
    DESTINATION(o).phase = ACCEPTED; DESTINATION(o).epoch = offers[o].epoch; DESTINATION(o).rows = offers[o].rows; \
    cells[offers[o].destination].replicas = cells[offers[o].destination].replicas | offers[o].rows; \
    offers[o].has_vote = true) \
  STEP(offers[o].has_vote && MOVES_SLOTS(offers[o].source) && SOURCE(o).phase == SEALED && IS_AT(SOURCE(o), o), \
    SOURCE(o).phase = RELEASED) \
  STEP(AWAITS_DECISION(o) && MOVES_SLOTS(offers[o].source) && (SOURCE(o).phase != SEALED || !IS_AT(SOURCE(o), o)), \
    if :: SOURCE(o).phase == RELEASED && IS_AT(SOURCE(o), o) -> offers[o].has_release = true \
    :: else -> offers[o].has_abort = true fi) \
  STEP(AWAITS_DECISION(o) && offers[o].has_release, \
    DESTINATION(o).phase = OWNED; DESTINATION(o).epoch = DESTINATION(o).epoch + ACTIVATION_STEP) \
  STEP(AWAITS_DECISION(o) && offers[o].has_abort, DESTINATION(o).phase = IMPORTING)

#define HAS_TOKEN(r, n) HAS_BIT(cells[n].token_holders, r)
#ifdef WITHOUT_FENCE_TOKEN
#define MAY_FENCE(r, n) true
#else
#define MAY_FENCE(r, n) HAS_TOKEN(r, n)
#endif
#ifdef WITHOUT_SILENCE_OF_LOST_CELL
#define MAY_LEAVE_OUT(n) LOSS
#else
#define MAY_LEAVE_OUT(n) HAS_BIT(lost_mask, n)
#endif
#define IS_PAST(r, mask) ((runs[r].mask | runs[r].lost_mask) == ALL_CELLS)
/* The runs are symmetric, so they begin in the order of their indexes. */
#define MAY_BEGIN(r) ((restore_count > 0 || LOSS) && (r == 0 || runs[0].read_mask != 0))
#define RUN_STEPS(r, n) \
  STEP(MAY_BEGIN(r) && runs[r].read_mask == 0 && runs[r].lost_mask == 0 && MAY_LEAVE_OUT(n), runs[r].lost_mask = BIT(n)) \
  STEP(MAY_BEGIN(r) && IS_UP(n) && !HAS_BIT(runs[r].read_mask | runs[r].lost_mask, n), \
    runs[r].read_mask = runs[r].read_mask | BIT(n); cells[n].token_holders = cells[n].token_holders | BIT(r)) \
  STEP(IS_PAST(r, read_mask) && IS_UP(n) && !HAS_BIT(runs[r].fenced_mask | runs[r].lost_mask, n) && MAY_FENCE(r, n), \
    fence_cell(r, n)) \
  STEP(IS_PAST(r, fenced_mask) && IS_UP(n) && !HAS_BIT(runs[r].resumed_mask | runs[r].lost_mask, n) && HAS_TOKEN(r, n), \
    resume_cell(r, n))

active proctype cluster() {
  d_step {
    state[0].phase = OWNED; state[0].rows = STORED_KEY; cells[0].replicas = STORED_KEY;
    copy_metadata(backups[0], state[0])
  }
  do
  CELL_STEPS(0) CELL_STEPS(1) PAIR_STEPS(0, 1) PAIR_STEPS(1, 0) RUN_STEPS(0, 0) RUN_STEPS(0, 1)
  OFFER_STEPS(0)
#if SEALS > 1
  OFFER_STEPS(1)
#endif
#if CELLS > 2
  CELL_STEPS(2) PAIR_STEPS(0, 2) PAIR_STEPS(2, 0) PAIR_STEPS(1, 2) PAIR_STEPS(2, 1) RUN_STEPS(0, 2)
#endif
#if COMMANDS > 1
  RUN_STEPS(1, 0) RUN_STEPS(1, 1)
#endif
  od
}
