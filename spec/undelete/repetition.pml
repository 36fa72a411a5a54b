/*
 * Which writes of one key RUNS runs of the same undelete command revert. A write gets its version ID when it begins, and
 * its date when it commits, from a clock that is up to SKEW behind the cluster's time. A put of another key can stay
 * undecided meanwhile.
 */

#define SKEW 1

/* Goals. */
mtype = { mistake_reverted_beside_slow_put, later_write_kept, slow_write_kept }

byte now = SKEW + 1, last_id, run_count;
/* The option --until, or 0 before the operator has chosen it. */
byte until;
/* The IDs of the key's undecided put and of the other key's, or 0. */
byte pending_id, slow_put_id;
/* The key's latest version, unless a run has reverted it. */
byte latest_id, latest_date;
bool follows_first_run, began_before_first_run;
byte first_run_id;

hidden byte is_protected;

inline commit_write(date) {
  latest_id = pending_id; latest_date = date; pending_id = 0;
  follows_first_run = run_count > 0; began_before_first_run = latest_id <= first_run_id
}

inline run_undelete() {
  WHEN(run_count == 0, first_run_id = last_id);
  run_count++;
#ifdef WITHOUT_UNTIL
  is_protected = latest_id > last_id;
#else
  is_protected = latest_date > until;
#endif
#ifdef WITHOUT_DATES_ONLY
  is_protected = is_protected || slow_put_id != 0 && latest_id > slow_put_id;
#endif
  WHEN(latest_id != 0,
    REQUIRE(later_write_survives, is_protected || !follows_first_run);
    REQUIRE(mistake_is_reverted, !is_protected || latest_date > until);
    GOAL(mistake_reverted_beside_slow_put, !is_protected && slow_put_id != 0 && latest_id > slow_put_id);
    GOAL(later_write_kept, follows_first_run);
    GOAL(slow_write_kept, follows_first_run && began_before_first_run));
  WHEN(!is_protected, latest_id = 0)
}

#if defined(WITHOUT_CLUSTER_TIME)
#define MAY_RUN true
#elif defined(WITHOUT_WAIT)
#define MAY_RUN (now > until)
#else
#define MAY_RUN (now > until + SKEW)
#endif

#define STEP(guard, step) :: d_step { guard -> step }

active proctype cluster() {
  do
  STEP(now < MAX_TIME, now++)
  STEP(last_id < WRITES && pending_id == 0, last_id++; pending_id = last_id)
  STEP(last_id < WRITES && slow_put_id == 0, last_id++; slow_put_id = last_id)
  STEP(slow_put_id != 0, slow_put_id = 0)
  STEP(pending_id != 0, commit_write(now))
  STEP(pending_id != 0, commit_write(now - SKEW))
  STEP(until == 0, until = now)
  STEP(until == 0, until = now + 2)
  STEP(until != 0 && run_count < RUNS && MAY_RUN, run_undelete())
  od
}
