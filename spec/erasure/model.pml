/*
 * The majority that an erasure needs (R20), through checkpoints and changes of members. One replica is live and one is
 * dead. A damaged store calls both erasable, and its checkpoints carry the damage. R19 is assumed: only an undamaged
 * copy becomes verified. Defining a WITHOUT_* macro removes one rule.
 */

#include "../common.pml"

#define NODES 4
#ifndef INITIAL_VOTERS                /* A bit mask. */
#define INITIAL_VOTERS 7
#endif
#ifndef CHANGES                       /* Promotions and removals. */
#define CHANGES 3
#endif
#ifndef DAMAGES_VOTER_LIST            /* The damaged store answers as the only voter. */
#define DAMAGES_VOTER_LIST 0
#endif

#ifndef RECENT_WRITES                 /* Both replicas were written after every checkpoint, in the leader's term. */
#define RECENT_WRITES 0
#endif

/* Goals. */
mtype = {
  erased_beside_damage, erased_after_change, erased_by_lone_voter, damaged_copy_promoted, stale_list_refused,
  erased_with_unverified_voter
}

byte members = INITIAL_VOTERS, voters = INITIAL_VOTERS;
byte damaged, unverified;
byte change_count;
bool was_damaged;

/* The volume. */
byte known_voters = INITIAL_VOTERS;
byte asked, counted;                  /* By address, and by the name in the answer. */
byte live_confirmations, dead_confirmations;

#define IS_MAJORITY(count) (2 * (count) > COUNT_BITS(known_voters))
#define REPORTED_VOTERS(n) (DAMAGES_VOTER_LIST && HAS_BIT(damaged, n) -> BIT(n) : voters)

/* The live replica of a recent write exists only if the leader that decided it is undamaged. */
#ifdef WITHOUT_LEADER_MATCH
#define MATCHES_LEADER(n) true
#else
#define MATCHES_LEADER(n) !HAS_BIT(damaged, n)
#endif

#ifdef WITHOUT_VERIFICATION
#define COUNTS(n) HAS_BIT(voters, n)
#elif RECENT_WRITES
#define COUNTS(n) (HAS_BIT(voters, n) && (!HAS_BIT(unverified, n) || MATCHES_LEADER(n)))
#else
#define COUNTS(n) (HAS_BIT(voters, n) && !HAS_BIT(unverified, n))
#endif

#ifdef WITHOUT_EQUAL_VOTERS
#define HAS_KNOWN_VOTERS(n) true
#else
#define HAS_KNOWN_VOTERS(n) (REPORTED_VOTERS(n) == known_voters)
#endif

#ifdef WITHOUT_NAME_IN_ANSWER
#define IS_FIRST_ANSWER(n) true
#else
#define IS_FIRST_ANSWER(n) !HAS_BIT(counted, n)
#endif

inline begin_round() {
  asked = 0; counted = 0; live_confirmations = 0; dead_confirmations = 0
}

inline erase_confirmed_replicas() {
#ifdef WITHOUT_MAJORITY
  REQUIRE(no_live_replica_erased, live_confirmations == 0);
#endif
  REQUIRE(no_live_replica_erased, !IS_MAJORITY(live_confirmations));
  GOAL(erased_beside_damage, IS_MAJORITY(dead_confirmations) && damaged != 0);
  GOAL(erased_after_change, IS_MAJORITY(dead_confirmations) && HAS_BIT(counted, 3) && !HAS_BIT(members, 0));
  GOAL(erased_by_lone_voter, dead_confirmations == 1 && IS_MAJORITY(1))
}

/* Member n answers the request that was sent to address, which need not be its own. */
inline answer_request(n, address) {
  asked = asked | BIT(address);
#ifdef WITHOUT_KNOWN_VOTERS
  known_voters = REPORTED_VOTERS(n);
#endif
  GOAL(stale_list_refused, voters != known_voters);
  if
  :: COUNTS(n) && HAS_KNOWN_VOTERS(n) && IS_FIRST_ANSWER(n) ->
    counted = counted | BIT(n);
    live_confirmations = live_confirmations + HAS_BIT(damaged, n);
    dead_confirmations++;
    GOAL(erased_with_unverified_voter, IS_MAJORITY(dead_confirmations) && HAS_BIT(unverified, n));
    erase_confirmed_replicas()
  :: else
  fi
}

inline install_checkpoint(n, source) {
  members = members | BIT(n);
  unverified = unverified | BIT(n);
  damaged = damaged & ~BIT(n) | HAS_BIT(damaged, source) << n
}

inline remove_member(n) {
  change_count++;
  members = members & ~BIT(n); voters = voters & ~BIT(n);
  damaged = damaged & ~BIT(n); unverified = unverified & ~BIT(n)
}

#define STEP(guard, step) :: d_step { guard -> step }
#define OTHER(offset) ((self + offset) % NODES)
#define IS_MEMBER HAS_BIT(members, self)
#define ANSWER(offset) \
  STEP(IS_MEMBER && HAS_BIT(known_voters & ~asked, OTHER(offset)), answer_request(self, OTHER(offset)))
#define COPY(offset) STEP(HAS_BIT(members, OTHER(offset)), install_checkpoint(self, OTHER(offset)))

active [NODES] proctype coordinator() {
  byte self = _pid;
  do
  ANSWER(0) ANSWER(1) ANSWER(2) ANSWER(3)
  COPY(1) COPY(2) COPY(3)
  STEP(HAS_BIT(unverified & ~damaged, self), unverified = unverified & ~BIT(self))
  STEP(change_count < CHANGES && HAS_BIT(members & ~voters, self),
    change_count++; voters = voters | BIT(self); GOAL(damaged_copy_promoted, HAS_BIT(damaged, self)))
  /* A lone voter is its own majority, so damage needs a second one. */
  STEP(change_count < CHANGES && HAS_BIT(voters, self) && COUNT_BITS(voters) > 2, remove_member(self))
  STEP(!was_damaged && HAS_BIT(voters, self) && COUNT_BITS(voters) > 1, was_damaged = true; damaged = BIT(self))
  od
}

active proctype volume() {
  do
  STEP(true, begin_round())
  /* The leader's reply to a heartbeat. */
  STEP(true, known_voters = voters; begin_round())
  od
}
