/* Raft elections and replication, with the two gates of R17. */

#define IS_ON_WITNESSES(n) HAS_WITNESS_QUORUM(n, ACTIVE_SETS(n), WRITE_REPLIES)

/* The first gate: votes are requested once every member or the witnesses have stored the term. */
#ifdef WITHOUT_STORED_TERM
#define IS_TERM_STORED(n) true
#else
#define IS_TERM_STORED(n) (nodes[n].member_replies == ALL_NODES || IS_ON_WITNESSES(n))
#endif
inline advance_campaign(candidate) {
  if
  :: nodes[candidate].role == STORING_TERM && IS_TERM_STORED(candidate) ->
    GOAL(term_on_members_only, !IS_ON_WITNESSES(candidate));
    GOAL(term_on_witnesses_only, nodes[candidate].member_replies != ALL_NODES);
    set_role(candidate, CANDIDATE)
  :: else
  fi
}

#define CAN_CAMPAIGN(n) (nodes[n].role < LEADER)
inline start_campaign(n) {
  nodes[n].term++;
  nodes[n].has_voted = true;
  set_role(n, STORING_TERM);
  advance_campaign(n)
}

#define CAN_STORE_TERM_ON_MEMBER(n, peer) \
  (nodes[n].role == STORING_TERM && !HAS_BIT(nodes[n].member_replies, peer))
inline store_term_on_member(n, peer) {
  raise_term(peer, nodes[n].term);
  nodes[n].member_replies = nodes[n].member_replies | BIT(peer);
  advance_campaign(n)
}

#define CAN_CALL_WITNESS(n, w, sets) \
  (HAS_BIT(sets, SET_OF(w)) && !HAS_BIT(witnesses[w].callers, n) && !witnesses[w].is_replaced)

/* Stores a candidate's term, or a leader's term and position. */
#define CAN_WRITE_WITNESS(n, w) \
  ((nodes[n].role == STORING_TERM || nodes[n].recording_index > 0) && \
   CAN_CALL_WITNESS(n, w, ACTIVE_SETS(n)))
#define CAN_WRITE_EARLIER_INDEX(n, w) \
  (nodes[n].earlier_index > 0 && CAN_CALL_WITNESS(EARLIER_CALLER(n), w, ACTIVE_SETS(n)))
inline write_witness(n, w, written_index, writer) {
  if
  :: witnesses[w].term > nodes[n].term -> raise_term(n, witnesses[w].term)
  :: else ->
    witnesses[w].term = nodes[n].term;
    witnesses[w].position = MAX(witnesses[w].position, POSITION(n, written_index));
    witnesses[w].callers = witnesses[w].callers | BIT(writer);
    advance_campaign(n)
  fi
}

#define CAN_GET_VOTE(n, peer) \
  (nodes[n].role == CANDIDATE && IS_IN_RAFT(peer) && !HAS_BIT(nodes[n].member_replies, peer) && \
   nodes[peer].term + nodes[peer].has_voted <= nodes[n].term)
inline get_vote(n, peer) {
  raise_term(peer, nodes[n].term);
  if
  :: LAST_POSITION(n) >= LAST_POSITION(peer) ->
    nodes[peer].has_voted = true;
    nodes[n].member_replies = nodes[n].member_replies | BIT(peer)
  :: else
  fi
}

/* R8 relies on this: once a leader is elected, no majority confirms a leader of a lower term. */
inline check_deposed_leaders() {
  node_mask = 0;
  for (k : 0 .. NODES - 1) {
    node_mask = node_mask | ((IS_IN_RAFT(k) && elected_terms >= BIT(nodes[k].term + 1)) << k)
  }
  REQUIRE(no_stale_read_quorum, !IS_MAJORITY(node_mask))
}

#define LACKS_COMMITTED_ENTRY(n, index) \
  (IS_IN_RAFT(n) && committed_log[index] != 0 && nodes[n].log[index] != committed_log[index])

