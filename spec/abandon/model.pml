/*
 * Abandoned writes (R23, with R4 and R5). The sender of one write disconnects. Another write of the
 * same key then begins, and so may a retry of the first through another gateway. Any step can be
 * delayed without bound, which is a paused gateway. Defining a WITH* macro breaks one rule.
 */

#include "../common.pml"

#ifndef WRITERS
#define WRITERS 2                     /* A third writer is the retry. */
#endif
#ifndef ELECTIONS
#define ELECTIONS 1
#endif
#ifndef REPLACEMENTS
#define REPLACEMENTS 0
#endif
#ifndef ATTEMPTS
#define ATTEMPTS 2                    /* Of each writer. */
#endif
#ifndef DELAYS_CLOSE
#define DELAYS_CLOSE 0                /* The request can arrive after its sender has disconnected. */
#endif

#define ABANDONED 0
#define LATER 1
#define RETRY 2
#define GET_REQUEST(w) ((w) % 2)

/* Goals. */
mtype = {
  abandoned_write_applied, disconnect_noticed, void_position_refused, commit_by_poll,
  position_from_deposed_leader, position_from_replaced_member, retry_applied, retry_deduplicated,
  close_arrived_during_wait
}

#include "leader.pml"
#include "close.pml"
#include "writer.pml"

#define STEP(guard, step) :: d_step { guard -> step }

active [WRITERS] proctype writer() {
#define SELF writers[_pid]
  do
  STEP(CAN_START(_pid), start_write(_pid, true))
  STEP(CAN_START(_pid), start_write(_pid, false))
  STEP(CAN_TAKE_POSITION(_pid, 0), take_position(_pid, 0))
  STEP(CAN_TAKE_POSITION(_pid, 1), take_position(_pid, 1))
  STEP(SELF.phase == CHECKING, check_connection(_pid))
  STEP(SELF.phase == STAGING, stage_payload(_pid))
  STEP(SELF.phase == SENDING && SELF.is_put && HAS_ROOM, propose(COMMIT, SELF.number))
  STEP(CAN_MUTATE(_pid), send_mutation(_pid))
  STEP(SELF.phase == SENDING && SELF.attempt_count < ATTEMPTS, begin_attempt(_pid))
  od
}

#define NODE (_pid - WRITERS)
active [NODES] proctype coordinator() {
  do
  STEP(CAN_WIN(NODE), elect_leader(NODE, 0))
  STEP(CAN_WIN(NODE) && pending_count > 0, elect_leader(NODE, 1))
  STEP(CAN_WIN(NODE) && pending_count > 1, elect_leader(NODE, 2))
  STEP(nodes[NODE].term != 0 && NODE != leader, step_down(NODE))
  STEP(nodes[NODE].positions != 0, expire_first_position(NODE))
  STEP(replacement_count < REPLACEMENTS && HAS_ROOM, replacement_count++; propose(REMOVE, NODE))
  STEP(!HAS_BIT(voters, NODE), add_empty_member(NODE))
  od
}

/* The leader decides a transaction whose keepalives have stopped. */
#define TRANSACTION (_pid - WRITERS - NODES + 1)
active [TRANSACTIONS] proctype poll() {
  do
  STEP(CAN_DECIDE(TRANSACTION) && HAS_BIT(staged, TRANSACTION),
    GOAL(commit_by_poll, true); propose(COMMIT, TRANSACTION))
  STEP(CAN_DECIDE(TRANSACTION), propose(ABORT, TRANSACTION))
  od
}

active proctype environment() {
  nodes[0].term = 1;
  do
  STEP(!is_disconnected && writers[ABANDONED].phase != IDLE, is_disconnected = true)
  STEP(is_in_transit && HAS_STARTED, deliver_request(FORMER_ROUND_TRIP))
  STEP(is_in_transit && HAS_STARTED, deliver_request(MAX_CLOSE_DELAY))
  STEP(wait_ticks + close_ticks > 0, advance_time())
  STEP(pending_count > 0, apply_command())
  od
}
