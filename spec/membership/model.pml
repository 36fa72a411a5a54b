/*
 * The membership that the leader records on the volumes (R17). It lets a restore of old metadata fence the present
 * witnesses, and keeps an old copy of a sole voter from leading. Defining a WITHOUT_* macro removes one rule.
 */

#include "../common.pml"

#define VOLUMES 5
#define ALL_VOLUMES (BIT(VOLUMES) - 1)
/* Configuration 0 has one voter and is that of the backup. Each later one has more voters and replaces a witness. */
#define LAST_CONFIGURATION 2
#define WITNESSES(configuration) (7 << (configuration))
#define UNFENCED_QUORUM 1
#ifndef FENCE_QUORUM
#define FENCE_QUORUM 3
#endif

/* Goals. */
mtype = { later_witnesses_fenced, fence_refused, current_voter_started, old_copy_refused }

byte applied;
/* The leader has announced the next configuration, which may take effect even after the leader's end. */
bool is_proposed;
/* For each volume, the applied and the last proposed configuration in its record. */
byte recorded[VOLUMES], announced[VOLUMES];
byte with_record = WITNESSES(0), with_register = WITNESSES(0);
/* The volumes that answer a restore or a start. */
byte reachable;

hidden byte k, round, asked, latest, latest_proposed;

inline announce(last_configuration) {
#ifndef WITHOUT_RECORD
  for (k : 0 .. VOLUMES - 1) { recorded[k] = applied; announced[k] = last_configuration }
#endif
  with_record = ALL_VOLUMES
}

inline propose() {
#ifndef WITHOUT_EARLY_RECORD
  announce(applied + 1);
#endif
  is_proposed = true
}

inline replace_disk(v) {
  recorded[v] = 0; announced[v] = 0; with_record = with_record & ~BIT(v); with_register = with_register & ~BIT(v)
}

/* Reads the records of the reachable volumes in asked. */
inline read_records() {
  latest = 0; latest_proposed = 0;
  for (k : 0 .. VOLUMES - 1) {
    WHEN(HAS_BIT(asked & reachable, k),
      latest = MAX(latest, recorded[k]); latest_proposed = MAX(latest_proposed, announced[k]))
  }
  skip
}

#define IS_FENCED(configuration) (COUNT_BITS(WITNESSES(configuration) & asked & reachable) >= FENCE_QUORUM)
#define MAY_START(configuration) (COUNT_BITS(WITNESSES(configuration) & ~(asked & reachable)) >= UNFENCED_QUORUM)

inline restore_backup() {
  asked = WITNESSES(0);
  for (round : 0 .. LAST_CONFIGURATION) {
    read_records();
    asked = asked | WITNESSES(latest) | WITNESSES(latest_proposed)
  }
  if
  :: IS_FENCED(latest) && IS_FENCED(latest_proposed) ->
    REQUIRE(fence_holds, !MAY_START(applied) && !MAY_START(applied + is_proposed));
    GOAL(later_witnesses_fenced, applied == LAST_CONFIGURATION)
  :: else -> GOAL(fence_refused, IS_FENCED(0))
  fi
}

#define REPLY_COUNT COUNT_BITS(asked & reachable)

/* The voter of configuration 0 starts on a disk of that time, after the volumes have been told of any later voters. */
inline start_sole_voter() {
  asked = WITNESSES(0);
  read_records();
  if
  :: latest == 0 && (COUNT_BITS(with_register & reachable) >= 2 ||
#ifdef WITHOUT_INFORMED_WITNESS
     REPLY_COUNT >= UNFENCED_QUORUM ||
#endif
     REPLY_COUNT == 3 || REPLY_COUNT >= 2 && (with_record & asked & reachable) != 0) ->
    REQUIRE(no_old_voter_leads, applied == 0); GOAL(current_voter_started, with_register == 0)
  :: else -> GOAL(old_copy_refused, latest > 0 && with_register == 0)
  fi
}

bool is_announced = true;

#define STEP(guard, step) :: d_step { guard -> step }
/* At most 2 disks are replaced before the leader hears of them. */
#define DISK_STEP(v) STEP(COUNT_BITS(WITNESSES(0) & ~with_record) < 2, replace_disk(v))

active proctype cluster() {
  do
  STEP(!is_proposed && applied < LAST_CONFIGURATION, propose())
  STEP(is_proposed, applied++; is_proposed = false; is_announced = false)
  STEP(true, announce(applied + is_proposed); is_announced = true)
  DISK_STEP(0) DISK_STEP(1) DISK_STEP(2)
  :: break
  od;
  select (reachable : 0 .. ALL_VOLUMES);
  skip;
#if RESTORES
  d_step { restore_backup() }
#else
  d_step { WHEN(is_announced, start_sole_voter()) }
#endif
}
