/*
 * The barriers that order the events of a key across moves of its slot.
 *
 * There are 3 cells and 2 keys in separate slots, and a key's events are numbered from 1. Each cell trims its own
 * feed. One consumer starts from the oldest events, reads the cells' starts one after another, and stops when its
 * cursor has expired. No cell is restored. Defining a WITHOUT_* macro removes one rule.
 */

#include "../common.pml"

#define CELLS 3
#define KEYS 2
#ifndef PUTS
#define PUTS 3
#endif
#ifndef MOVES
#define MOVES 2
#endif
#define CAPACITY (PUTS + MOVES)
#define ALL_CELLS (BIT(CELLS) - 1)

/* Goals. */
mtype = { followed_all_moves, skipped_orphaned_events, waited_at_barrier }

/* A position is the number of events that precede it. */
typedef Barriers { byte positions[CELLS] }
/* number is 0 in a barrier. */
typedef Event { unsigned key : 1; unsigned number : 3; Barriers barriers }
typedef Feed { byte start, end; Event events[CAPACITY]; Barriers start_barriers, end_barriers }

Feed feeds[CELLS];
byte owners[KEYS], put_counts[KEYS], move_count;
/* The move in progress. */
bit is_sealed, moving_key;
Barriers offer;

/* The cells whose start the consumer has read, its cursor, and the last number that it has received for each key. */
byte started_mask, cursor[CELLS], received[KEYS];

hidden byte i, j, is_passable, has_passable, has_unread;

#define HEAD(n) feeds[n].events[cursor[n]]
#define IS_CURRENT(n) (cursor[n] >= feeds[n].start)
#define IS_READING (started_mask == ALL_CELLS && IS_CURRENT(0) && IS_CURRENT(1) && IS_CURRENT(2))

inline merge_barriers(to, from) {
  for (j : 0 .. CELLS - 1) { to.positions[j] = MAX(to.positions[j], from.positions[j]) }
}

inline check_head(n) {
  is_passable = cursor[n] < feeds[n].end;
#ifndef WITHOUT_WAIT_AT_BARRIER
  for (j : 0 .. CELLS - 1) { is_passable = is_passable && cursor[j] >= HEAD(n).barriers.positions[j] }
#endif
}

inline check_state() {
  has_passable = false; has_unread = false;
  for (i : 0 .. CELLS - 1) {
    check_head(i);
    has_passable = has_passable || is_passable; has_unread = has_unread || cursor[i] < feeds[i].end;
    GOAL(waited_at_barrier, IS_READING && cursor[i] < feeds[i].end && !is_passable)
  }
  REQUIRE(consumer_makes_progress, !IS_READING || !has_unread || has_passable);
  GOAL(followed_all_moves, IS_READING && !has_unread && move_count == MOVES && received[0] == PUTS)
}

inline put_key(k) {
  i = owners[k]; put_counts[k]++;
  feeds[i].events[feeds[i].end].key = k; feeds[i].events[feeds[i].end].number = put_counts[k]; feeds[i].end++
}

inline record_offer(n) {
#ifndef WITHOUT_INHERITED_POSITIONS
  merge_barriers(offer, feeds[n].end_barriers);
#endif
  offer.positions[n] = feeds[n].end
}

inline seal_slot(k) {
  is_sealed = true; moving_key = k; move_count++; record_offer(owners[k])
}

inline activate_slot(n) {
  merge_barriers(feeds[n].end_barriers, offer);
#ifdef WITHOUT_INHERITED_POSITIONS
  merge_barriers(feeds[n].events[feeds[n].end].barriers, offer);
#else
  merge_barriers(feeds[n].events[feeds[n].end].barriers, feeds[n].end_barriers);
#endif
  feeds[n].end++; owners[moving_key] = n; is_sealed = false; moving_key = 0;
  for (j : 0 .. CELLS - 1) { offer.positions[j] = 0 }
}

inline trim_feed(n) {
#ifndef WITHOUT_DISCARDED_BARRIERS
  merge_barriers(feeds[n].start_barriers, feeds[n].events[feeds[n].start].barriers);
#endif
  feeds[n].start++
}

inline read_start(n) {
  started_mask = started_mask | BIT(n); cursor[n] = MAX(cursor[n], feeds[n].start);
  for (j : 0 .. CELLS - 1) {
    GOAL(skipped_orphaned_events, feeds[n].start_barriers.positions[j] > feeds[j].start);
    cursor[j] = MAX(cursor[j], feeds[n].start_barriers.positions[j])
  }
}

inline take_event(n) {
  check_head(n);
  WHEN(is_passable,
    WHEN(HEAD(n).number != 0,
      REQUIRE(events_of_a_key_are_consecutive, received[HEAD(n).key] == 0 || HEAD(n).number == received[HEAD(n).key] + 1);
      received[HEAD(n).key] = HEAD(n).number);
    cursor[n]++)
}

#define STEP(guard, step) :: d_step { guard -> step; check_state(); skip }

#ifdef WITHOUT_SEAL_BEFORE_OFFER
#define IS_WRITABLE(k) true
#else
#define IS_WRITABLE(k) (!is_sealed || moving_key != k)
#endif
#define KEY_STEPS(k) \
  STEP(put_counts[0] + put_counts[1] < PUTS && IS_WRITABLE(k), put_key(k)) \
  STEP(move_count < MOVES && !is_sealed, seal_slot(k))
#define CELL_STEPS(n) \
  STEP(is_sealed && owners[moving_key] != n, activate_slot(n)) \
  STEP(feeds[n].start < feeds[n].end, trim_feed(n)) \
  STEP(!HAS_BIT(started_mask, n), read_start(n)) \
  STEP(IS_READING && cursor[n] < feeds[n].end, take_event(n))

active proctype cluster() {
  owners[1] = 1;
end:
  do
  KEY_STEPS(0) KEY_STEPS(1) CELL_STEPS(0) CELL_STEPS(1) CELL_STEPS(2)
  od
}
