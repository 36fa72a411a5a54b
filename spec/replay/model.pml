/*
 * Writes with one signature and no idempotency token (R28). A proxy can deliver any attempt late, and a
 * presigned URL can be used again, so a gateway cannot tell a retry from a new use. Other writers change
 * the key at any time, and stored refusals expire. Defining a WITH* macro breaks one rule.
 */

#include "../common.pml"

#define ATTEMPTS 3
#define REQUESTS 3                    /* The request IDs that the signature yields. */
#define CHANGES 3

#define NONE 0
#define APPLIED 1
#define REFUSED 2

#define ABSENT 0
#define SIGNED_CONTENT 1
#define OTHER_CONTENT 2

/* Goals. */
mtype = { repetition_confirmed, repetition_refused, applied_after_refusal, predecessor_aborted }

byte key, outcomes[REQUESTS], application_count, change_count;
bool is_conditional, is_started;
/* A renewed refusal outlasts every success that follows it. */
bool is_renewed[REQUESTS];
/* An abandoned put has all its votes, so the leader can still commit it. */
bool has_predecessor;

#define HOLDS (!is_conditional || key == ABSENT)

/* What has been true at some moment of each attempt. Its answer must be among these. */
bool is_active[ATTEMPTS], saw_content[ATTEMPTS], saw_failed_condition[ATTEMPTS], follows_predecessor[ATTEMPTS];

inline observe(a) {
  saw_content[a] = is_active[a] && (saw_content[a] || key == SIGNED_CONTENT);
  saw_failed_condition[a] = is_active[a] && (saw_failed_condition[a] || !HOLDS)
}

inline set_key(value) {
  key = value;
  has_predecessor = false;
  follows_predecessor[0] = false; follows_predecessor[1] = false; follows_predecessor[2] = false;
  observe(0); observe(1); observe(2)
}

inline acknowledge() {
  REQUIRE(acknowledged_write_applies, saw_content[_pid]);
  REQUIRE(no_overtaking, !follows_predecessor[_pid])
}

inline execute(index) {
  if
  :: HOLDS ->
    GOAL(applied_after_refusal, index > 0);
    application_count++;
    REQUIRE(applies_once, application_count == 1);
    set_key(SIGNED_CONTENT);
    outcomes[index] = APPLIED
  :: else -> outcomes[index] = REFUSED
  fi
}

active [ATTEMPTS] proctype attempt() {
  byte index, outcome;
  bool is_first_use, is_own, is_repetition, has_met_refusal, is_skipped;
  d_step { is_started -> is_active[_pid] = true; follows_predecessor[_pid] = has_predecessor; observe(_pid) };
next_request:
  do
  :: index == REQUESTS -> is_repetition = true; break
  :: else ->
    /* The probe, which also renews. The first request goes without it until it has been refused. */
    d_step {
      is_first_use = (has_met_refusal && outcomes[index] == NONE);
#ifndef WITHOUT_RENEWAL_OF_REFUSALS
      WHEN(has_met_refusal && outcomes[index] == REFUSED, is_renewed[index] = true);
#endif
      is_skipped = (has_met_refusal && outcomes[index] == REFUSED)
    };
    if
    :: is_skipped -> index++; goto next_request
    :: else
    fi;
    d_step {
#ifdef WITHOUT_SIGNATURE_TOKEN
      outcomes[index] = NONE;
#endif
      is_own = (outcomes[index] == NONE);
      WHEN(is_own, execute(index));
      outcome = outcomes[index]
    };
#ifdef WITH_REPLAYED_REFUSAL
    is_first_use = true;
#endif
#ifdef WITH_REPLAYED_SUCCESS
    is_own = true;
#endif
    if
    :: outcome == APPLIED && is_own -> acknowledge(); break
    :: outcome == APPLIED && !is_own -> is_repetition = true; break
    :: outcome == REFUSED && is_first_use -> REQUIRE(refusal_is_current, saw_failed_condition[_pid]); break
#ifdef WITH_UNRECORDED_REEVALUATION
    :: outcome == REFUSED && !is_first_use -> d_step { execute(index); outcomes[index] = REFUSED }; break
#else
    :: outcome == REFUSED && !is_first_use ->
      if
      :: d_step { !HOLDS -> REQUIRE(refusal_is_current, saw_failed_condition[_pid]) }; break
      :: HOLDS -> has_met_refusal = true
      fi
#endif
    :: else -> break
    fi
  od;
  if
  :: is_repetition ->
#ifndef WITHOUT_ABORT_OF_PREDECESSORS
    d_step { GOAL(predecessor_aborted, has_predecessor); set_key(key) };
#endif
    d_step {
      if
      :: HOLDS && key == SIGNED_CONTENT -> GOAL(repetition_confirmed, true); acknowledge()
      :: else -> GOAL(repetition_refused, true)
      fi
    }
  :: else
  fi;
  d_step { is_active[_pid] = false; follows_predecessor[_pid] = false; observe(_pid) }
}

active proctype environment() {
  if
  :: is_conditional = true
  :: skip
  fi;
  is_started = true;
  do
  :: d_step { change_count < CHANGES -> change_count++; set_key(ABSENT) }
  :: d_step { change_count < CHANGES -> change_count++; set_key(OTHER_CONTENT) }
  :: d_step { change_count < CHANGES && !has_predecessor -> change_count++; has_predecessor = true }
  :: d_step { outcomes[0] == REFUSED && !is_renewed[0] -> outcomes[0] = NONE }
  :: d_step { has_predecessor -> set_key(OTHER_CONTENT) }
  od
}
