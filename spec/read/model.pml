/*
 * Linearizable lookups (R8): a follower batches reads into ReadIndex rounds while writes commit, the
 * leader changes and the follower restarts. Defining a WITHOUT_* macro removes one rule.
 */

#include "../common.pml"

#define WRITES 2
#define ROUNDS 3
#define RESTARTS 1
#define TERMS 2

/* Goals. */
mtype = { read_after_leader_change, read_after_restart, read_waited_for_next_round }

/* The leader of each term. It goes on taking requests after it has been deposed. */
typedef Leader {
  byte commit_index;
  bool has_committed_in_term
}

/* One ReadIndex request. Its reply stays in flight, so it can arrive late and more than once. */
typedef Request {
  byte context;
  byte term;                          /* The leader that took it, or 0. */
  byte read_index;
  bool is_confirmed
}

Leader leaders[TERMS + 1];
Request requests[ROUNDS];
byte current_term = 1;
byte acknowledged_index;              /* The last write that a client knows to be committed. */
byte round_count, restart_count;

/*
 * The follower. A batch of reads is represented by 1 plus the highest index that had been
 * acknowledged when one of them arrived, or by 0 if it is empty.
 */
byte applied_index, sequence;
byte queued_batch, current_batch, confirmed_batch, confirmed_index;

#ifdef WITHOUT_NONCE
#define CONTEXT sequence
#else
#define CONTEXT (restart_count * 8 + sequence)
#endif

inline receive_read() {
#ifdef WITHOUT_NEW_ROUND
  WHEN(current_batch != 0, current_batch = acknowledged_index + 1);
#endif
  GOAL(read_waited_for_next_round, current_batch != 0 && current_batch <= acknowledged_index);
  queued_batch = acknowledged_index + 1
}

inline start_round() {
  sequence++;
  requests[round_count].context = CONTEXT;
  round_count++;
  current_batch = queued_batch;
  queued_batch = 0
}

#ifdef WITHOUT_APPLY_WAIT
#define CAN_SERVE (confirmed_batch != 0)
#else
#define CAN_SERVE (confirmed_batch != 0 && applied_index >= confirmed_index)
#endif
inline serve_reads() {
  REQUIRE(no_stale_read, applied_index + 1 >= confirmed_batch);
  GOAL(read_after_leader_change, confirmed_batch > 1 && current_term > 1);
  GOAL(read_after_restart, confirmed_batch > 1 && restart_count > 0);
  confirmed_batch = 0;
  confirmed_index = 0
}

inline restart_follower() {
  restart_count++;
  applied_index = 0;
  sequence = 0;
  queued_batch = 0;
  current_batch = 0;
  confirmed_batch = 0
}

/* A new leader's commit index is behind until an entry of its own term commits. */
inline commit_entry(write_count) {
  acknowledged_index = acknowledged_index + write_count;
  leaders[current_term].commit_index = acknowledged_index;
  leaders[current_term].has_committed_in_term = true
}

#ifdef WITHOUT_OWN_TERM_ENTRY
#define TAKES_REQUESTS(term) (term <= current_term)
#else
#define TAKES_REQUESTS(term) leaders[term].has_committed_in_term
#endif

/* ../restart shows that no majority answers a deposed leader's heartbeats. */
#ifdef WITHOUT_QUORUM_CHECK
#define HAS_QUORUM(term) (term != 0)
#else
#define HAS_QUORUM(term) (term == current_term)
#endif

#define STEP(guard, step) :: d_step { guard -> step }
#define REQUEST requests[_pid]
#define TAKE_STEP(leader_term) \
  STEP(REQUEST.context != 0 && REQUEST.term == 0 && TAKES_REQUESTS(leader_term), \
    REQUEST.term = leader_term; REQUEST.read_index = leaders[leader_term].commit_index)

active [ROUNDS] proctype read_index_request() {
  do
  TAKE_STEP(1)
  TAKE_STEP(2)
  STEP(HAS_QUORUM(REQUEST.term), REQUEST.is_confirmed = true)
  STEP(REQUEST.is_confirmed && REQUEST.context == CONTEXT && current_batch != 0 && confirmed_batch == 0,
    confirmed_batch = current_batch; confirmed_index = REQUEST.read_index; current_batch = 0)
  od
}

active proctype follower() {
  do
  STEP(true, receive_read())
  STEP(queued_batch != 0 && current_batch == 0 && round_count < ROUNDS, start_round())
  STEP(current_batch != 0, current_batch = 0)     /* The round times out and its reads fail. */
  STEP(applied_index < acknowledged_index, applied_index++)
  STEP(CAN_SERVE, serve_reads())
  STEP(restart_count < RESTARTS, restart_follower())
  od
}

active proctype leadership() {
  do
  STEP(true, commit_entry(0))
  STEP(acknowledged_index < WRITES, commit_entry(1))
  STEP(current_term < TERMS, current_term++)
  od
}
