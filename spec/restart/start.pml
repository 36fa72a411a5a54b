/*
 * How a coordinator starts: it computes a floor from all members (R16), or from a majority and the
 * witnesses (R17), copies the log up to that floor, and only then joins Raft.
 */

#ifdef WITHOUT_UNSYNCED_POSITION
#define REPORTED_POSITION(n) \
  (nodes[n].role == LEADER -> POSITION(n, nodes[n].match[n]) : LAST_POSITION(n))
#else
#define REPORTED_POSITION(n) LAST_POSITION(n)
#endif

#ifdef WITHOUT_EVERY_MEMBER
#define HAS_ALL_REPLIES(n) (COUNT_BITS(nodes[n].member_replies) >= NODES - 1)
#else
#define HAS_ALL_REPLIES(n) (nodes[n].member_replies == ALL_NODES)
#endif

#ifdef WITHOUT_CATCH_UP
#define IS_AT_FLOOR(n) true
#else
#define IS_AT_FLOOR(n) (LAST_POSITION(n) >= nodes[n].floor_position)
#endif

/* Entries copied after the witnesses were read may name a set that was not read. */
#ifdef WITHOUT_SET_RECHECK
#define ARE_SETS_QUERIED(n) true
#else
#define ARE_SETS_QUERIED(n) \
  (nodes[n].queried_sets == 0 || (ACTIVE_SETS(n) & ~nodes[n].queried_sets) == 0)
#endif

/* Until the first set has committed, leaders commit without witnesses, so only R16 is safe. */
#ifdef WITHOUT_FIRST_SET_WAIT
#define HAS_WITNESSES(n) true
#else
#define HAS_WITNESSES(n) (!HAS_BIT(ACTIVE_SETS(n), 0))
#endif

#define HAS_WITNESS_REPLIES(n) \
  HAS_WITNESS_QUORUM(n, nodes[n].queried_sets, \
    (nodes[n].needs_start_quorum -> START_REPLIES : MIN(START_REPLIES, WITNESS_MAJORITY)))

/* The flag adds no states where both quorums are equal. */
inline require_start_quorum(n) {
  nodes[n].needs_start_quorum = START_REPLIES > WITNESS_MAJORITY
}

inline begin_start(n) {
  set_role(n, QUERYING);
  nodes[n].floor_term = nodes[n].term;
  nodes[n].floor_position = LAST_POSITION(n);
  nodes[n].replying_leader_term = 0;
  nodes[n].queried_sets = 0
}

inline join_raft(n) {
#ifndef WITHOUT_FLOOR_TERM
  raise_term(n, nodes[n].floor_term);
#endif
#ifndef WITHOUT_VOTE_BLOCK
  nodes[n].has_voted = nodes[n].has_voted || nodes[n].term == nodes[n].floor_term;
#endif
  nodes[n].floor_term = 0;
  nodes[n].floor_position = 0;
  nodes[n].queried_sets = 0;
  nodes[n].needs_start_quorum = false;
  set_role(n, FOLLOWER);
  check_committed_entries();
  check_deposed_leaders()
}

#define HAS_LOST_ENTRIES(n) (HAS_BIT(stale_nodes, n) && LAST_POSITION(n) < nodes[n].floor_position)

