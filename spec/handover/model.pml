/*
 * The move of one slot with one key between cells (R30, R31).
 *
 * A cell is one linearizable log, so a crash or an election is only a delay. Each message can arrive late, repeatedly
 * or never. Clients send any request to any cell, which covers every stale map. The copying command is arbitrary: it
 * imports any value that the key has ever had. Request 1 is a delete, and the others are puts.
 */

#include "../common.pml"

#ifndef CELLS
#define CELLS 2
#endif
#ifndef READER
#define READER 0
#endif
#define LOOKUP 1
#define LISTING 2

/* Each of these replaces one rule with an incorrect one. */
#ifndef CHECKS_ONLY_AT_PREPARE
#define CHECKS_ONLY_AT_PREPARE 0
#endif
#ifndef SEAL_KEEPS_IN_DOUBT
#define SEAL_KEEPS_IN_DOUBT 0
#endif
#ifndef PREPARES_IN_ANY_PHASE
#define PREPARES_IN_ANY_PHASE 0
#endif
#ifndef EXPIRY_IGNORES_SEAL
#define EXPIRY_IGNORES_SEAL 0
#endif
#ifndef OMITS_DIGEST
#define OMITS_DIGEST 0
#endif
#ifndef IMPORTS_AFTER_ACCEPT
#define IMPORTS_AFTER_ACCEPT 0
#endif
#ifndef ACTIVATES_WITHOUT_RELEASE
#define ACTIVATES_WITHOUT_RELEASE 0
#endif
#ifndef SOURCE_RESUMES_AFTER_TIMEOUT
#define SOURCE_RESUMES_AFTER_TIMEOUT 0
#endif
#ifndef DESTINATION_REVERTS_AFTER_TIMEOUT
#define DESTINATION_REVERTS_AFTER_TIMEOUT 0
#endif
#ifndef VOTE_OMITS_EPOCH
#define VOTE_OMITS_EPOCH 0
#endif
#ifndef OMITS_OUTCOMES
#define OMITS_OUTCOMES 0
#endif
#ifndef COPIES_ONLY_NEW_OUTCOMES
#define COPIES_ONLY_NEW_OUTCOMES 0
#endif
#ifndef SKIPS_SLOTLESS_OUTCOMES
#define SKIPS_SLOTLESS_OUTCOMES 0
#endif
#ifndef RESOLVES_BY_OWNERSHIP
#define RESOLVES_BY_OWNERSHIP 0
#endif
#ifndef DROP_IGNORES_PHASE
#define DROP_IGNORES_PHASE 0
#endif
#ifndef LOOKUP_CHECKS_ONLY_BEFORE
#define LOOKUP_CHECKS_ONLY_BEFORE 0
#endif
#ifndef LOOKUP_CHECKS_ONLY_AFTER
#define LOOKUP_CHECKS_ONLY_AFTER 0
#endif
#ifndef LOOKUP_OMITS_EPOCH
#define LOOKUP_OMITS_EPOCH 0
#endif
#ifndef RELEASE_HAS_NO_READ_SCOPE
#define RELEASE_HAS_NO_READ_SCOPE 0
#endif
#ifndef LISTING_OMITS_COVERAGE
#define LISTING_OMITS_COVERAGE 0
#endif

/* A value is ABSENT_VALUE, INITIAL_VALUE, or FIRST_PUT_VALUE plus the index of the request that wrote it. */
#define ABSENT_VALUE 0
#define INITIAL_VALUE 1
#define FIRST_PUT_VALUE 2
#define DELETE_REQUEST 1

#define ABSENT 0
#define IMPORTING 1
#define ACCEPTED 2
#define OWNED 3
#define EXPORTING 4
#define SEALED 5
#define RELEASED 6
#define DROPPING 7

/* Goals. */
mtype = { moved, moved_back, moved_twice, retry_answered_after_move, read_after_move }

typedef Cell {
  byte phase, peer, move, epoch, row;
  /* By value. */
  byte replicas;
  /* By request. early has the transactions in doubt whose IDs precede the last Activate. */
  byte outcomes, slotless_outcomes, in_doubt, early;
  /* The requests whose outcomes are stored, in order, and the position in its peer's list that the cell has copied. */
  byte outcome_list[REQUESTS], outcome_count, outcome_cursor;
  bool has_slot_table, has_lagging_follower, has_delayed_drop
}

/* The offer of one Seal, with the replies that have been sent for it. */
typedef Attempt {
  byte source, destination, move, epoch, row, outcome_end;
  bool has_vote, has_release, has_abort
}

