/*
 * The settings of one bucket and one access key in 3 cells, of which cell 0 is the home cell (R32).
 *
 * A cell is one linearizable log. A step that is not taken stands for a cell that is down, and a delivery can arrive
 * late or repeatedly. The home cell's leader can be replaced at any time, and then forgets its counts. Clients read the
 * configuration from any cell. Defining a WITHOUT_* macro removes one rule.
 */

#include "../common.pml"

#ifndef CHANGES
#define CHANGES 4
#endif
#define CELLS 3
#define ALL_CELLS 7

/* The records. */
#define NO_RECORD 0
#define BUCKET 1
#define CLOSING 2
#define KEY 3

/* The values of BUCKET. */
#define ABSENT 0
#define UNVERSIONED 1
#define VERSIONED 2

/* Goals. */
mtype = { deleted_after_put, reopened, revoked_before_delivery, read_beside_home, confirmed_without_home }

typedef Cell { byte revision, undelivered, value[4]; bool has_rows, has_tombstone }
typedef Delivery { byte record, value }

Cell cells[CELLS];
Delivery deliveries[CHANGES + 1];
/* The cells that the leader has found empty since it closed the bucket. */
byte empty_mask;
/* What clients have been told. */
bool has_seen_versioning, has_put, is_revocation_sent;
byte revoked_mask;

hidden byte i, j;

#define HOME cells[0]
#define IS_DELIVERED (cells[1].revision == HOME.revision && cells[2].revision == HOME.revision)
#ifdef WITHOUT_ONE_AT_A_TIME
#define MAY_CHANGE (HOME.revision < CHANGES)
#else
#define MAY_CHANGE (HOME.revision < CHANGES && HOME.undelivered == NO_RECORD)
#endif

inline install(n, changed_record, new_value) {
  cells[n].value[changed_record] = new_value;
  WHEN(changed_record == BUCKET && new_value == ABSENT,
    REQUIRE(no_lost_object, !cells[n].has_rows); cells[n].value[CLOSING] = false);
#ifndef WITHOUT_TOMBSTONE
  WHEN(cells[n].has_tombstone, cells[n].value[KEY] = false);
#endif
  cells[n].undelivered = changed_record
}

inline change(changed_record, new_value) {
  install(0, changed_record, new_value);
  HOME.revision++; empty_mask = 0;
  deliveries[HOME.revision].record = changed_record; deliveries[HOME.revision].value = HOME.value[changed_record]
}

inline check_state() {
  for (i : 0 .. CELLS - 1) {
    /* A delete in such a cell would destroy the version that the client expects it to keep. */
    REQUIRE(versioning_holds, !has_seen_versioning || cells[i].value[BUCKET] != UNVERSIONED);
    REQUIRE(revocation_is_final, !HAS_BIT(revoked_mask, i) || !cells[i].value[KEY]);
    WHEN(IS_DELIVERED, REQUIRE(cells_converge, cells[i].value[BUCKET] == HOME.value[BUCKET]))
  }
}

#define STEP(guard, step) :: d_step { guard -> step; check_state(); skip }

#if defined(WITHOUT_READ_REFUSAL)
#define SHOWS_BUCKET(n) true
#elif defined(WITHOUT_REFUSAL_BESIDE_HOME)
#define SHOWS_BUCKET(n) (n != 0 || cells[n].undelivered != BUCKET)
#else
#define SHOWS_BUCKET(n) (cells[n].undelivered != BUCKET)
#endif
#ifdef WITHOUT_CLOSING
#define TAKES_WRITES(n) true
#else
#define TAKES_WRITES(n) (!cells[n].value[CLOSING])
#endif
#ifdef WITHOUT_SECOND_COUNT
#define MAY_DELETE true
#else
#define MAY_DELETE (empty_mask == ALL_CELLS)
#endif
#ifdef WITHOUT_REVISION_CHECK
#define ACCEPTS(n, r) (r <= HOME.revision)
#else
#define ACCEPTS(n, r) (r <= HOME.revision && r == cells[n].revision + 1)
#endif
#ifdef WITHOUT_DELIVERY_BEFORE_COUNT
#define MAY_COUNT HOME.value[CLOSING]
#else
#define MAY_COUNT (HOME.value[CLOSING] && HOME.undelivered == NO_RECORD)
#endif

#define CELL_STEPS(n) \
  STEP(cells[n].value[BUCKET] != ABSENT && TAKES_WRITES(n) && !cells[n].has_rows, \
    cells[n].has_rows = true; has_put = true) \
  STEP(cells[n].has_rows, cells[n].has_rows = false) \
  STEP(SHOWS_BUCKET(n) && cells[n].value[BUCKET] == VERSIONED, \
    has_seen_versioning = true; GOAL(read_beside_home, n != 0 && HOME.undelivered == BUCKET)) \
  STEP(MAY_COUNT && !cells[n].has_rows, empty_mask = empty_mask | BIT(n)) \
  STEP(is_revocation_sent, GOAL(revoked_before_delivery, !cells[n].value[KEY] && HOME.value[KEY]); \
    cells[n].has_tombstone = true; cells[n].value[KEY] = false; revoked_mask = revoked_mask | BIT(n))

#define DELIVERY_STEP(n, r) \
  STEP(ACCEPTS(n, r), j = deliveries[r].record; install(n, j, deliveries[r].value); \
    cells[n].revision = MAX(cells[n].revision, r))

/* A cell beside the home cell confirms a change once the third cell has it. */
#define FOLLOWER_STEPS(n) \
  DELIVERY_STEP(n, 1) DELIVERY_STEP(n, 2) DELIVERY_STEP(n, 3) DELIVERY_STEP(n, 4) \
  DELIVERY_STEP(n, 5) DELIVERY_STEP(n, 6) \
  STEP(cells[3 - n].revision >= cells[n].revision, GOAL(confirmed_without_home, HOME.undelivered != NO_RECORD); \
    cells[n].undelivered = NO_RECORD)

active proctype cluster() {
  d_step { for (i : 0 .. CELLS - 1) { cells[i].value[BUCKET] = UNVERSIONED } }
  do
  STEP(MAY_CHANGE && HOME.value[BUCKET] == ABSENT, has_seen_versioning = false; change(BUCKET, UNVERSIONED))
  STEP(MAY_CHANGE && HOME.value[BUCKET] == UNVERSIONED && !HOME.value[CLOSING], change(BUCKET, VERSIONED))
  STEP(MAY_CHANGE && !HOME.value[KEY] && !is_revocation_sent, change(KEY, true))
  STEP(MAY_CHANGE && HOME.value[BUCKET] != ABSENT && !HOME.value[CLOSING], change(CLOSING, true))
  STEP(MAY_CHANGE && HOME.value[CLOSING], GOAL(reopened, cells[2].has_rows); change(CLOSING, false))
  STEP(MAY_CHANGE && HOME.value[CLOSING] && MAY_DELETE && !HOME.has_rows,
    GOAL(deleted_after_put, has_put); has_seen_versioning = false; change(BUCKET, ABSENT))
  /* The acknowledgment of a change. */
  STEP(IS_DELIVERED, HOME.undelivered = NO_RECORD)
  STEP(true, empty_mask = 0)
  STEP(HOME.value[KEY], is_revocation_sent = true)
  CELL_STEPS(0) CELL_STEPS(1) CELL_STEPS(2)
  FOLLOWER_STEPS(1) FOLLOWER_STEPS(2)
  od
}
