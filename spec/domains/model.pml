/*
 * Failure domains (R21) for one chunk, while volumes join, fail, return, drain and change their domain.
 * Each step is one applied command or one action of the leader, whose view may be outdated when its
 * command applies. A copy may pick any replica and any active destination, which covers repair, drain,
 * separation and rebalance. Defining a WITHOUT_* macro removes one rule.
 */

#include "../common.pml"

#define VOLUMES 6
#define DOMAINS 3
#define NONE VOLUMES
#ifndef EVENTS                        /* Changes of the volumes. */
#define EVENTS 2
#endif
#ifndef JOBS                          /* Copies in doubt at one time. */
#define JOBS 2
#endif
#ifndef RELABELS                      /* 1 lets a volume register in another domain. */
#define RELABELS 0
#endif

#define ABSENT 0
#define ACTIVE 1
#define LOST 2
#define DRAINING 3

/* Goals. */
mtype = { put_in_two_domains, put_refused_by_apply, copy_refused_by_apply, separated, copy_to_new_volume,
          recounted, recount_refused }

byte state[VOLUMES], domain[VOLUMES], event_count;
byte chunk;                           /* The set of volumes that the row names, or 0. */
byte prepared;                        /* The set of volumes of a put in doubt, or 0. */
byte replaced[JOBS] = NONE, destination[JOBS] = NONE;

/* The logged count, and the leader's recount. */
byte shared_count;
bool is_counted = true;
bool is_scanning, has_read_row, was_found, was_added, has_new_generation;

/* The volumes that a step has chosen. They are not hidden, because the search must restore them. */
byte first, second, third;
hidden byte k, after;

#define DOMAIN_IF(set, v) (HAS_BIT(set, v) << domain[v])
#define SPAN(set) COUNT_DOMAINS(DOMAIN_IF(set, 0) | DOMAIN_IF(set, 1) | DOMAIN_IF(set, 2) | \
                                DOMAIN_IF(set, 3) | DOMAIN_IF(set, 4) | DOMAIN_IF(set, 5))
/* Two bits for each of the 8 sets of domains hold its size. */
#define COUNT_DOMAINS(mask) ((59796 >> (2 * (mask))) & 3)
#define IN_STATE(s) ((state[0] == s) | (state[1] == s) << 1 | (state[2] == s) << 2 | \
                     (state[3] == s) << 3 | (state[4] == s) << 4 | (state[5] == s) << 5)
#define IS_SHARED(set) (set != 0 && SPAN(set) < 3)

hidden byte counted, not_lost, domain_count, merges_names, merges_not_lost, is_allowed;

inline count_domains() {
  counted = IN_STATE(ACTIVE) | IN_STATE(LOST);
  domain_count = SPAN(counted)
}

inline judge_put(set) {
  count_domains();
  is_allowed = domain_count < 3 || SPAN(set) >= 2
}

inline judge_copy(from, to) {
  count_domains();
  after = chunk & ~BIT(from) | BIT(to);
  merges_names = domain_count >= 2 && SPAN(chunk) > 1 && SPAN(after) == 1;
  not_lost = chunk & ~IN_STATE(LOST);
  merges_not_lost = domain_count >= 2 && SPAN(not_lost) > 1;
  not_lost = after & ~IN_STATE(LOST);
  merges_not_lost = merges_not_lost && SPAN(not_lost) == 1;
#if defined(WITHOUT_COPY_GUARD)
  is_allowed = true
#elif defined(WITHOUT_GUARD_OF_NOT_LOST)
  is_allowed = !merges_names
#elif defined(WITHOUT_GUARD_OF_NAMES)
  is_allowed = !merges_not_lost
#else
  is_allowed = !merges_names && !merges_not_lost
#endif
}

inline set_chunk(set) {
  WHEN(IS_SHARED(chunk) && shared_count > 0, shared_count--);
  chunk = set;
  WHEN(IS_SHARED(chunk), shared_count = MIN(shared_count + 1, 2); was_added = is_scanning)
}

inline choose_volume(result) {
  if :: result = 0 :: result = 1 :: result = 2 :: result = 3 :: result = 4 :: result = 5 fi
}

inline prepare_put() {
  choose_volume(first); choose_volume(second); choose_volume(third);
  d_step {
    after = BIT(first) | BIT(second) | BIT(third);
    judge_put(after);
#ifdef WITHOUT_PUT_RULE
    is_allowed = true;
#endif
    WHEN(first < second && second < third && (after & ~IN_STATE(ACTIVE)) == 0 && is_allowed, prepared = after);
    first = 0; second = 0; third = 0
  }
}

