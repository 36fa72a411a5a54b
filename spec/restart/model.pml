/*
 * R16 and R17: Raft whose members and witnesses can return on an old or empty disk.
 *
 * A step is one local decision or one call to one node. Replies accumulate at the caller, which
 * acts on them at any later time, so a reply can outlive the state that it reported.
 * Defining a WITHOUT_* macro removes one rule.
 */

#include "../common.pml"
#include "state.pml"

/* Goals. */
mtype = {
  term_on_members_only, term_on_witnesses_only, stale_voter,
  commit_on_members_only, commit_on_witnesses, commit_on_new_set, commit_on_earlier_record,
  start_with_all, start_with_leader, start_with_fence, start_with_two_sets, start_with_new_set,
  start_with_old_witness, start_with_empty_witness, recovery_after_commit
}

#ifdef CHECK_RECOVERY
#define APPEND_LIMIT (LOG_SIZE - 1)   /* The last index is reserved for recovery.pml. */
#else
#define APPEND_LIMIT LOG_SIZE
#endif

#include "raft.pml"
#include "start.pml"
#include "faults.pml"

bool is_running;

#define STEP(guard, step) :: d_step { is_running && guard -> step; check_longest_log(); sort_witnesses() }

/* Entries of the last leader could only be lost by a later one, so it needs to append none. */
#define HAS_SUCCESSOR(n) \
  (CAMPAIGNS == 0 || campaign_count < CAMPAIGNS || nodes[n].term < last_campaign_term)

#define IS_CAMPAIGN_ALLOWED(n) \
  (campaign_count < CAMPAIGNS && HAS_BIT(CAMPAIGNING_NODES, n) && CAN_CAMPAIGN(n))
inline start_counted_campaign(n) {
  campaign_count++;
  start_campaign(n);
  last_campaign_term = MAX(last_campaign_term, nodes[n].term)
}

hidden byte argument;

#define PEER_STEPS(peer) \
  STEP(IS_CAMPAIGN_ALLOWED(self) && nodes[peer].term > nodes[self].term, \
    argument = nodes[peer].term; raise_term(self, argument); start_counted_campaign(self)) \
  STEP(CAN_STORE_TERM_ON_MEMBER(self, peer), argument = peer; store_term_on_member(self, argument)) \
  STEP(CAN_GET_VOTE(self, peer), argument = peer; get_vote(self, argument)) \
  STEP(CAN_REPLICATE(self, peer), argument = peer; replicate_entry(self, argument)) \
  STEP(CAN_QUERY_MEMBER(self, peer), argument = peer; query_member(self, argument)) \
  STEP(CAN_FETCH_ENTRY(self, peer), argument = peer; fetch_entry(self, argument)) \
  STEP(CAN_RESTORE_OLD_DISK(self, peer, nodes[peer].last_index), \
    argument = peer; restore_old_disk(self, argument, nodes[argument].last_index))

#define WITNESS_STEPS(w) \
  STEP(CAN_WRITE_WITNESS(self, w), write_witness(self, w, nodes[self].recording_index, self)) \
  STEP(OVERLAPPED_RECORDS && CAN_WRITE_EARLIER_INDEX(self, w), \
    write_witness(self, w, nodes[self].earlier_index, EARLIER_CALLER(self))) \
  STEP(CAN_QUERY_WITNESS(self, w), query_witness(self, w)) \
  STEP(self == 0 && CAN_ROLL_BACK_WITNESS(w), old_witness_count++; erase_register(w)) \
  STEP(self == 0 && CAN_REPLACE_WITNESS(w), replace_witness(w))

#define INDEX_STEPS(index) \
  STEP(CAN_RECORD(self, index), start_recording(self, index)) \
  STEP(CAN_COMMIT(self, index), commit_entries(self, index)) \
  STEP(CAN_RESTORE_OLD_DISK(self, self, index), restore_old_disk(self, self, index))

active [NODES] proctype coordinator() {
  byte self = _pid;
  do
  STEP(IS_CAMPAIGN_ALLOWED(self), start_counted_campaign(self))
  STEP(CAN_BECOME_LEADER(self), become_leader(self))
  STEP(CAN_APPEND(self) && HAS_SUCCESSOR(self),
    argument = LATEST_SET(self) < LAST_SET; append_entry(self, argument))
  STEP(CAN_SYNC(self), sync_log(self))
  STEP(CAN_READ_WITNESSES(self), start_witness_read(self))
  STEP(CAN_RESTART(self), crash_node(self, nodes[self].committed_set))
  STEP(CAN_RESTART(self) && nodes[self].committed_set > INITIAL_SET, crash_node(self, INITIAL_SET))
  STEP(CAN_RESTORE_OLD_DISK(self, self, 0), restore_old_disk(self, self, 0))
  PEER_STEPS((self + 1) % NODES)
  PEER_STEPS((self + 2) % NODES)
#if NODES == 5
  PEER_STEPS((self + 3) % NODES)
  PEER_STEPS((self + 4) % NODES)
#endif
  WITNESS_STEPS(0)
#if WITNESSES >= 2
  WITNESS_STEPS(1)
#endif
#if WITNESSES >= 3
  WITNESS_STEPS(2)
#endif
#if WITNESSES >= 4
  WITNESS_STEPS(3)
#endif
#if WITNESSES >= 5
  WITNESS_STEPS(4)
#endif
#if WITNESSES >= 6
  WITNESS_STEPS(5)
#endif
  INDEX_STEPS(1)
#if APPEND_LIMIT >= 2
  INDEX_STEPS(2)
#endif
  od
}

#ifdef CHECK_RECOVERY
#include "recovery.pml"
#endif

init {
  d_step {
    for (k : 0 .. NODES - 1) {
      nodes[k].term = 1;
      nodes[k].has_voted = true;
      nodes[k].member_replies = BIT(k);
      nodes[k].committed_set = INITIAL_SET
    }
    for (k : 0 .. WITNESSES - 1) { erase_register(k) }
    nodes[0].role = LEADER;
    elected_terms = BIT(1);
    is_running = true
  }
}
