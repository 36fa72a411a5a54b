/*
 * If-Modified-Since on one key at cluster version 2. Dates are whole seconds, and the cluster's clock may fall by 1 below
 * its maximum. Defining a WITHOUT_* macro removes one rule.
 */

#include "../common.pml"

#ifndef WRITES
#define WRITES 4
#endif
#define LAST_SECOND 5
#define REMOVED_DATE_SECONDS 1

/* Goals. */
mtype = { not_modified, modified_in_same_second, modified_by_promotion, removed_date_dropped }

typedef Version { byte id, date, noncurrent_date, promoted_date; bool is_marker, shares_second }

/* Oldest first, from index 1. */
Version versions[WRITES + 1];
byte version_count, write_count, removed_date, cached_id, cached_date;
byte now = 2, max_now = 2;

hidden byte slot;

#define LATEST versions[version_count]
#define PREVIOUS versions[version_count - 1]
#define MARKS_SECOND(version) (version.id != 0 && (!version.is_marker || version.shares_second))

inline add_version(adds_marker) {
  write_count++; version_count++;
  LATEST.id = write_count; LATEST.is_marker = adds_marker;
  LATEST.date = MAX(now, PREVIOUS.date); LATEST.date = MAX(LATEST.date, removed_date);
#ifndef WITHOUT_SHARED_SECOND
  LATEST.shares_second = LATEST.date == removed_date || MARKS_SECOND(PREVIOUS) && LATEST.date == PREVIOUS.date;
#endif
  WHEN(PREVIOUS.id != 0, PREVIOUS.noncurrent_date = LATEST.date)
}

inline promote_previous() {
#ifndef WITHOUT_SHARED_SECOND_AT_PROMOTION
  PREVIOUS.shares_second = PREVIOUS.shares_second || PREVIOUS.date == PREVIOUS.noncurrent_date;
#endif
  PREVIOUS.noncurrent_date = 0;
  PREVIOUS.promoted_date = MAX(now, LATEST.date);
  PREVIOUS.promoted_date = MAX(PREVIOUS.promoted_date, LATEST.promoted_date)
}

#define SHIFT(field) versions[slot].field = (slot < version_count -> versions[slot + 1].field : 0)

inline remove_version(removed) {
#ifndef WITHOUT_REMOVED_DATE
  WHEN(MARKS_SECOND(versions[removed]) && versions[removed].date + REMOVED_DATE_SECONDS >= now,
    removed_date = MAX(removed_date, versions[removed].date));
#endif
  WHEN(removed == version_count && removed > 1, promote_previous());
  for (slot : removed .. version_count) {
    SHIFT(id); SHIFT(date); SHIFT(noncurrent_date); SHIFT(promoted_date); SHIFT(is_marker); SHIFT(shares_second)
  }
  version_count--
}

inline advance_clock() {
  now++; max_now = MAX(max_now, now);
  WHEN(removed_date != 0 && removed_date + REMOVED_DATE_SECONDS < now,
    GOAL(removed_date_dropped, true); removed_date = 0)
}

#define IS_MODIFIED \
  (LATEST.date == cached_date -> LATEST.shares_second : LATEST.date > cached_date || LATEST.promoted_date >= cached_date)

#define STEP(guard, step) :: d_step { guard -> step }
#define REMOVAL_STEP(removed) STEP(removed <= version_count, remove_version(removed))
#define HAS_OBJECT (version_count > 0 && !LATEST.is_marker)

active proctype cluster() {
  do
  STEP(now < LAST_SECOND, advance_clock())
  STEP(now == max_now, now--)
  STEP(write_count < WRITES, add_version(false))
  STEP(write_count < WRITES, add_version(true))
  REMOVAL_STEP(1) REMOVAL_STEP(2) REMOVAL_STEP(3) REMOVAL_STEP(4)
  STEP(HAS_OBJECT, cached_id = LATEST.id; cached_date = LATEST.date)
  STEP(HAS_OBJECT && cached_id != 0, REQUIRE(no_wrong_304, IS_MODIFIED || LATEST.id == cached_id);
    GOAL(not_modified, !IS_MODIFIED); GOAL(modified_in_same_second, LATEST.id != cached_id && LATEST.date == cached_date);
    GOAL(modified_by_promotion, LATEST.date < cached_date))
  od
}
