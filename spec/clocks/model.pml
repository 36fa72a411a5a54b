/*
 * Time from a majority of the clocks (R27). Node 0 leads, and one node's clocks may be wrong. Each value is a clock's
 * error plus RIGHT, so time itself need not pass. Defining a WITHOUT_* macro restores a part of the earlier rule.
 */

#include "../common.pml"

#define NODES 3
#define RIGHT 2
#ifndef JUMPS
#define JUMPS 2
#endif
/* Log time, in units of what the leader's clock alone may add to it. */
#define JUMP_SIZE 3

/* Goals. */
mtype = { dated_by_median, dated_by_references, date_refused, rule_ran_beside_wrong_clock }

byte faulty, jump_count, log_time_error;
byte walls[NODES] = RIGHT;
byte references[NODES];               /* 0 means none. */
/* The leader's readings. It continues an estimate with its monotonic clock. */
byte reported[NODES], estimates[NODES], reported_references[NODES];
byte recent = 1;

#ifdef WITHOUT_RECENT_READINGS
#define COUNTS(n) (reported[n] != 0)
#else
#define COUNTS(n) HAS_BIT(recent, n)
#endif
#ifdef WITHOUT_REPORTED_TIME
#define IS_LATE(n) (estimates[n] > RIGHT)
#else
#define IS_LATE(n) (COUNTS(n) && reported[n] > RIGHT)
#endif

#define WALL_COUNT(time) ((walls[0] == time) + (COUNTS(1) && estimates[1] == time) + (COUNTS(2) && estimates[2] == time))
#define SUPPORTS(n, time) (COUNTS(n) && (estimates[n] == time || reported_references[n] == time))
#define IS_SUPPORTED(time) ((walls[0] == time || references[0] == time) + SUPPORTS(1, time) + SUPPORTS(2, time) >= 2)

inline jump_both_clocks() {
  jump_count++; walls[faulty]++;
  WHEN(references[faulty] != 0, references[faulty]++);
  if
  :: faulty == 0 ->
    recent = 1;
    WHEN(estimates[1] != 0, estimates[1]++); WHEN(estimates[2] != 0, estimates[2]++);
#ifdef WITHOUT_LOG_TIME_LIMIT
    log_time_error = log_time_error + JUMP_SIZE;
#else
    log_time_error++;
#endif
    REQUIRE(log_time_is_bounded, log_time_error <= jump_count)
  :: else
  fi
}

inline date_write(time) {
  REQUIRE(date_is_right, time == RIGHT);
  GOAL(dated_by_median, WALL_COUNT(time) >= 2 && walls[0] != RIGHT);
  GOAL(dated_by_references, WALL_COUNT(time) < 2);
  WHEN(WALL_COUNT(time) >= 2,
    references[0] = time; WHEN(COUNTS(1), references[1] = time); WHEN(COUNTS(2), references[2] = time))
}

#define STEP(guard, step) :: d_step { guard -> step }
#define FOLLOWER_STEPS(n) \
  STEP(true, reported[n] = walls[n]; estimates[n] = walls[n]; reported_references[n] = references[n]; \
    recent = recent | BIT(n)) \
  STEP(true, recent = recent & ~BIT(n)) \
  STEP(true, references[n] = 0)
#define TIME_STEPS(time) STEP(true, walls[faulty] = time) STEP(IS_SUPPORTED(time), date_write(time))

active proctype cluster() {
  do
  FOLLOWER_STEPS(1) FOLLOWER_STEPS(2)
  TIME_STEPS(RIGHT - 1) TIME_STEPS(RIGHT) TIME_STEPS(RIGHT + 1)
  STEP(true, references[0] = 0)
  STEP(jump_count < JUMPS, jump_both_clocks())
  /* Another clock goes wrong only after this one is right and its readings have aged, which the step delay ensures. */
  STEP(walls[faulty] == RIGHT && references[faulty] <= RIGHT && (faulty == 0 || !HAS_BIT(recent, faulty)),
    faulty = (faulty + 1) % NODES)
#ifdef WITHOUT_REFUSAL
  STEP(recent == 3 && walls[0] >= estimates[1], date_write(walls[0]))
#endif
  STEP(recent != 1, GOAL(date_refused, !IS_SUPPORTED(RIGHT));
    REQUIRE(nothing_expires_early, (walls[0] > RIGHT) + IS_LATE(1) + IS_LATE(2) < 2);
    GOAL(rule_ran_beside_wrong_clock, walls[0] > RIGHT))
  od
}
