/*
 * Repeated restores beside the leaders of earlier ones, which lack witnesses and enroll the registers of moving or
 * fenced volumes (R17). Cluster 0 is the original, and cluster n results from the n-th restore. A restore starts from a
 * backup of any earlier cluster, and reads any subset of the registers. It then skips the fence, or enrolls the volumes
 * one by one and can fail at any step. A volume can restart with a move to any cluster at any time.
 *
 * A leader takes a register only from a predecessor: its source, the source's predecessors, and the clusters that its
 * restore has read. Each WITH_* or WITHOUT_* macro selects a wrong rule.
 */

#include "../common.pml"

#define ALL_VOLUMES (BIT(VOLUMES) - 1)

/* Goals. */
mtype = { moved_after_skipped_fence, moved_after_failed_restore, outdated_move_refused, unobserved_cluster_refused }

/* The cluster that has enrolled each register, and the one to which each volume has last moved. */
byte holder[VOLUMES], own_cluster[VOLUMES];
/* Sets of clusters. observed holds those that each restore has read, whichever rule uses them. */
byte predecessors[RESTORES + 1], observed[RESTORES + 1], started;
/* The position of each cluster in the order of the rules that derive an ID from the source's. */
byte rank[RESTORES + 1];
/* last is the latest restore, and fencing_cluster the latest that has reported a fence. */
byte last, fencing_cluster, enrolled;
bool is_fencing;
/* An enrollment in flight. Its nonce is valid until the register is enrolled again. */
byte claimant, claimed_volume;
bool is_nonce_valid;

#if defined(WITHOUT_REFUSAL)
#define MAY_TAKE(cluster, volume) true
#elif defined(WITHOUT_PREDECESSORS)
#define MAY_TAKE(cluster, volume) false
#elif defined(WITH_FORMER_CLUSTER)
#define MAY_TAKE(cluster, volume) (holder[volume] == own_cluster[volume])
#elif defined(WITH_CLOCK_ORDER) || defined(WITH_GENERATION_ORDER)
#define MAY_TAKE(cluster, volume) (rank[cluster] > rank[holder[volume]])
#else
#define MAY_TAKE(cluster, volume) HAS_BIT(predecessors[cluster], holder[volume])
#endif

inline enroll_register(cluster, volume) {
  holder[volume] = cluster;
#ifndef WITHOUT_NONCE
  is_nonce_valid = is_nonce_valid && claimed_volume != volume
#endif
}

inline add_predecessor(cluster) {
  predecessors[last] = predecessors[last] | BIT(cluster);
  observed[last] = observed[last] | BIT(cluster);
#if defined(WITH_CLOCK_ORDER) || defined(WITH_GENERATION_ORDER)
  rank[last] = MAX(rank[last], rank[cluster] + 1)
#endif
}

inline begin_restore(source) {
  last++;
  predecessors[last] = predecessors[source];
  add_predecessor(source);
  if
  :: is_fencing = true
  :: started = started | BIT(last)
  fi;
  for (volume : 0 .. VOLUMES - 1) {
    if
    :: add_predecessor(holder[volume])
    :: !is_fencing
    fi
  }
#ifdef WITH_CLOCK_ORDER
  /* The clock of the restoring machine can be ahead. */
  if
  :: rank[last] = rank[last] + RESTORES
  :: skip
  fi
#endif
}

inline read_register(cluster, volume) {
  if
  :: MAY_TAKE(cluster, volume) -> claimant = cluster; claimed_volume = volume; is_nonce_valid = true
  :: else ->
#ifndef WITH_FORMER_CLUSTER
    REQUIRE(move_from_observed_cluster_proceeds, !HAS_BIT(observed[cluster], holder[volume]));
#endif
    GOAL(outdated_move_refused, cluster < fencing_cluster);
    GOAL(unobserved_cluster_refused, cluster > holder[volume])
  fi
}

active proctype clusters() {
  byte volume, cluster;
  started = BIT(0);
  do
  :: atomic {
      select (volume : 0 .. VOLUMES - 1);
      select (cluster : 0 .. RESTORES);
      if
      :: !is_fencing && last < RESTORES && HAS_BIT(started, cluster) -> begin_restore(cluster)
      :: is_fencing -> enroll_register(last, volume); enrolled = enrolled | BIT(volume)
      :: is_fencing ->
        /* The model "reenrollment" checks the second pass, which finds out whether a register has been taken back. */
        for (volume : 0 .. VOLUMES - 1) { WHEN(holder[volume] != last, enrolled = 0) }
        WHEN(enrolled == ALL_VOLUMES, fencing_cluster = last; started = started | BIT(last));
        is_fencing = false; enrolled = 0
      :: !is_nonce_valid && HAS_BIT(started, cluster) && holder[volume] != cluster -> read_register(cluster, volume)
      :: is_nonce_valid ->
        REQUIRE(fence_is_not_undone, claimant >= fencing_cluster);
        GOAL(moved_after_skipped_fence, claimant > 0 && holder[claimed_volume] == 0);
        GOAL(moved_after_failed_restore, !HAS_BIT(started, holder[claimed_volume]));
        enroll_register(claimant, claimed_volume);
        is_nonce_valid = false
#ifdef WITH_FORMER_CLUSTER
      :: HAS_BIT(started, holder[volume]) -> own_cluster[volume] = holder[volume]
#endif
      :: is_nonce_valid = false
      fi;
      WHEN(!is_nonce_valid, claimant = 0; claimed_volume = 0);
      volume = 0; cluster = 0
    }
  od
}
