/*
 * Availability. From every reachable state, all coordinators lose power and some nodes never
 * return. The survivors then take the protocol's own steps in a fixed order and must commit a new
 * entry.
 */

hidden byte live_nodes, live_witnesses, actor, target, elected_node, round;

#define FOR_LIVE_MEMBERS(guard, step) \
  for (target : 0 .. NODES - 1) { WHEN(target != actor && HAS_BIT(live_nodes, target) && guard, step) }
#define FOR_LIVE_WITNESSES(guard, step) \
  for (target : 0 .. WITNESSES - 1) { WHEN(HAS_BIT(live_witnesses, target % SET_SIZE) && guard, step) }

inline run_start() {
  require_start_quorum(actor);
  begin_start(actor);
  for (round : 1 .. LOG_SIZE + 3) {
    FOR_LIVE_MEMBERS(CAN_QUERY_MEMBER(actor, target), query_member(actor, target));
    FOR_LIVE_MEMBERS(CAN_FETCH_ENTRY(actor, target), fetch_entry(actor, target));
    WHEN(CAN_READ_WITNESSES(actor), start_witness_read(actor));
    FOR_LIVE_WITNESSES(CAN_QUERY_WITNESS(actor, target), query_witness(actor, target))
  }
  skip
}

inline run_election() {
  FOR_LIVE_MEMBERS(true, raise_term(actor, nodes[target].term));
  WHEN(CAN_CAMPAIGN(actor), start_campaign(actor));
  FOR_LIVE_MEMBERS(CAN_STORE_TERM_ON_MEMBER(actor, target), store_term_on_member(actor, target));
  FOR_LIVE_WITNESSES(CAN_WRITE_WITNESS(actor, target),
    write_witness(actor, target, nodes[actor].recording_index, actor));
  FOR_LIVE_MEMBERS(CAN_GET_VOTE(actor, target), get_vote(actor, target));
  WHEN(CAN_BECOME_LEADER(actor), become_leader(actor));
  REQUIRE(service_resumes, nodes[actor].role == LEADER)
}

inline run_replication() {
  append_entry(actor, false);
  sync_log(actor);
  for (round : 1 .. LOG_SIZE) {
    FOR_LIVE_MEMBERS(CAN_REPLICATE(actor, target), replicate_entry(actor, target))
  }
  WHEN(CAN_RECORD(actor, nodes[actor].last_index), start_recording(actor, nodes[actor].last_index));
  FOR_LIVE_WITNESSES(CAN_WRITE_WITNESS(actor, target),
    write_witness(actor, target, nodes[actor].recording_index, actor));
  REQUIRE(service_resumes, CAN_COMMIT(actor, nodes[actor].last_index));
  GOAL(recovery_after_commit, committed_log[1] != 0 && live_nodes != ALL_NODES);
  commit_entries(actor, nodes[actor].last_index)
}

inline start_survivors() {
  for (actor : 0 .. NODES - 1) { drop_unsynced_entries(actor); begin_start(actor) }
  elected_node = NODES;
  for (actor : 0 .. NODES - 1) {
    if
    :: HAS_BIT(live_nodes, actor) ->
      run_start();
      REQUIRE(service_resumes, IS_IN_RAFT(actor));
      WHEN(elected_node == NODES || LAST_POSITION(actor) > LAST_POSITION(elected_node),
        elected_node = actor)
    :: else
    fi
  }
  actor = elected_node
}

/*
 * The survivors are every coordinator and no witness, or a bare majority of coordinators that have
 * lost no state and a bare start quorum of each witness set. The witnesses that survive are the
 * first of their set, which hold the highest terms and positions.
 */
active proctype recovery() {
  byte survivors;
  atomic {
    is_running -> is_running = false;
    select (survivors : 1 .. ALL_NODES);
    if
    :: survivors == ALL_NODES ||
       (COUNT_BITS(survivors) == NODES / 2 + 1 && (survivors & stale_nodes) == 0) ->
      live_nodes = survivors;
      live_witnesses = (survivors == ALL_NODES -> 0 : BIT(START_REPLIES) - 1);
      d_step { start_survivors() }
      d_step { run_election() }
      d_step { run_replication() }
    :: else
    fi;
    /* Every outcome becomes the same final state, so the check does not multiply the stored states. */
    survivors = 0;
    c_code { memset(now.nodes, 0, sizeof now.nodes); memset(now.witnesses, 0, sizeof now.witnesses); }
  }
}