inline commit_put() {
  judge_put(prepared);
  GOAL(put_refused_by_apply, !is_allowed);
#if defined(WITHOUT_PUT_RULE) || defined(WITHOUT_PUT_CHECK_IN_APPLY)
  is_allowed = true;
#endif
  WHEN(is_allowed && (prepared & IN_STATE(LOST)) == 0, set_chunk(prepared));
  REQUIRE(put_spans_two_domains, chunk == 0 || domain_count < 3 || SPAN(chunk) >= 2);
  GOAL(put_in_two_domains, domain_count == 3 && SPAN(chunk) == 2);
  prepared = 0
}

inline prepare_copy(job) {
  choose_volume(first); choose_volume(second);
  d_step {
    judge_copy(first, second);
    WHEN(HAS_BIT(chunk, first) && !HAS_BIT(chunk, second) && state[second] == ACTIVE && is_allowed,
         replaced[job] = first; destination[job] = second);
    first = 0; second = 0
  }
}

inline commit_copy(job) {
  first = replaced[job]; second = destination[job];
  replaced[job] = NONE; destination[job] = NONE;
  if
  :: HAS_BIT(chunk, first) && !HAS_BIT(chunk, second) && state[second] != LOST ->
    judge_copy(first, second);
    GOAL(copy_refused_by_apply, !is_allowed);
#ifdef WITHOUT_COPY_CHECK_IN_APPLY
    is_allowed = true;
#endif
    if
    :: is_allowed ->
      REQUIRE(names_span_two_domains, !merges_names);
      REQUIRE(replicas_not_lost_span_two_domains, !merges_not_lost);
      GOAL(separated, SPAN(chunk) == 2 && SPAN(after) == 3);
      GOAL(copy_to_new_volume, second == VOLUMES - 1);
      set_chunk(after)
    :: else
    fi
  :: else
  fi;
  first = 0; second = 0
}

inline change_volume() {
  choose_volume(first);
  if
  :: state[first] == ABSENT || state[first] == LOST || state[first] == DRAINING -> state[first] = ACTIVE
  :: state[first] == ACTIVE -> state[first] = LOST
  :: state[first] == ACTIVE || state[first] == LOST -> state[first] = DRAINING
  :: state[first] == DRAINING && !HAS_BIT(chunk | prepared, first) &&
     destination[0] != first && destination[JOBS - 1] != first -> state[first] = ABSENT
  :: RELABELS && state[first] == ACTIVE ->
    domain[first] = (domain[first] + 1) % DOMAINS;
#ifndef WITHOUT_RECOUNT
    WHEN(HAS_BIT(chunk, first), is_counted = false; shared_count = 0; has_new_generation = is_scanning)
#endif
  fi;
  first = 0;
  event_count++
}

inline log_recount() {
#ifdef WITHOUT_GENERATION
  has_new_generation = false;
#endif
#ifdef WITHOUT_ADDED_COUNT
  was_added = false;
#endif
  GOAL(recount_refused, has_new_generation);
  GOAL(recounted, !has_new_generation && !is_counted && was_found);
  WHEN(!has_new_generation && (!is_counted || was_found + was_added < shared_count),
       shared_count = was_found + was_added; is_counted = true);
  is_scanning = false; has_read_row = false; was_found = false; was_added = false; has_new_generation = false
}

active proctype cluster() {
  /* The only volume of the third domain has not joined. */
  d_step {
    for (k : 0 .. VOLUMES - 2) { state[k] = ACTIVE };
    domain[3] = 1; domain[4] = 1; domain[5] = 2
  };
  do
  :: atomic { chunk == 0 && prepared == 0 -> prepare_put() }
  :: d_step { prepared != 0 -> commit_put() }
  :: atomic { chunk != 0 && replaced[0] == NONE -> prepare_copy(0) }
  :: atomic { chunk != 0 && replaced[JOBS - 1] == NONE -> prepare_copy(JOBS - 1) }
  :: d_step { replaced[0] != NONE -> commit_copy(0) }
  :: d_step { replaced[JOBS - 1] != NONE -> commit_copy(JOBS - 1) }
  :: atomic { event_count < EVENTS -> change_volume() }
  :: d_step { RELABELS && !is_scanning -> is_scanning = true }
  :: d_step { is_scanning && !has_read_row -> has_read_row = true; was_found = IS_SHARED(chunk) }
  :: d_step { has_read_row -> log_recount() }
  :: d_step { is_counted && IS_SHARED(chunk) && shared_count == 0 -> REQUIRE(count_is_never_too_low, false) }
  od
}
