/* The volumes, and the commands of R12 and R14 that concern them. */

/*
 * Staging and a poll are one step: a volume votes for a replica that it stores. Payload that arrives
 * after the decision is equivalent to payload whose removal order arrives late.
 */
#define CAN_STAGE(v, t) \
  (HAS_BIT(transactions[t].volume_mask, v) && !HAS_BIT(unregistered_volumes, v) && \
   !volume_rows[v].needs_audit && transactions[t].state <= IN_DOUBT)
inline stage_replica(v, t) {
  if
  :: !HAS_BIT(disks[v].replicas, t) ->
    disks[v].replicas = disks[v].replicas | BIT(t);
    /* Only a disk that can be swapped needs a sequence number. */
    disks[v].position = disks[v].position + (v == 0 && DISK_SWAPS > 0)
  :: else
  fi;
  transactions[t].votes[v] = disks[v].position
}

#if defined(WITHOUT_PROMISE)          /* A volume drops a replica whose decision is late. */
#define MAY_REMOVE(v, t) (HAS_BIT(removal_orders[v], t) || transactions[t].state == IN_DOUBT)
#elif defined(WITHOUT_CLUSTER_ID)     /* A foreign cluster finds every replica dead. */
#define MAY_REMOVE(v, t) true
#else
#define MAY_REMOVE(v, t) HAS_BIT(removal_orders[v], t)
#endif
#define CAN_REMOVE(v, t) (HAS_BIT(disks[v].replicas, t) && MAY_REMOVE(v, t))
inline remove_replica(v, t) {
  GOAL(orphan_removed, transactions[t].state == DROPPED);
  disks[v].replicas = disks[v].replicas & ~BIT(t);
  volume_rows[v].deletion_queue = volume_rows[v].deletion_queue & ~BIT(t)
}

inline save_image() {
  spare_image.replicas = disks[0].replicas;
  spare_image.position = disks[0].position
}

/* The disk that leaves becomes the spare, so the two images can diverge. */
inline swap_disk() {
  swap_count++;
  argument = disks[0].replicas;
  disks[0].replicas = spare_image.replicas;
  spare_image.replicas = argument;
  argument = disks[0].position;
  disks[0].position = spare_image.position;
  spare_image.position = argument;
  unregistered_volumes = unregistered_volumes | BIT(0)
}

#ifdef WITHOUT_POSITION_CHECK
#define IS_OLD_DISK(v) false
#else
#define IS_OLD_DISK(v) (disks[v].position < volume_rows[v].required_position)
#endif
#define CAN_REGISTER(v) \
  (HAS_BIT(unregistered_volumes, v) || POSITION_EPOCH(disks[v].position) < volume_rows[v].epoch)
inline register_volume(v) {
#ifdef WITHOUT_LOGGED_AUDIT
  volume_rows[v].needs_audit = IS_OLD_DISK(v);
#else
  volume_rows[v].needs_audit = volume_rows[v].needs_audit || IS_OLD_DISK(v);
#endif
  GOAL(lost_volume_returned, HAS_BIT(lost_volumes, v) && volume_rows[v].repair_queue != 0);
  volume_rows[v].epoch++;
  disks[v].position = DISK_POSITION(volume_rows[v].epoch, POSITION_SEQUENCE(disks[v].position));
  unregistered_volumes = unregistered_volumes & ~BIT(v);
  lost_volumes = lost_volumes & ~BIT(v)
}

/* Queues the replicas of a volume that rows name, except those in present_replicas. */
inline scan_rows(scanned, present_replicas) {
  for (id_index : 1 .. TRANSACTIONS) {
    WHEN(IS_LIVE(scanned, id_index) && !HAS_BIT(present_replicas, id_index),
      volume_rows[scanned].repair_queue = volume_rows[scanned].repair_queue | BIT(id_index))
  }
  skip
}

#define CAN_AUDIT (volume_rows[0].needs_audit && !CAN_REGISTER(0))
inline audit_volume() {
  scan_rows(0, disks[0].replicas);
  audited_epoch = volume_rows[0].epoch
}

#ifdef WITHOUT_AUDIT_EPOCH
#define CAN_FINISH_AUDIT (volume_rows[0].needs_audit && audited_epoch != 0)
#else
#define CAN_FINISH_AUDIT (volume_rows[0].needs_audit && audited_epoch == volume_rows[0].epoch)
#endif
inline finish_audit() {
#ifndef WITHOUT_AUDIT_POSITION
  /* The audit covers this epoch's disk only, so every image of an earlier epoch is now old. */
  volume_rows[0].required_position =
    MAX(volume_rows[0].required_position, DISK_POSITION(audited_epoch, 0));
#endif
  volume_rows[0].needs_audit = false
}

/* The repair scan runs at the earliest moment, which is the worst case. */
inline declare_lost(v) {
  lost_count++;
  lost_volumes = lost_volumes | BIT(v);
#ifndef WITHOUT_LOST_EPOCH
  volume_rows[v].epoch++;
#endif
#ifdef WITHOUT_KEPT_NAMES
  WHEN(v < REPLICAS, rows[OBJECT_ROW].names[v] = 0);
#endif
  scan_rows(v, 0)
}