#ifdef CHECK_LONGEST_LOG
/*
 * A round without the leader relies on this (R8): the nodes that have been in Raft with a log that ends before an entry,
 * at any times since its commit, are no majority. It replaces check_committed_entries, which looks at one time.
 */
byte short_nodes[LOG_SIZE + 1];
#define HAS_SHORT_LOG(n, index) \
  (IS_IN_RAFT(n) && committed_log[index] != 0 && ENTRY_TERM(committed_log[index]) == commit_terms[index] && \
   LAST_POSITION(n) < commit_terms[index] * 4 + (index))
inline check_longest_log() {
  for (k : 0 .. NODES * LOG_SIZE - 1) {
    short_nodes[k / NODES + 1] = short_nodes[k / NODES + 1] | (HAS_SHORT_LOG(k % NODES, k / NODES + 1) << (k % NODES));
    REQUIRE(no_short_majority, !IS_MAJORITY(short_nodes[k / NODES + 1]))
  }
  skip
}
#else
#define check_longest_log() skip
#endif

/* No majority of the nodes in Raft lacks a committed entry, so none can elect a leader without it. */
inline check_committed_entries() {
  node_mask = 0;
#ifndef CHECK_LONGEST_LOG
  for (k : 0 .. NODES * LOG_SIZE - 1) {
    node_mask = node_mask | (LACKS_COMMITTED_ENTRY(k % NODES, k / NODES + 1) << (k % NODES))
  }
#endif
  REQUIRE(no_lost_commit, !IS_MAJORITY(node_mask))
}

#define CAN_BECOME_LEADER(n) (nodes[n].role == CANDIDATE && IS_MAJORITY(nodes[n].member_replies))
inline become_leader(n) {
  REQUIRE(one_leader_per_term, !HAS_BIT(elected_terms, nodes[n].term));
  for (k : 1 .. LOG_SIZE) {
    REQUIRE(no_lost_commit,
      committed_log[k] == 0 || commit_terms[k] > nodes[n].term || nodes[n].log[k] == committed_log[k])
  }
  GOAL(stale_voter, committed_log[1] != 0 && (nodes[n].member_replies & stale_nodes) != 0);
  elected_terms = elected_terms | BIT(nodes[n].term);
  check_deposed_leaders();
  set_role(n, LEADER);
  nodes[n].match[n] = nodes[n].last_index
}

#define CAN_APPEND(n) (nodes[n].role == LEADER && nodes[n].last_index < APPEND_LIMIT)
inline append_entry(n, is_set_change) {
  nodes[n].log[nodes[n].last_index + 1] =
    ENTRY(nodes[n].term, (is_set_change -> LATEST_SET(n) + 1 : 0));
  nodes[n].last_index++;
  nodes[n].match[n] = (ASYNCHRONOUS_SYNC -> nodes[n].match[n] : nodes[n].last_index)
}

/* A leader sends entries before its own sync. */
#define CAN_SYNC(n) (nodes[n].role == LEADER && nodes[n].match[n] < nodes[n].last_index)
inline sync_log(n) {
  nodes[n].match[n] = nodes[n].last_index
}

/* Transfers the commit index and at most one entry. The logs then match up to common_index. */
inline copy_entry(receiver, sender) {
  common_index = 0;
  do
  :: common_index < nodes[sender].last_index &&
     nodes[sender].log[common_index + 1] == nodes[receiver].log[common_index + 1] -> common_index++
  :: else -> break
  od;
  if
  :: common_index < nodes[sender].last_index -> common_index++; copy_log(receiver, sender, common_index)
  :: else
  fi;
  for (k : 1 .. common_index) {
    nodes[receiver].committed_set =
      MAX(nodes[receiver].committed_set, MIN(nodes[sender].committed_set, SET_AT(sender, k)))
  }
  skip
}

/*
 * As in etcd/raft, match never falls, so the leader goes on counting an acknowledgement of an entry
 * that the follower has since lost.
 */
#define CAN_REPLICATE(n, peer) \
  (nodes[n].role == LEADER && IS_IN_RAFT(peer) && nodes[peer].term <= nodes[n].term)
