/*
 * A voter that runs through a rollback of the other two (R20). Those act as one member, and write a second history that
 * can reach the same terms and indexes. Each entry holds its term and the ID of that term, and both logs are applied.
 * A message to the survivor may have an earlier mark of its sender. With REVERTS_MEMORY, their leader can also continue
 * its term after the rollback, and only the checksums of the entries differ. Defining a WITHOUT_* macro removes one rule.
 */

#include "../common.pml"

#ifndef LOG_SIZE
#define LOG_SIZE 5
#endif
#ifndef CHECKS_READS
#define CHECKS_READS 1
#endif
#ifndef REVERTS_MEMORY
#define REVERTS_MEMORY 0
#endif

/* Goals. */
mtype = {
  equal_term_detected, detected_by_majority, old_mark_accepted, read_served, client_read_served, equal_id_detected
}

typedef Log { byte length, terms[LOG_SIZE + 1], term_ids[LOG_SIZE + 1]; bool checksums[LOG_SIZE + 1] }

Log majority, survivor;
byte last_term_id, snapshot_length;
bool was_rolled_back, has_exited;
/* The index of the mark in the majority's last message. */
byte majority_mark;

hidden byte k;
hidden byte has_diverged;

#define LAST_TERM(log) log.terms[log.length]

/* The last entry of own decides about a later mark only if that has the same term. */
#define CONTRADICTS_BY_ID(own, other, index) \
  (index <= own.length && own.term_ids[index] != other.term_ids[index] || \
   index > own.length && other.terms[index] == LAST_TERM(own) && other.term_ids[index] != own.term_ids[own.length])

#if defined(WITHOUT_TERM_ID)
#define CONTRADICTS(own, other, index) (index <= own.length && own.terms[index] != other.terms[index])
#elif defined(WITHOUT_INDEX_BOUND)
#define CONTRADICTS(own, other, index) (index > own.length || CONTRADICTS_BY_ID(own, other, index))
#else
#define CONTRADICTS(own, other, index) CONTRADICTS_BY_ID(own, other, index)
#endif

/* The digest of the survivor's last entry, which an append follows and a request for reports has. */
#ifdef WITHOUT_ENTRY_DIGEST
#define DIGESTS_DIFFER false
#else
#define DIGESTS_DIFFER \
  (survivor.length <= majority.length && majority.terms[survivor.length] == LAST_TERM(survivor) && \
   majority.checksums[survivor.length] != survivor.checksums[survivor.length] && REVERTS_MEMORY)
#endif

#define SURVIVOR_ADMITS (!CONTRADICTS(survivor, majority, majority_mark) && !DIGESTS_DIFFER)
#ifdef WITHOUT_REVERSE_CHECK
#define MAJORITY_ADMITS true
#else
#define MAJORITY_ADMITS (!CONTRADICTS(majority, survivor, survivor.length))
#endif

inline append_entry(new_term, new_id) {
  majority.terms[majority.length + 1] = new_term; majority.term_ids[majority.length + 1] = new_id; majority.length++;
  majority.checksums[majority.length] = was_rolled_back
}

inline elect_leader(term_gap) {
  last_term_id++; append_entry(LAST_TERM(majority) + term_gap, last_term_id)
}

inline compare_logs() {
  has_diverged = false;
  for (k : 1 .. MIN(survivor.length, majority.length)) {
    WHEN(survivor.term_ids[k] != majority.term_ids[k] || survivor.checksums[k] != majority.checksums[k],
      has_diverged = true)
  }
}

/* The rolled back members start in a new term, unless they keep their memory. */
inline roll_back(keeps_memory) {
  for (k : snapshot_length + 1 .. LOG_SIZE) { majority.terms[k] = 0; majority.term_ids[k] = 0 }
  majority.length = snapshot_length; was_rolled_back = true;
  WHEN(!keeps_memory, elect_leader(1)); majority_mark = majority.length
}

/* The leader sends an entry only in response to the follower, and the follower compares the preceding term. */
inline replicate_entry() {
  compare_logs(); REQUIRE(histories_do_not_mix, !has_diverged);
  survivor.length++;
  survivor.terms[survivor.length] = majority.terms[survivor.length];
  survivor.term_ids[survivor.length] = majority.term_ids[survivor.length];
  survivor.checksums[survivor.length] = majority.checksums[survivor.length]
}

/* A request for reports has the present mark, and so has the reply. */
inline compare_histories() {
  compare_logs();
  has_exited = CONTRADICTS(survivor, majority, majority.length) || !MAJORITY_ADMITS || DIGESTS_DIFFER;
  /* A leader that was reverted with its memory can also lack entries without having replaced them. */
  REQUIRE(exit_only_after_divergence,
    !has_exited || has_diverged || REVERTS_MEMORY && was_rolled_back && majority.length < survivor.length);
  GOAL(equal_id_detected, has_exited && survivor.term_ids[survivor.length] == majority.term_ids[survivor.length]);
  GOAL(equal_term_detected, has_exited && LAST_TERM(survivor) == LAST_TERM(majority));
  GOAL(detected_by_majority, has_exited && !CONTRADICTS(survivor, majority, majority.length))
}

inline serve_read() {
  compare_logs(); REQUIRE(no_stale_read, !has_diverged); GOAL(read_served, true)
}

#ifdef WITHOUT_MARK_IN_READS
#define ROUND_CONFIRMS (majority.length <= survivor.length)
#else
#define ROUND_CONFIRMS (majority.length <= survivor.length && !CONTRADICTS(survivor, majority, majority.length))
#endif

/* The survivor leads, and a member of the majority that has admitted its heartbeat reports its term to a client. */
#define SURVIVOR_LEADS (survivor.length > 0 && LAST_TERM(survivor) >= LAST_TERM(majority) && MAJORITY_ADMITS)
#define HAS_EQUAL_TERM_ID (survivor.term_ids[survivor.length] == majority.term_ids[majority.length])
#ifdef WITHOUT_EQUAL_ID_IN_ROUND
#define CLIENT_ROUND_CONFIRMS (HAS_EQUAL_TERM_ID || LAST_TERM(survivor) != LAST_TERM(majority))
#else
#define CLIENT_ROUND_CONFIRMS HAS_EQUAL_TERM_ID
#endif

#define STEP(guard, step) :: d_step { !has_exited && (guard) -> step }
#define HAS_ROOM (majority.length < LOG_SIZE)

active proctype cluster() {
  d_step { elect_leader(1) }
end:
  do
  STEP(HAS_ROOM, append_entry(LAST_TERM(majority), majority.term_ids[majority.length]))
  STEP(HAS_ROOM, elect_leader(1))
  STEP(HAS_ROOM, elect_leader(2))
  STEP(HAS_ROOM && snapshot_length == 0, snapshot_length = majority.length)
  STEP(!was_rolled_back && snapshot_length > 0, roll_back(false))
  STEP(!was_rolled_back && snapshot_length > 0 && REVERTS_MEMORY, roll_back(true))
  STEP(majority_mark < majority.length, majority_mark = majority.length)
  STEP(survivor.length < majority.length && majority.terms[survivor.length] == LAST_TERM(survivor) &&
    SURVIVOR_ADMITS && MAJORITY_ADMITS,
    GOAL(old_mark_accepted, majority_mark < survivor.length); replicate_entry())
  STEP(true, compare_histories())
  STEP(CHECKS_READS && ROUND_CONFIRMS, serve_read())
  STEP(CHECKS_READS && SURVIVOR_LEADS && CLIENT_ROUND_CONFIRMS, serve_read(); GOAL(client_read_served, true))
  od
}
