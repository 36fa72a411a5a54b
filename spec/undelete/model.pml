/*
 * What undelete concludes from a key's versions at cluster version 2. Each operation has its own date, which also
 * identifies the version that it writes. A version keeps 1 hidden interval instead of 16. Defining a WITHOUT_* macro
 * removes one rule. With RUNS, the model is that of repetition.pml instead.
 */

#include "../common.pml"

#ifdef RUNS
#include "repetition.pml"
#else

#ifndef OPERATIONS
#define OPERATIONS 8
#endif
#define VERSIONS 3

/* Goals. */
mtype = { promoted_version_restored, new_key_deleted, erased_key_skipped, later_promotion_refused }

typedef Version {
  byte date, noncurrent_date, promoted_date, absent_since;
  byte hidden_from, hidden_until, unknown_until;
  bool is_marker, is_first
}

/* Oldest first, from index 1. */
Version versions[VERSIONS + 1];
byte version_count, now, key_removal_date;
/* The option --at, which follows the operation of that date, and the object that was current then or 0. */
byte at, object_at;
bool has_at;
/* What a listing has returned as the latest version's revision, and the date of that listing. */
byte listed_revision, listing_date;

hidden byte slot, target, was_absent;

#define LATEST versions[version_count]
#define PREVIOUS versions[version_count - 1]

#ifdef WITHOUT_REVISION
#define REVISION LATEST.date
#else
#define REVISION MAX(LATEST.date, LATEST.promoted_date)
#endif

inline add_version(adds_marker) {
  now++; version_count++;
  LATEST.date = now; LATEST.is_marker = adds_marker; LATEST.is_first = version_count == 1;
  if
  :: LATEST.is_first -> LATEST.absent_since = key_removal_date
  :: else -> PREVIOUS.noncurrent_date = now
  fi
}

inline promote_previous() {
#ifndef WITHOUT_HIDDEN_INTERVAL
#ifndef WITHOUT_UNKNOWN_INTERVAL
  PREVIOUS.unknown_until = PREVIOUS.hidden_until;
#endif
  PREVIOUS.hidden_from = PREVIOUS.noncurrent_date; PREVIOUS.hidden_until = now;
#endif
  PREVIOUS.noncurrent_date = 0; PREVIOUS.promoted_date = now
}

#define SHIFT(field) versions[slot].field = (slot < version_count -> versions[slot + 1].field : 0)

inline drop_row(removed) {
  for (slot : removed .. version_count) {
    SHIFT(date); SHIFT(noncurrent_date); SHIFT(promoted_date); SHIFT(absent_since);
    SHIFT(hidden_from); SHIFT(hidden_until); SHIFT(unknown_until); SHIFT(is_marker); SHIFT(is_first)
  }
  version_count--
}

inline remove_version(removed) {
  now++;
#ifndef WITHOUT_KEY_REMOVAL_DATE
  WHEN(version_count == 1,
    slot = (LATEST.is_marker -> MAX(LATEST.date, LATEST.promoted_date) : now);
    key_removal_date = MAX(key_removal_date, slot));
#endif
  WHEN(removed == version_count && removed > 1, promote_previous());
  drop_row(removed)
}

/* A restore of a backup that lacks the key, and the move of the volumes. */
inline lose_key() {
  now++; drop_row(1);
#ifndef WITHOUT_DATE_AT_MOVE
  key_removal_date = now
#endif
}

#define SCANNED versions[slot]
#define WAS_CURRENT \
  (SCANNED.date <= at && (slot == version_count || SCANNED.noncurrent_date > at) && SCANNED.unknown_until <= at && \
   !(SCANNED.hidden_from <= at && SCANNED.hidden_until > at))

inline plan_undelete() {
  target = 0;
  for (slot : 1 .. version_count) { WHEN(WAS_CURRENT, target = slot) }
#ifdef WITHOUT_FIRST_VERSION
  was_absent = target == 0;
#else
  was_absent = target == 0 && versions[1].is_first && versions[1].date > at && versions[1].absent_since <= at;
#endif
  was_absent = was_absent || versions[target].is_marker;
  REQUIRE(deletes_only_new_keys, !was_absent || object_at == 0);
  REQUIRE(restores_only_the_target, target == 0 || was_absent || versions[target].date == object_at);
  GOAL(promoted_version_restored, target != 0 && !was_absent && versions[target].promoted_date != 0);
  GOAL(new_key_deleted, was_absent && target == 0 && !LATEST.is_marker);
  GOAL(erased_key_skipped, !was_absent && versions[1].is_first && versions[1].date > at)
}

#define STEP(guard, step) :: d_step { guard -> step }
#define HAS_TIME (now < OPERATIONS)
#define REMOVAL_STEP(removed) STEP(HAS_TIME && removed <= version_count, remove_version(removed))

active proctype cluster() {
  do
  STEP(HAS_TIME && version_count < VERSIONS, add_version(false))
  STEP(HAS_TIME && version_count < VERSIONS, add_version(true))
  REMOVAL_STEP(1) REMOVAL_STEP(2) REMOVAL_STEP(3)
  STEP(HAS_TIME && version_count == 1, lose_key())
  STEP(!has_at, has_at = true; at = now; object_at = (LATEST.is_marker -> 0 : LATEST.date))
  STEP(has_at && version_count > 0, plan_undelete())
  STEP(!has_at && version_count > 0, listed_revision = REVISION; listing_date = now)
  STEP(listed_revision != 0 && version_count > 0,
    REQUIRE(later_change_survives, REVISION != listed_revision || LATEST.promoted_date <= listing_date);
    GOAL(later_promotion_refused, REVISION != listed_revision && LATEST.date == listed_revision))
  od
}

#endif
