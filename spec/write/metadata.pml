/*
 * The leader and the state machine. Any Commit, Abort or mutation may be applied at any time and
 * any number of times, which covers every timeout, poll, retry and deposed leader.
 */

inline begin_transaction(new_content, new_volume_mask, new_replaced_name) {
  transaction_count++;
  transactions[transaction_count].state = ACCEPTED;
  transactions[transaction_count].content = new_content;
  transactions[transaction_count].volume_mask = new_volume_mask;
  transactions[transaction_count].replaced_name = new_replaced_name
}

inline record_decision(decided, decision) {
  transactions[decided].state = decision;
#ifndef WITHOUT_FINAL_DECISION
  /* Nothing reads these votes again, so forgetting them only merges equivalent states. */
  for (volume_index : 0 .. VOLUMES - 1) { transactions[decided].votes[volume_index] = 0 }
#endif
  skip
}

#define CAN_APPLY_PREPARE(t) (transactions[t].state == ACCEPTED && transactions[t - 1].state != ACCEPTED)
inline apply_prepare(t) {
  transactions[t].state = IN_DOUBT;
  watermark = t;
#ifdef WITHOUT_CONDITION_AT_COMMIT
  WHEN(transactions[t].content == CREATE_ONLY_PUT && object_content != 0, record_decision(t, ABORTED))
#endif
}

/* A Prepare that survives the change is applied before it, so all that remain are dropped. */
#define CAN_CHANGE_LEADER (LEADER_CHANGES && transactions[transaction_count].state == ACCEPTED)
inline change_leader() {
  for (id_index : 1 .. TRANSACTIONS) {
    WHEN(transactions[id_index].state == ACCEPTED, record_decision(id_index, DROPPED))
  }
#ifndef WITHOUT_TERM_WATERMARK
  watermark = transaction_count;
#endif
  skip
}

inline release_name(released) {
  volume_index = NAME_VOLUME(released);
  volume_rows[volume_index].deletion_queue =
    (volume_rows[volume_index].deletion_queue | BIT(NAME_ID(released))) & ~BIT(0);
  volume_rows[volume_index].repair_queue =
    volume_rows[volume_index].repair_queue & ~BIT(NAME_ID(released));
  released = 0
}

inline release_row(row) {
  release_name(rows[row].names[0]);
  release_name(rows[row].names[1])
}

/* The linearization point of a put, a completed upload or a delete (R4). */
inline replace_object(replacing_content, successor_id) {
  for (id_index : 1 .. successor_id - 1) {
    if
    :: transactions[id_index].state == IN_DOUBT && TAKES_KEY_LOCK(id_index) ->
      GOAL(predecessor_aborted, transactions[id_index].votes[0] != 0);
      superseded_transactions = superseded_transactions | BIT(id_index);
#ifndef WITHOUT_PREDECESSOR_ABORT
      record_decision(id_index, ABORTED)
#endif
    :: else
    fi
  }
  WHEN(object_content == UPLOAD_CHUNK, release_row(UPLOAD_ROW));
  release_row(OBJECT_ROW);
  object_content = replacing_content
}

/* R5: an outcome is forgotten after the deadline, which from then on refuses the request. */
#if defined(WITHOUT_REQUEST_ID)
#define IS_REQUEST_OPEN(request) (!is_deadline_past)
#elif defined(WITHOUT_DEADLINE)
#define IS_REQUEST_OPEN(request) (!HAS_BIT(stored_outcomes, request))
#else
#define IS_REQUEST_OPEN(request) (!HAS_BIT(stored_outcomes, request) && !is_deadline_past)
#endif
inline store_outcome(request) {
  REQUIRE(at_most_once, !HAS_BIT(effective_requests, request));
  effective_requests = effective_requests | BIT(request);
  stored_outcomes = stored_outcomes | BIT(request)
}

#ifdef WITHOUT_VOTE_EPOCH
#define IS_VOTE_VALID(t, v) (transactions[t].votes[v] != 0)
#else
#define IS_VOTE_VALID(t, v) (POSITION_EPOCH(transactions[t].votes[v]) == volume_rows[v % VOLUMES].epoch)
#endif
#define VOTER_MASK(t) (IS_VOTE_VALID(t, 0) | (IS_VOTE_VALID(t, 1) << 1) | (IS_VOTE_VALID(t, 2) << 2))
#ifdef WITHOUT_ALL_VOTES
#define HAS_VOTES(t) (VOTER_MASK(t) != 0)
#else
#define HAS_VOTES(t) (VOTER_MASK(t) == transactions[t].volume_mask)
#endif

/* R2: the leader removes a vote without its volume's signature, so the Commit has the effect of an Abort. */
#define CAN_INVENT_VOTE(v, t) (INVENTED_VOTES && transactions[t].state == IN_DOUBT && transactions[t].votes[v] == 0)
inline commit_invented_vote(v, t) {
  GOAL(invented_vote_sent, transactions[t].votes[v == 0] != 0);
#ifdef WITHOUT_VOTE_SIGNATURE
  transactions[t].votes[v] = DISK_POSITION(volume_rows[v].epoch, 0)
#else
  record_decision(t, ABORTED)
#endif
}

#ifdef WITHOUT_FINAL_DECISION
#define CAN_COMMIT(t) ((transactions[t].state == IN_DOUBT || transactions[t].state == ABORTED) && HAS_VOTES(t))
#else
#define CAN_COMMIT(t) (transactions[t].state == IN_DOUBT && HAS_VOTES(t))
#endif

