/*
 * A coordinator reads the registers at its witnesses' addresses, and decides whether a restore has superseded its
 * cluster (R17). Volumes of an unrelated cluster can answer there. A restore can come from a release that chooses a
 * random ID and records no predecessors. Each WITH_* or WITHOUT_* macro selects a wrong rule.
 */

#include "../common.pml"

/* Goals. */
mtype = { superseded, unrelated_majority_ignored, unfenced }

/*
 * What answers at an address: nothing, the witness with its register, the witness with a fence, the witness after its
 * move, an empty disk that the restore has fenced, or a registered volume of the unrelated cluster.
 */
#define SILENT 0
#define INTACT 1
#define FENCED 2
#define MOVED 3
#define FENCED_NEW_DISK 4
#define UNRELATED 5

#define IS_FENCE(reply) (reply == FENCED || reply == MOVED || reply == FENCED_NEW_DISK)
#define IS_UNKNOWN_DISK(reply) (reply == FENCED_NEW_DISK || reply == UNRELATED)
/* The volume is registered in the cluster that has enrolled its register. */
#define IS_MEMBER(reply) (reply == MOVED || reply == UNRELATED)

bool has_restored, has_related_id;

#if defined(WITHOUT_DISK_CHECK)
#define IS_IGNORED(reply) false
#elif defined(WITH_RELATED_IDS)
#define IS_IGNORED(reply) (reply == UNRELATED || IS_FENCE(reply) && !has_related_id)
#elif defined(WITHOUT_MEMBER_CHECK)
#define IS_IGNORED(reply) IS_UNKNOWN_DISK(reply)
#elif defined(WITH_ANY_MEMBER)
#define IS_IGNORED(reply) IS_MEMBER(reply)
#else
#define IS_IGNORED(reply) (IS_UNKNOWN_DISK(reply) && IS_MEMBER(reply))
#endif

active proctype coordinator() {
  byte index, reply, fence_count, unrelated_count, foreign_count, unfenced_count;
  if
  :: has_restored = true; has_related_id = true
  :: has_restored = true
  :: skip
  fi;
  for (index : 1 .. WITNESSES) {
    if
    :: reply = SILENT
    :: reply = UNRELATED; unrelated_count++
    :: has_restored -> select (reply : FENCED .. FENCED_NEW_DISK); fence_count++
    :: !has_restored -> reply = INTACT
    fi;
    if
    :: reply == INTACT -> unfenced_count++
#ifdef WITH_UNRELATED_AS_UNFENCED
    :: reply == UNRELATED -> unfenced_count++
#endif
    :: reply > INTACT && !IS_IGNORED(reply) -> foreign_count++
    :: else
    fi
  }
  REQUIRE(superseded_only_by_restore, has_restored || 2 * foreign_count <= WITNESSES);
  REQUIRE(fence_is_recognized, 2 * fence_count <= WITNESSES || 2 * foreign_count > WITNESSES);
  REQUIRE(no_start_after_restore, !has_restored || 2 * unfenced_count <= WITNESSES);
  GOAL(superseded, 2 * foreign_count > WITNESSES);
  GOAL(unrelated_majority_ignored, 2 * unrelated_count > WITNESSES);
  GOAL(unfenced, 2 * unfenced_count > WITNESSES)
}