/* Enters the next phase if the current one has its replies. */
inline advance_start(n) {
  if
  :: nodes[n].role == QUERYING && HAS_ALL_REPLIES(n) ->
    nodes[n].replying_leader_term = 0;
#ifdef WITHOUT_SECOND_ROUND
    set_role(n, CATCHING_UP)
#else
    /*
     * One round is not a snapshot: an entry can reach a member that has answered, and then be
     * lost by one that has not.
     */
    set_role(n, CONFIRMING)
#endif
  :: nodes[n].role == CONFIRMING && HAS_ALL_REPLIES(n) ->
    GOAL(start_with_all, HAS_LOST_ENTRIES(n));
    set_role(n, CATCHING_UP)
  :: nodes[n].role == READING_WITNESSES && HAS_WITNESS_REPLIES(n) ->
    if
    :: nodes[n].replying_leader_term == nodes[n].floor_term ->
      /* The leader of the highest term holds everything that n can have acknowledged. */
      GOAL(start_with_leader, HAS_BIT(stale_nodes, n) && committed_log[1] != 0);
      set_role(n, CATCHING_UP)
    :: else -> nodes[n].floor_term++; set_role(n, FENCING_WITNESSES)
    fi;
    nodes[n].replying_leader_term = 0
  :: else
  fi;
  if
  :: nodes[n].role == FENCING_WITNESSES && HAS_WITNESS_REPLIES(n) -> set_role(n, FENCING_MEMBERS)
  :: nodes[n].role == FENCING_MEMBERS && IS_MAJORITY(nodes[n].member_replies) ->
    GOAL(start_with_fence, HAS_LOST_ENTRIES(n));
    GOAL(start_with_two_sets, COUNT_BITS(nodes[n].queried_sets) == 2);
    GOAL(start_with_new_set, nodes[n].queried_sets == BIT(INITIAL_SET + 1));
    GOAL(start_with_old_witness, old_witness_count > 0);
    GOAL(start_with_empty_witness, empty_witness_count > 0);
    set_role(n, CATCHING_UP)
  :: else
  fi;
  if
  :: nodes[n].role == CATCHING_UP && IS_AT_FLOOR(n) && ARE_SETS_QUERIED(n) -> join_raft(n)
  :: else
  fi
}

/* A member answers in every role, also while it is starting itself. */
#define CAN_QUERY_MEMBER(n, peer) \
  ((nodes[n].role == QUERYING || nodes[n].role == CONFIRMING || nodes[n].role == FENCING_MEMBERS) && \
   !HAS_BIT(nodes[n].member_replies, peer))
inline query_member(n, peer) {
  if
  :: nodes[n].role == FENCING_MEMBERS ->
#ifndef WITHOUT_MEMBER_FENCE
    raise_term(peer, nodes[n].floor_term);
#endif
    skip
  :: else -> nodes[n].floor_term = MAX(nodes[n].floor_term, nodes[peer].term)
  fi;
  if
  :: nodes[n].role == QUERYING && nodes[peer].role == LEADER ->
    nodes[n].replying_leader_term = MAX(nodes[n].replying_leader_term, nodes[peer].term)
  :: else
  fi;
  nodes[n].floor_position = MAX(nodes[n].floor_position, REPORTED_POSITION(peer));
  nodes[n].member_replies = nodes[n].member_replies | BIT(peer);
  advance_start(n)
}

/* Copying needs no leader, and includes uncommitted entries. */
#define CAN_FETCH_ENTRY(n, peer) \
  ((nodes[n].role == QUERYING || nodes[n].role == CATCHING_UP) && \
   LAST_POSITION(peer) > LAST_POSITION(n))
inline fetch_entry(n, peer) {
  raise_term(n, ENTRY_TERM(nodes[peer].log[nodes[peer].last_index]));
  copy_entry(n, peer);
  advance_start(n)
}

#define CAN_READ_WITNESSES(n) \
  (nodes[n].role == QUERYING && IS_MAJORITY(nodes[n].member_replies) && HAS_WITNESSES(n))
inline start_witness_read(n) {
  nodes[n].queried_sets = ACTIVE_SETS(n);
  set_role(n, READING_WITNESSES);
  advance_start(n)
}

#define CAN_QUERY_WITNESS(n, w) \
  ((nodes[n].role == READING_WITNESSES || nodes[n].role == FENCING_WITNESSES) && \
   CAN_CALL_WITNESS(n, w, nodes[n].queried_sets))
inline query_witness(n, w) {
  if
  :: nodes[n].role == FENCING_WITNESSES ->
#ifndef WITHOUT_WITNESS_FENCE
    witnesses[w].term = MAX(witnesses[w].term, nodes[n].floor_term);
#endif
    skip
  :: else -> nodes[n].floor_term = MAX(nodes[n].floor_term, witnesses[w].term)
  fi;
#ifndef WITHOUT_WITNESS_POSITION
  nodes[n].floor_position = MAX(nodes[n].floor_position, witnesses[w].position);
#endif
  witnesses[w].callers = witnesses[w].callers | BIT(n);
  advance_start(n)
}
