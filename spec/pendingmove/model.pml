/*
 * A repeated restore beside the first one's leader, which has no witnesses and claims the volumes that are moving to it
 * (R17). WITHOUT_REFUSAL removes the rule. WITH_LATER_RESTARTS shows the case that it does not cover.
 */

#include "../common.pml"

#define ALL_VOLUMES (BIT(VOLUMES) - 1)

/* Goals. */
mtype = { volume_claimed, restore_succeeded }

/* Sets of volumes. recent holds those whose register has been enrolled since their start. */
byte moving, fenced, recent, claims;
bool has_succeeded;

#ifdef WITHOUT_REFUSAL
#define ACCEPTS_CLAIM(volume) true
#else
#define ACCEPTS_CLAIM(volume) !HAS_BIT(fenced & recent, volume)
#endif

#ifdef WITH_LATER_RESTARTS
#define MAY_RESTART(volume) true
#else
#define MAY_RESTART(volume) !HAS_BIT(fenced, volume)
#endif

active proctype cluster() {
  byte volume;
  do
  :: atomic {
      select (volume : 0 .. VOLUMES - 1);
      if
      :: MAY_RESTART(volume) -> moving = moving | BIT(volume); recent = recent & ~BIT(volume)
      :: HAS_BIT(moving, volume) -> claims = claims | BIT(volume)
      :: HAS_BIT(claims, volume) ->
        claims = claims & ~BIT(volume);
        WHEN(ACCEPTS_CLAIM(volume),
          fenced = fenced & ~BIT(volume); recent = recent | BIT(volume); GOAL(volume_claimed, true))
      :: !has_succeeded -> fenced = fenced | BIT(volume); recent = recent | BIT(volume)
      :: fenced == ALL_VOLUMES -> has_succeeded = true; GOAL(restore_succeeded, true)
      :: skip
      fi;
      REQUIRE(fence_is_not_undone, !has_succeeded || fenced == ALL_VOLUMES);
      volume = 0
    }
  od
}
