/*
 * Linearizable lookups (R8): one member runs ReadIndex rounds while writes commit, leaders and
 * voters change and members restart. Defining a WITHOUT_* macro removes one rule.
 *
 * Reads do not affect each other, so the model follows one, which arrives at any time. It must
 * reflect every write that had committed by then, acknowledged or not. No member applies an
 * uncommitted entry, so that includes whatever an earlier read saw on any member.
 */

#include "../common.pml"

#ifndef MEMBERS
#define MEMBERS 3                     /* A fourth member is a learner until a leader promotes it. */
#endif
#ifndef TERMS
#define TERMS 2
#endif
#ifndef LOG_SIZE
#define LOG_SIZE 1
#endif
#ifndef ROUNDS
#define ROUNDS 1
#endif
#ifndef RESTARTS
#define RESTARTS 0
#endif
#ifndef ALL_SCOPES
#define ALL_SCOPES 0                  /* If 0, every write is to the key of the read. */
#endif

#define READER (MEMBERS - 1)

/* Goals. */
mtype = {
  read_on_leader, read_after_leader_change, read_after_restart, confirmed_by_later_round,
  confirmed_by_deposed_leader, confirmed_by_old_voters, confirmed_by_new_voters, read_before_apply
}

#include "raft.pml"
#include "rounds.pml"

inline restart_member(m) {
  restart_count++;
  load_old_disk(m);
  WHEN(m == READER, reset_reader())
}

#define STEP(guard, step) :: d_step { guard -> step }
#define SELF members[_pid]

active [MEMBERS] proctype member() {
  do
  STEP(SELF.is_joined && SELF.term < TERMS, raise_term(_pid))
  STEP(CAN_WIN_ELECTION(_pid), elected_term = SELF.term; SELF.is_leader = true)
  STEP(CAN_COMMIT(_pid), advance_commit_index(_pid))
  STEP(CAN_APPEND(_pid), commit_entry(_pid, READ_KEY))
  STEP(CAN_APPEND(_pid) && ALL_SCOPES, commit_entry(_pid, OTHER_KEY))
  STEP(CAN_APPEND(_pid) && ALL_SCOPES, commit_entry(_pid, WHOLE_STATE))
  STEP(CAN_COMMIT(_pid) && MEMBERS > 3, is_promotion_committed = true; advance_commit_index(_pid))
  STEP(USES_VOTERS(_pid) && is_promotion_committed, SELF.has_applied_promotion = true)
  STEP(true, publish_state(_pid))
  STEP(CAN_REPLY(_pid) && round_count > 0, send_reply(_pid, 0))
#if ROUNDS > 1
  STEP(CAN_REPLY(_pid) && round_count > 1, send_reply(_pid, 1))
#endif
  STEP(restart_count < RESTARTS, restart_member(_pid))
  STEP(!SELF.is_joined, join_group(_pid))
  od
}

/* Each process completes rounds with the replies of one term. */
#define REPLY_TERM (_pid - MEMBERS + 1)
active [TERMS] proctype confirmation() {
  do
  STEP(CAN_CONFIRM(0, REPLY_TERM), confirm_read(0, REPLY_TERM))
#if ROUNDS > 1
  STEP(CAN_CONFIRM(1, REPLY_TERM), confirm_read(1, REPLY_TERM))
#endif
  od
}

/* The last round is reserved for the read, which nothing could confirm otherwise. */
#define HAS_ROUNDS_LEFT(count) (members[READER].is_joined && round_count + (count) <= ROUNDS)
active proctype reader() {
  do
  STEP(HAS_ROUNDS_LEFT(1) && read_phase == ABSENT, receive_read())
  STEP(HAS_ROUNDS_LEFT(read_phase == ABSENT -> 2 : 1), start_round())
  STEP(received_index < last_index, received_index++)
  STEP(applied_index < received_index, applied_index++)
  STEP(read_phase == CONFIRMED && (applied_index >= read_index || CAN_SKIP_APPLY), serve_read())
  od
}
