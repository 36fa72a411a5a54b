/* Crashes and disk faults. A pause, a partition or a destroyed node is a node that takes no step. */

/* The followers of term 1 are interchangeable, so they first restart in the order of their IDs. */
#define CAN_RESTART(n) (restart_count < RESTARTS && n <= restart_count + 1)

inline drop_unsynced_entries(n) {
  if
  :: nodes[n].role == LEADER -> copy_log(n, n, nodes[n].match[n])
  :: else
  fi
}

/*
 * The commit index is not synced, so a crash may lower it. A node that was in Raft then needs only a
 * majority of the witnesses, so that this step also covers a running follower that catches up.
 */
inline crash_node(n, surviving_set) {
  restart_count++;
  drop_unsynced_entries(n);
  nodes[n].committed_set = surviving_set;
  begin_start(n)
}

/*
 * An old disk holds a prefix of the log of source: its own, or another node's, which covers entries
 * that have since been overwritten. It has the lowest term that the log allows and no vote.
 */
#define CAN_RESTORE_OLD_DISK(n, source, entry_count) \
  (CAN_RESTART(n) && COUNT_BITS(stale_nodes | BIT(n)) <= MAX_STALE && \
   entry_count <= nodes[source].last_index && POSITION(source, entry_count) <= LAST_POSITION(n) && \
   (source == n || nodes[source].log[entry_count] != nodes[n].log[entry_count]))
inline restore_old_disk(n, source, entry_count) {
  restart_count++;
  stale_nodes = stale_nodes | BIT(n);
  copy_log(n, source, entry_count);
  nodes[n].term = MAX(1, ENTRY_TERM(nodes[n].log[entry_count]));
  nodes[n].has_voted = false;
  nodes[n].committed_set = INITIAL_SET;
  require_start_quorum(n);
  begin_start(n)
}

#define CAN_ROLL_BACK_WITNESS(w) \
  (old_witness_count < OLD_WITNESSES && (witnesses[w].term > 1 || witnesses[w].position > 0))
inline erase_register(erased) {
  witnesses[erased].term = 1;
  witnesses[erased].position = 0
}

#define CAN_REPLACE_WITNESS(w) (empty_witness_count < EMPTY_WITNESSES && !witnesses[w].is_replaced)
inline replace_witness(w) {
  empty_witness_count++;
#ifndef WITHOUT_REGISTER_ID
  witnesses[w].is_replaced = true;
#endif
  erase_register(w)
}
