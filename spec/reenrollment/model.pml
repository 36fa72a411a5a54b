/*
 * Restores beside a leader that enrolls fenced volumes again (R17). Each call reaches one volume, after any delay, and
 * a restore can fail at any step. The first 3 volumes are the witnesses. Defining a WITHOUT_* macro removes one rule.
 */

#include "../common.pml"

#define ALL_VOLUMES (BIT(VOLUMES) - 1)
#define WITNESSES 7
#define ATTEMPTS 2

/* Goals. */
mtype = { volume_enrolled_again, restore_succeeded }

/* Sets of volumes. enrolled holds those that the restore's present pass has reached. */
byte fenced, enrolled;
/* The volumes whose register has kept its ID since the first pass reached them. */
byte unchanged;
bool is_second_pass, has_succeeded;

/* For each attempt of the leader, the volumes whose nonce it knows, and the witnesses that it has since seen unfenced. */
byte known[ATTEMPTS], unfenced[ATTEMPTS];

inline change_nonce(volume) {
#ifndef WITHOUT_NONCE
  known[0] = known[0] & ~BIT(volume); known[1] = known[1] & ~BIT(volume);
#endif
  skip
}

inline fail_restore() { enrolled = 0; unchanged = 0; is_second_pass = false }

inline end_pass() {
#ifdef WITHOUT_SECOND_PASS
  is_second_pass = true;
#endif
  has_succeeded = is_second_pass; is_second_pass = true; enrolled = 0;
  GOAL(restore_succeeded, has_succeeded)
}

#ifdef WITHOUT_COMPARISON_OF_IDS
#define IS_CONFIRMED(volume) true
#else
#define IS_CONFIRMED(volume) HAS_BIT(unchanged, volume)
#endif

inline fence_volume(volume) {
  fenced = fenced | BIT(volume); enrolled = enrolled | BIT(volume);
  change_nonce(volume);
  if
  :: !is_second_pass -> unchanged = unchanged | BIT(volume)
  :: is_second_pass && !IS_CONFIRMED(volume) -> fail_restore()
  :: else
  fi;
  WHEN(enrolled == ALL_VOLUMES, end_pass())
}

inline enroll_again(volume) {
  fenced = fenced & ~BIT(volume); unchanged = unchanged & ~BIT(volume);
  change_nonce(volume);
  GOAL(volume_enrolled_again, true)
}

active proctype cluster() {
  byte volume, attempt;
  do
  :: atomic {
      select (volume : 0 .. VOLUMES - 1);
      select (attempt : 0 .. ATTEMPTS - 1);
      if
      :: !has_succeeded && !HAS_BIT(enrolled, volume) -> fence_volume(volume)
      :: !has_succeeded -> fail_restore()
      :: unfenced[attempt] == 0 && HAS_BIT(fenced, volume) -> known[attempt] = known[attempt] | BIT(volume)
      :: HAS_BIT(WITNESSES & ~fenced, volume) -> unfenced[attempt] = unfenced[attempt] | BIT(volume)
      :: COUNT_BITS(unfenced[attempt]) >= 2 && HAS_BIT(known[attempt], volume) -> enroll_again(volume)
      :: known[attempt] = 0; unfenced[attempt] = 0
      fi;
      REQUIRE(fence_is_not_undone, !has_succeeded || fenced == ALL_VOLUMES);
      volume = 0; attempt = 0
    }
  od
}
