/*
 * Concurrent completions of one upload, each with its own list of parts. A completion commits its record and then
 * applies. MAX_RECORDS is 1 before cluster version 2.
 */

#include "../common.pml"

#define LISTS 3
#ifndef MAX_RECORDS
#define MAX_RECORDS 3
#endif

/* Goals. */
mtype = { completed_beside_later_record }

/* The open upload's records by list, as their order of arrival from 1, or 0. */
byte records[LISTS];
byte record_count, recorded_lists;
bool is_open = true;

hidden byte slot, replaced;

inline put_record(list) {
  replaced = records[list];
  WHEN(replaced == 0 && record_count == MAX_RECORDS, replaced = 1);
  for (slot : 0 .. LISTS - 1) {
    WHEN(replaced != 0 && records[slot] >= replaced,
      records[slot] = (records[slot] == replaced -> 0 : records[slot] - 1))
  }
  record_count = record_count + (replaced == 0);
  records[list] = record_count; recorded_lists = recorded_lists | BIT(list)
}

inline complete_upload(list) {
  is_open = false;
  REQUIRE(object_has_its_record, records[list] != 0);
  GOAL(completed_beside_later_record, records[list] < record_count)
}

#define STEP(guard, step) :: d_step { guard -> step }
#define LIST_STEPS(list) \
  STEP(is_open, put_record(list)) \
  STEP(is_open && HAS_BIT(recorded_lists, list), complete_upload(list))

active proctype cluster() {
  do
  LIST_STEPS(0) LIST_STEPS(1) LIST_STEPS(2)
  od
}