Cell cells[CELLS];
Attempt attempts[ATTEMPTS];
byte move_count, attempt_count;

/* allowed_values has the values that the key has had since the read began, and is 0 without a read. */
byte read_step, read_cell, read_epoch, read_value, allowed_values, asked_cells, coverage_count;

/* The specification, which no rule reads. */
byte expected_value = INITIAL_VALUE, past_values = 3, applied_requests, activation_count;

hidden byte other, owner_count, request_index;

#define IS_WRITABLE(c) (cells[c].phase == OWNED || cells[c].phase == EXPORTING)
#define IS_READABLE(c) (IS_WRITABLE(c) || cells[c].phase == SEALED)
#define IS_SERVING(c) (IS_READABLE(c) || cells[c].has_lagging_follower)
#define PEER(c) cells[cells[c].peer]

/* The earliest erasure is the worst case, so every step ends with it (R6). */
inline finish_step() {
  owner_count = 0;
  for (other : 0 .. CELLS - 1) {
    cells[other].replicas = cells[other].replicas & (cells[other].in_doubt << FIRST_PUT_VALUE |
      (IS_READABLE(other) || !RESOLVES_BY_OWNERSHIP -> BIT(cells[other].row) : 0));
    owner_count = owner_count + IS_READABLE(other)
  }
  REQUIRE(one_owner, owner_count <= 1);
  for (other : 0 .. CELLS - 1) {
    if
    :: IS_READABLE(other) ->
      REQUIRE(owner_has_last_write, cells[other].row == expected_value);
      REQUIRE(no_live_replica_erased, expected_value == ABSENT_VALUE || HAS_BIT(cells[other].replicas, expected_value))
    :: cells[other].phase == ACCEPTED && PEER(other).phase == RELEASED && PEER(other).epoch == cells[other].epoch ->
      owner_count++
    :: else
    fi
  }
  REQUIRE(slot_keeps_an_owner, owner_count > 0);
  GOAL(moved, activation_count == 1 && applied_requests == BIT(REQUESTS) - 1);
  GOAL(moved_twice, activation_count == 2);
  GOAL(moved_back, activation_count == 2 && cells[0].phase == OWNED)
}

inline store_outcome(c, request) {
  cells[c].outcomes = cells[c].outcomes | BIT(request);
  cells[c].outcome_list[cells[c].outcome_count] = request;
  cells[c].outcome_count++
}

inline apply_write(c, request, value) {
  REQUIRE(at_most_once, !HAS_BIT(applied_requests, request));
  store_outcome(c, request);
  WHEN(!cells[c].has_slot_table, cells[c].slotless_outcomes = cells[c].slotless_outcomes | BIT(request));
  cells[c].row = value; expected_value = value;
  past_values = past_values | BIT(value); applied_requests = applied_requests | BIT(request);
  WHEN(allowed_values != 0, allowed_values = allowed_values | BIT(value))
}

inline prepare_put(c, request) {
  cells[c].in_doubt = cells[c].in_doubt | BIT(request);
  cells[c].replicas = cells[c].replicas | BIT(FIRST_PUT_VALUE + request)
}

inline end_transaction(c, request) {
  cells[c].in_doubt = cells[c].in_doubt & ~BIT(request);
  cells[c].early = cells[c].early & ~BIT(request)
}

inline commit_put(c, request) {
  REQUIRE(version_order, !HAS_BIT(cells[c].early, request) || cells[c].row < FIRST_PUT_VALUE);
  end_transaction(c, request);
  apply_write(c, request, FIRST_PUT_VALUE + request)
}

inline begin_import(c, source_cell) {
  move_count++;
  cells[c].phase = IMPORTING; cells[c].peer = source_cell; cells[c].move = move_count;
  cells[c].outcome_cursor = (COPIES_ONLY_NEW_OUTCOMES -> cells[source_cell].outcome_count : 0)
}

inline begin_export(c, destination_cell) {
  cells[c].phase = EXPORTING; cells[c].peer = destination_cell; cells[c].move = cells[destination_cell].move;
  cells[c].has_slot_table = true
}

inline import_value(c, value) {
  cells[c].row = value;
  WHEN(value != ABSENT_VALUE, cells[c].replicas = cells[c].replicas | BIT(value))
}

inline import_outcome(c) {
  request_index = PEER(c).outcome_list[cells[c].outcome_cursor];
  cells[c].outcome_cursor++;
  WHEN(!HAS_BIT(cells[c].outcomes, request_index) &&
    !(SKIPS_SLOTLESS_OUTCOMES && HAS_BIT(PEER(c).slotless_outcomes, request_index)), store_outcome(c, request_index))
}