inline replicate_entry(n, peer) {
  raise_term(peer, nodes[n].term);
  set_role(peer, FOLLOWER);
  copy_entry(peer, n);
  nodes[n].match[peer] = MAX(nodes[n].match[peer], common_index);
#ifndef CHECK_RECOVERY
  /*
   * A node counts against MAX_STALE until it has caught up with the leader of the highest term. A
   * candidate of a higher term may still rely on a reply that the node has forgotten.
   */
  if
  :: common_index == nodes[n].last_index && nodes[n].term >= last_campaign_term ->
    stale_nodes = stale_nodes & ~BIT(peer)
  :: else
  fi
#endif
}

#define HOLDS(n, peer, index) ((peer < NODES && nodes[n].match[peer % NODES] >= index) << peer)
#define HOLDERS(n, index) \
  (HOLDS(n, 0, index) | HOLDS(n, 1, index) | HOLDS(n, 2, index) | HOLDS(n, 3, index) | \
   HOLDS(n, 4, index))
#define IS_ON_MAJORITY(n, index) \
  (nodes[n].role == LEADER && ENTRY_TERM(nodes[n].log[index]) == nodes[n].term && \
   IS_MAJORITY(HOLDERS(n, index)))

#ifdef WITHOUT_MAJORITY_BEFORE_RECORD
#define CAN_RECORD(n, index) \
  (nodes[n].role == LEADER && index <= nodes[n].last_index && index > nodes[n].recording_index)
#else
#define CAN_RECORD(n, index) (IS_ON_MAJORITY(n, index) && index > nodes[n].recording_index)
#endif
inline start_recording(n, index) {
#if OVERLAPPED_RECORDS
  nodes[n].earlier_index = nodes[n].recording_index;
  for (k : 0 .. WITNESSES - 1) {
    witnesses[k].callers = witnesses[k].callers | ((witnesses[k].callers & BIT(n)) << NODES)
  }
#endif
  nodes[n].recording_index = index;
  clear_witness_replies(n)
}

/* The second gate: an entry commits on every member, or on a majority and the witnesses. */
#define IS_RECORDED(n, index) \
  (nodes[n].recording_index >= index && IS_ON_WITNESSES(n) || \
   nodes[n].earlier_index >= index && \
   HAS_WITNESS_QUORUM(EARLIER_CALLER(n), ACTIVE_SETS(n), WRITE_REPLIES))
#ifdef WITHOUT_COMMIT_GATE
#define CAN_COMMIT(n, index) IS_ON_MAJORITY(n, index)
#else
#define CAN_COMMIT(n, index) \
  (IS_ON_MAJORITY(n, index) && (HOLDERS(n, index) == ALL_NODES || IS_RECORDED(n, index)))
#endif
inline commit_entries(n, index) {
  GOAL(commit_on_members_only, !IS_RECORDED(n, index));
  GOAL(commit_on_witnesses, HOLDERS(n, index) != ALL_NODES && nodes[n].committed_set > 0);
  GOAL(commit_on_earlier_record, HOLDERS(n, index) != ALL_NODES && !IS_ON_WITNESSES(n));
  GOAL(commit_on_new_set, HOLDERS(n, index) != ALL_NODES && committed_log[index] == 0 &&
    nodes[n].committed_set > INITIAL_SET);
  for (k : 1 .. index) {
    if
    :: committed_log[k] == 0 -> committed_log[k] = nodes[n].log[k]; commit_terms[k] = nodes[n].term
    :: else -> REQUIRE(no_lost_commit, committed_log[k] == nodes[n].log[k])
    fi;
    nodes[n].committed_set = MAX(nodes[n].committed_set, SET_AT(n, k))
  }
  for (k : 0 .. NODES - 1) {
    REQUIRE(no_lost_commit, nodes[k].role != LEADER || nodes[k].term < nodes[n].term ||
      nodes[k].log[index] == nodes[n].log[index])
  }
  check_committed_entries()
}