inline record_commit(t) {
  for (volume_index : 0 .. VOLUMES - 1) {
    volume_rows[volume_index].required_position =
      MAX(volume_rows[volume_index].required_position, transactions[t].votes[volume_index])
  }
  record_decision(t, COMMITTED)
}

/* A Commit that fails a check has the effect of an Abort, so it needs no step of its own. */
#ifdef WITHOUT_CONDITION_AT_COMMIT
#define MEETS_CONDITION(request) true
#else
#define MEETS_CONDITION(request) \
  ((request != CREATE_ONLY_PUT || object_content == 0) && (request != UPLOAD_CHUNK || is_upload_open))
#endif
#define CAN_COMMIT_WRITE(t) \
  (CAN_COMMIT(t) && !IS_COPY(t) && IS_REQUEST_OPEN(transactions[t].content) && \
   MEETS_CONDITION(transactions[t].content))
inline commit_write(t) {
  REQUIRE(no_resurrection, !HAS_BIT(superseded_transactions, t));
  REQUIRE(condition_holds, transactions[t].content != CREATE_ONLY_PUT || object_content == 0);
  GOAL(retry_after_leader_change,
    transactions[t - 1].state == DROPPED && transactions[t - 1].content == transactions[t].content);
  GOAL(overwrite, TAKES_KEY_LOCK(t) && object_content != 0);
  GOAL(commit_after_audit, audited_epoch != 0);
  store_outcome(transactions[t].content);
  WHEN(TAKES_KEY_LOCK(t), replace_object(transactions[t].content, t));
  for (slot : 0 .. REPLICAS - 1) { rows[OWNER_OF(transactions[t].content)].names[slot] = NAME(slot, t) }
  record_commit(t)
}

/* R13. */
#define COPY_ROW(t) rows[OWNER_OF(transactions[t].content)]
#define REPLACED_SLOT(t) (COPY_ROW(t).names[1] == transactions[t].replaced_name)
#ifdef WITHOUT_SWAP_CHECK
#define HOLDS_REPLACED_NAME(t) true
#else
#define HOLDS_REPLACED_NAME(t) (COPY_ROW(t).names[REPLACED_SLOT(t)] == transactions[t].replaced_name)
#endif
#ifdef WITHOUT_DISTINCT_CHECK
#define STAYS_DISTINCT(t) true
#else
#define STAYS_DISTINCT(t) \
  (transactions[t].volume_mask != BIT(NAME_VOLUME(COPY_ROW(t).names[1 - REPLACED_SLOT(t)])))
#endif
#define CAN_COMMIT_COPY(t) (CAN_COMMIT(t) && IS_COPY(t) && HOLDS_REPLACED_NAME(t) && STAYS_DISTINCT(t))
inline commit_copy(t) {
  GOAL(replica_moved, IS_STORED(transactions[t].replaced_name));
  GOAL(replica_repaired, !IS_STORED(transactions[t].replaced_name));
  slot = REPLACED_SLOT(t);
  row_index = OWNER_OF(transactions[t].content);
  release_name(rows[row_index].names[slot]);
  rows[row_index].names[slot] = NAME(transactions[t].volume_mask / 2, t);
  record_commit(t)
}

inline delete_object() {
  GOAL(object_deleted, object_content != 0);
  store_outcome(DELETE);
  replace_object(0, TRANSACTIONS + 1)
}

#define CAN_COMPLETE_UPLOAD (is_upload_open && rows[UPLOAD_ROW].names[0] != 0)
inline complete_upload() {
  GOAL(upload_completed, object_content != 0);
  is_upload_open = false;
  replace_object(UPLOAD_CHUNK, TRANSACTIONS + 1);
#ifdef WITHOUT_FIXED_OWNER
  for (slot : 0 .. REPLICAS - 1) {
    rows[OBJECT_ROW].names[slot] = rows[UPLOAD_ROW].names[slot];
    rows[UPLOAD_ROW].names[slot] = 0
  }
  skip
#endif
}

inline abort_upload() {
  is_upload_open = false;
  release_row(UPLOAD_ROW)
}

/* R6. */
#ifdef WITHOUT_WATERMARK
#define IS_UNDECIDED(t) (transactions[t].state == IN_DOUBT || transactions[t].state == UNUSED)
#elif defined(WITHOUT_IN_DOUBT_CHECK)
#define IS_UNDECIDED(t) (t > watermark)
#else
#define IS_UNDECIDED(t) (transactions[t].state == IN_DOUBT || t > watermark)
#endif
#define IS_DEAD(v, t) (!IS_LIVE(v, t) && !IS_UNDECIDED(t) && !HAS_BIT(volume_rows[v].deletion_queue, t))

#ifdef WITHOUT_APPLIED_OUTCOME      /* A leader sends Discard for an Abort that it has only proposed. */
#define IS_DISCARDED(t) (transactions[t].state == ABORTED || transactions[t].state == IN_DOUBT)
#else
#define IS_DISCARDED(t) (transactions[t].state == ABORTED)
#endif

/*
 * Sends every removal order that this applied index justifies. Orders stay in flight forever, which
 * also covers a Resolve that a lagging coordinator answers.
 */
inline send_removal_orders() {
  for (volume_index : 0 .. VOLUMES - 1) {
    for (id_index : 1 .. TRANSACTIONS) {
      WHEN(IS_DEAD(volume_index, id_index) || IS_DISCARDED(id_index) ||
        HAS_BIT(volume_rows[volume_index].deletion_queue, id_index),
        removal_orders[volume_index] = removal_orders[volume_index] | BIT(id_index))
    }
  }
  skip
}