inline seal(c) {
  cells[c].phase = SEALED; cells[c].epoch++;
  WHEN(!SEAL_KEEPS_IN_DOUBT && !CHECKS_ONLY_AT_PREPARE, cells[c].in_doubt = 0; cells[c].early = 0);
  attempts[attempt_count].source = c; attempts[attempt_count].destination = cells[c].peer;
  attempts[attempt_count].move = cells[c].move; attempts[attempt_count].epoch = cells[c].epoch;
  attempts[attempt_count].row = cells[c].row; attempts[attempt_count].outcome_end = cells[c].outcome_count;
  attempt_count++
}

inline finish_read(is_answered) {
  REQUIRE(no_stale_read, !(is_answered) || HAS_BIT(allowed_values, read_value));
  GOAL(read_after_move, (is_answered) && activation_count > 0);
  read_step = 0; read_cell = 0; read_epoch = 0; read_value = 0; allowed_values = 0; asked_cells = 0; coverage_count = 0
}

#define STEP(guard, step) :: d_step { guard -> step; finish_step() }

#define IS_NEW(c, request) (request < REQUESTS && !HAS_BIT(cells[c].outcomes, request))
#define PUT_STEPS(c, request) \
  STEP(IS_NEW(c, request) && !HAS_BIT(cells[c].in_doubt, request) && (IS_WRITABLE(c) || PREPARES_IN_ANY_PHASE), \
    prepare_put(c, request)) \
  STEP(HAS_BIT(cells[c].in_doubt, request), end_transaction(c, request)) \
  STEP(HAS_BIT(cells[c].in_doubt, request) && IS_NEW(c, request) && (IS_WRITABLE(c) || CHECKS_ONLY_AT_PREPARE), \
    commit_put(c, request))

#define PEER_STEPS(c, peer_cell) \
  STEP(cells[c].phase == ABSENT && move_count < MOVES && cells[peer_cell].phase == OWNED, begin_import(c, peer_cell)) \
  STEP(cells[c].phase == OWNED && cells[peer_cell].phase == IMPORTING && cells[peer_cell].peer == c && \
    cells[peer_cell].move != cells[c].move, begin_export(c, peer_cell)) \
  STEP(cells[c].phase == RELEASED && IS_READABLE(peer_cell) && cells[peer_cell].epoch > cells[c].epoch, \
    cells[c].phase = DROPPING)

#define TAKES_IMPORTS(c) (cells[c].phase == IMPORTING || cells[c].phase == ACCEPTED && IMPORTS_AFTER_ACCEPT)
#define IMPORT_STEP(c, value) \
  STEP(TAKES_IMPORTS(c) && HAS_BIT(past_values, value) && cells[c].row != value, import_value(c, value))

/* A lookup reads the row apart from the slot's state, because the row cache reads no snapshot. A listing does not. */
#define READ_STEPS(c) \
  STEP(READER == LOOKUP && allowed_values != 0 && read_step == 0 && (IS_SERVING(c) || LOOKUP_CHECKS_ONLY_AFTER), \
    read_step = 1; read_cell = c; read_epoch = cells[c].epoch) \
  STEP(READER == LISTING && allowed_values != 0 && !HAS_BIT(asked_cells, c), \
    asked_cells = asked_cells | BIT(c); WHEN(IS_READABLE(c), coverage_count++; read_value = cells[c].row))

#define CELL_STEPS(c) \
  PUT_STEPS(c, 0) PUT_STEPS(c, 2) READ_STEPS(c) \
  STEP(IS_NEW(c, DELETE_REQUEST) && (IS_WRITABLE(c) || cells[c].phase == SEALED && EXPIRY_IGNORES_SEAL), \
    apply_write(c, DELETE_REQUEST, ABSENT_VALUE)) \
  STEP(IS_WRITABLE(c) && c != 0 && cells[c].outcomes & cells[0].slotless_outcomes, \
    GOAL(retry_answered_after_move, true)) \
  IMPORT_STEP(c, 0) IMPORT_STEP(c, 1) IMPORT_STEP(c, 2) IMPORT_STEP(c, 4) \
  STEP(TAKES_IMPORTS(c) && cells[c].outcome_cursor < PEER(c).outcome_count, import_outcome(c)) \
  STEP(cells[c].phase == EXPORTING, cells[c].phase = OWNED) \
  STEP(cells[c].phase == EXPORTING && attempt_count < ATTEMPTS, seal(c)) \
  STEP(cells[c].phase == SEALED, cells[c].phase = EXPORTING; cells[c].epoch++) \
  STEP(cells[c].phase == IMPORTING, cells[c].phase = DROPPING; cells[c].outcome_cursor = 0) \
  STEP(cells[c].phase == ACCEPTED && DESTINATION_REVERTS_AFTER_TIMEOUT, cells[c].phase = IMPORTING) \
  STEP(cells[c].phase == RELEASED && SOURCE_RESUMES_AFTER_TIMEOUT, cells[c].phase = OWNED) \
  STEP(cells[c].phase == DROPPING, \
    cells[c].phase = ABSENT; cells[c].row = ABSENT_VALUE; cells[c].has_delayed_drop = DROP_IGNORES_PHASE) \
  STEP(cells[c].has_delayed_drop, cells[c].row = ABSENT_VALUE; cells[c].has_delayed_drop = false) \
  STEP(cells[c].has_lagging_follower, cells[c].has_lagging_follower = false)

