/*
 * The write protocol for one key: puts, retries, deletes, an upload and copies, across leader
 * changes and volume faults. Raft is one sequence of applied commands, as ../restart shows it to be.
 * Defining a WITHOUT_* macro removes one rule.
 */

#include "../common.pml"
#include "state.pml"

/* Goals. */
mtype = {
  predecessor_aborted, retry_after_leader_change, overwrite, object_deleted, orphan_removed,
  upload_completed, replica_moved, replica_repaired, commit_after_audit, lost_volume_returned, invented_vote_sent
}

#include "metadata.pml"
#include "volume.pml"

#ifdef WITHOUT_STAGED_READS           /* Publish follows the acknowledgement, and may be lost. */
#define IS_READABLE(name) (IS_STORED(name) && HAS_BIT(published_transactions, NAME_ID(name)))
byte published_transactions;
#else
#define IS_READABLE(name) IS_STORED(name)
#endif

#define IS_QUEUED_FOR_REPAIR(name) HAS_BIT(volume_rows[NAME_VOLUME(name)].repair_queue, NAME_ID(name))
#define IS_UNVERIFIED(v) (HAS_BIT(unregistered_volumes, v) || volume_rows[v].needs_audit)

inline check_name(name) {
  /* A replica that a row names is readable, or else its loss will be noticed or has been. */
  REQUIRE(replicas_exist,
    IS_READABLE(name) || IS_UNVERIFIED(NAME_VOLUME(name)) || IS_QUEUED_FOR_REPAIR(name));
  REQUIRE(repair_is_complete, !HAS_BIT(lost_volumes, NAME_VOLUME(name)) || IS_QUEUED_FOR_REPAIR(name));
  REQUIRE(correct_bytes,
    transactions[NAME_ID(name)].content == (row_index == OBJECT_ROW -> object_content : UPLOAD_CHUNK));
  has_copy = has_copy || (IS_READABLE(name) && transactions[NAME_ID(name)].content == object_content)
}

inline check_invariants() {
  has_copy = false;
  for (row_index : OBJECT_ROW .. UPLOAD_ROW) {
    for (slot : 0 .. REPLICAS - 1) {
      argument = rows[row_index].names[slot];
      WHEN(argument != 0, check_name(argument))
    }
    REQUIRE(distinct_volumes, rows[row_index].names[0] == 0 || rows[row_index].names[1] == 0 ||
      NAME_VOLUME(rows[row_index].names[0]) != NAME_VOLUME(rows[row_index].names[1]))
  }
  REQUIRE(object_survives, object_content == 0 || has_copy);
  for (volume_index : 0 .. VOLUMES - 1) {
    for (id_index : 1 .. TRANSACTIONS) {
      REQUIRE(no_leak, !HAS_BIT(disks[volume_index].replicas & ~removal_orders[volume_index], id_index) ||
        transactions[id_index].state <= IN_DOUBT || IS_LIVE(volume_index, id_index))
    }
  }
  skip
}

#define STEP(guard, step) :: d_step { guard -> step }
#define CAN_BEGIN (transaction_count < TRANSACTIONS)
#define BEGIN_STEP(request, is_enabled) \
  STEP(CAN_BEGIN && is_enabled, begin_transaction(request, BIT(REPLICAS) - 1, 0))
#define COPY_STEP(destination, source) \
  STEP(CAN_BEGIN && COPIES && source != 0, \
    argument = transactions[NAME_ID(source)].content; begin_transaction(argument, BIT(destination), source))

#define REPLICA_STEPS(v, t) \
  STEP(CAN_STAGE(v, t), stage_replica(v, t)) \
  STEP(CAN_INVENT_VOTE(v, t), commit_invented_vote(v, t)) \
  STEP(CAN_REMOVE(v, t), remove_replica(v, t))

#if COPIES
#define FOR_EACH_VOLUME(steps, parameter) steps(0, parameter) steps(1, parameter) steps(2, parameter)
#else
#define FOR_EACH_VOLUME(steps, parameter) steps(0, parameter) steps(1, parameter)
#endif

#define TRANSACTION_STEPS(t) \
  STEP(CAN_APPLY_PREPARE(t), apply_prepare(t)) \
  STEP(CAN_COMMIT_WRITE(t), commit_write(t)) \
  STEP(CAN_COMMIT_COPY(t), commit_copy(t)) \
  STEP(transactions[t].state == IN_DOUBT, record_decision(t, ABORTED)) \
  FOR_EACH_VOLUME(REPLICA_STEPS, t)

#define VOLUME_STEPS(v, limit) \
  STEP(CAN_REGISTER(v), register_volume(v)) \
  STEP(lost_count < limit, declare_lost(v))

init {
  d_step {
    for (volume_index : 0 .. VOLUMES - 1) {
      volume_rows[volume_index].epoch = 1;
      disks[volume_index].position = DISK_POSITION(1, 0)
    }
    skip
  }
  do
  :: atomic {
      if
      BEGIN_STEP(PLAIN_PUT, PUTS >= 1)
      BEGIN_STEP(CREATE_ONLY_PUT, PUTS >= 2)
      BEGIN_STEP(UPLOAD_CHUNK, UPLOADS)
      FOR_EACH_VOLUME(COPY_STEP, rows[OBJECT_ROW].names[0])
      FOR_EACH_VOLUME(COPY_STEP, rows[OBJECT_ROW].names[1])
      FOR_EACH_VOLUME(COPY_STEP, rows[UPLOAD_ROW].names[0])
      FOR_EACH_VOLUME(COPY_STEP, rows[UPLOAD_ROW].names[1])
      TRANSACTION_STEPS(1)
      TRANSACTION_STEPS(2)
#if TRANSACTIONS >= 3
      TRANSACTION_STEPS(3)
#endif
      STEP(CAN_CHANGE_LEADER, change_leader())
      STEP(DELETES && IS_REQUEST_OPEN(DELETE), delete_object())
      STEP(CAN_COMPLETE_UPLOAD, complete_upload())
      STEP(UPLOADS && is_upload_open, abort_upload())
      STEP(DEADLINES && !is_deadline_past, is_deadline_past = true; stored_outcomes = 0)
      FOR_EACH_VOLUME(VOLUME_STEPS, LOST_DECLARATIONS)
      STEP(restart_count < VOLUME_RESTARTS,
        restart_count++; unregistered_volumes = unregistered_volumes | BIT(0))
      STEP(DISK_SWAPS > 0 && spare_image.position == 0, save_image())
      STEP(swap_count < DISK_SWAPS && spare_image.position != 0, swap_disk())
      STEP(CAN_AUDIT, audit_volume())
      STEP(CAN_FINISH_AUDIT, finish_audit())
#ifdef WITHOUT_STAGED_READS
      STEP(object_content != 0,
        published_transactions = published_transactions | BIT(NAME_ID(rows[OBJECT_ROW].names[0])))
#endif
      fi;
      d_step { send_removal_orders(); check_invariants() }
    }
  od
}
