/*
 * The volume lease beside a restore (R17). The old coordinators keep their Raft majority, and any call or reply can be
 * delayed or lost. The restore fences one volume after another, waits, and returns. A fenced volume's disk can then be
 * replaced by an empty one, which belongs to no cluster or to the restored one. Defining a WITHOUT_* macro removes one
 * rule.
 */

#include "../common.pml"

#define COORDINATORS 2
#define ALL_VOLUMES (BIT(VOLUMES) - 1)

/* In ticks. The clock of a coordinator misses at most one tick, which stands for its lower rate. */
#define LEASE 3
#ifdef WITHOUT_WAIT
#define WAIT 0
#else
#ifdef WITHOUT_MARGIN
#define WAIT LEASE
#else
#define WAIT (LEASE + 1)
#endif
#endif

/* Goals. */
mtype = { served_during_wait, served_with_shared_lease, refused_after_restore }

/* Sets of volumes. */
byte fenced, replaced;
byte waited_ticks;
bool has_missed_tick;

/* By coordinator, in ticks of its own clock. granted is the duration in the reply to its pending call, or 0. */
byte remaining[COORDINATORS], call_age[COORDINATORS], granted[COORDINATORS];
bool is_calling[COORDINATORS], is_shared[COORDINATORS];
/* What a timer would keep in place of a comparison with the clock. */
bool is_flag_set[COORDINATORS];

#define HAS_RESTORED (fenced == ALL_VOLUMES && waited_ticks == WAIT)

#ifdef WITHOUT_OWN_CLUSTER
#define GRANTS(volume) (!HAS_BIT(fenced, volume) || HAS_BIT(replaced, volume))
#else
#define GRANTS(volume) (!HAS_BIT(fenced, volume))
#endif

#ifdef WITHOUT_REMAINDER
#define SHARED_DURATION(peer) (remaining[peer] > 0 -> LEASE : 0)
#else
#define SHARED_DURATION(peer) remaining[peer]
#endif

#ifdef WITHOUT_START_OF_CALL
#define ELAPSED(id) 0
#else
#define ELAPSED(id) call_age[id]
#endif

#ifdef WITHOUT_CLOCK_AT_REQUEST
#define MAY_SERVE(id) is_flag_set[id]
#else
#define MAY_SERVE(id) (remaining[id] > 0)
#endif

inline advance_clock(id) {
  WHEN(remaining[id] > 0, remaining[id]--);
  WHEN(is_calling[id] && call_age[id] < LEASE, call_age[id]++)
}

inline advance_restore() {
  WHEN(fenced == ALL_VOLUMES && waited_ticks < WAIT, waited_ticks++)
}

active [COORDINATORS] proctype coordinator() {
  byte volume;
  do
  :: d_step { !is_calling[_pid] -> is_calling[_pid] = true }
  /* A volume, or the other coordinator, executes the call. */
  :: atomic { is_calling[_pid] && granted[_pid] == 0 ->
      select (volume : 0 .. VOLUMES - 1);
      WHEN(GRANTS(volume), granted[_pid] = LEASE; is_shared[_pid] = false);
      volume = 0
    }
  :: d_step { is_calling[_pid] && granted[_pid] == 0 ->
      granted[_pid] = SHARED_DURATION(1 - _pid);
      is_shared[_pid] = true
    }
  /* The reply arrives, or the call fails. */
  :: d_step { is_calling[_pid] ->
      WHEN(granted[_pid] > ELAPSED(_pid) + remaining[_pid],
        remaining[_pid] = granted[_pid] - ELAPSED(_pid); is_flag_set[_pid] = true;
        GOAL(served_with_shared_lease, is_shared[_pid]));
      is_calling[_pid] = false; call_age[_pid] = 0; granted[_pid] = 0; is_shared[_pid] = false
    }
  :: d_step { remaining[_pid] == 0 -> is_flag_set[_pid] = false }
  /* A client's request arrives. */
  :: d_step {
      REQUIRE(no_answer_after_restore, !(HAS_RESTORED && MAY_SERVE(_pid)));
      GOAL(served_during_wait, fenced == ALL_VOLUMES && MAY_SERVE(_pid));
      GOAL(refused_after_restore, HAS_RESTORED)
    }
  od
}

active proctype environment() {
  byte volume;
  do
  :: d_step { advance_clock(0); advance_clock(1); advance_restore() }
  :: d_step { !has_missed_tick -> has_missed_tick = true; advance_clock(1); advance_restore() }
  :: atomic {
      select (volume : 0 .. VOLUMES - 1);
      if
      :: fenced = fenced | BIT(volume)
      :: HAS_BIT(fenced, volume) -> replaced = replaced | BIT(volume)
      fi;
      volume = 0
    }
  od
}