#define SOURCE(a) cells[attempts[a].source]
#define DESTINATION(a) cells[attempts[a].destination]
#define HAS_EPOCH(cell, a) (cell.move == attempts[a].move && cell.epoch == attempts[a].epoch)
#define MATCHES_VOTE(a) (HAS_EPOCH(SOURCE(a), a) || VOTE_OMITS_EPOCH && SOURCE(a).move == attempts[a].move)
#define IS_ACCEPTED(a) (a < attempt_count && DESTINATION(a).phase == ACCEPTED && HAS_EPOCH(DESTINATION(a), a))

#define ATTEMPT_STEPS(a) \
  STEP(a < attempt_count && DESTINATION(a).phase == IMPORTING && DESTINATION(a).move == attempts[a].move && \
    DESTINATION(a).epoch < attempts[a].epoch && (DESTINATION(a).row == attempts[a].row || OMITS_DIGEST) && \
    (DESTINATION(a).outcome_cursor >= attempts[a].outcome_end || OMITS_OUTCOMES), \
    DESTINATION(a).phase = ACCEPTED; DESTINATION(a).epoch = attempts[a].epoch; attempts[a].has_vote = true) \
  STEP(attempts[a].has_vote && SOURCE(a).phase == SEALED && MATCHES_VOTE(a), \
    SOURCE(a).phase = RELEASED; SOURCE(a).has_lagging_follower = RELEASE_HAS_NO_READ_SCOPE) \
  STEP(IS_ACCEPTED(a) && SOURCE(a).phase == RELEASED && MATCHES_VOTE(a), attempts[a].has_release = true) \
  STEP(IS_ACCEPTED(a) && !((SOURCE(a).phase == SEALED || SOURCE(a).phase == RELEASED) && MATCHES_VOTE(a)), \
    attempts[a].has_abort = true) \
  STEP(IS_ACCEPTED(a) && (attempts[a].has_release || ACTIVATES_WITHOUT_RELEASE), \
    DESTINATION(a).phase = OWNED; DESTINATION(a).epoch++; DESTINATION(a).early = DESTINATION(a).in_doubt; \
    DESTINATION(a).outcome_cursor = 0; activation_count++) \
  STEP(IS_ACCEPTED(a) && attempts[a].has_abort, DESTINATION(a).phase = IMPORTING)

active proctype cluster() {
  d_step {
    cells[0].phase = OWNED; cells[0].row = INITIAL_VALUE; cells[0].replicas = BIT(INITIAL_VALUE);
    for (other : 1 .. CELLS - 1) { cells[other].has_slot_table = true }
    skip
  }
  do
  CELL_STEPS(0) CELL_STEPS(1) PEER_STEPS(0, 1) PEER_STEPS(1, 0)
#if CELLS > 2
  CELL_STEPS(2) PEER_STEPS(0, 2) PEER_STEPS(2, 0) PEER_STEPS(1, 2) PEER_STEPS(2, 1)
#endif
  ATTEMPT_STEPS(0) ATTEMPT_STEPS(1)
#if ATTEMPTS > 2
  ATTEMPT_STEPS(2)
#endif
  STEP(READER != 0 && allowed_values == 0, allowed_values = BIT(expected_value))
  STEP(read_step == 1, read_step = 2; read_value = cells[read_cell].row)
  STEP(read_step == 2, finish_read(LOOKUP_CHECKS_ONLY_BEFORE || IS_SERVING(read_cell) &&
    (cells[read_cell].epoch == read_epoch || LOOKUP_OMITS_EPOCH || LOOKUP_CHECKS_ONLY_AFTER)))
  STEP(asked_cells == BIT(CELLS) - 1, finish_read(coverage_count == 1 || LISTING_OMITS_COVERAGE))
  od
}
