/* Bounds, state and derived values of the write model. checks.toml overrides the bounds. */

#ifndef TRANSACTIONS
#define TRANSACTIONS 3
#endif
#ifndef COPIES              /* 1: a transaction may be a copy. */
#define COPIES 0
#endif
#ifndef UPLOADS             /* 1: a transaction may be the chunk of an upload. */
#define UPLOADS 0
#endif
#ifndef PUTS                /* Requests that write the object row. The second is create-only. */
#define PUTS 1
#endif
#ifndef DELETES             /* 1: there is a delete request. */
#define DELETES 0
#endif
#ifndef DEADLINES           /* 1: the requests' deadline may pass. */
#define DEADLINES 0
#endif
#ifndef LEADER_CHANGES      /* 1: the leader may change, any number of times. */
#define LEADER_CHANGES 1
#endif
#ifndef DISK_SWAPS          /* Times that volume 0 restarts on its other disk image. */
#define DISK_SWAPS 0
#endif
#ifndef VOLUME_RESTARTS
#define VOLUME_RESTARTS 0
#endif
#ifndef INVENTED_VOTES      /* 1: a client may send votes that no volume has cast. */
#define INVENTED_VOTES 0
#endif
#ifndef LOST_DECLARATIONS
#define LOST_DECLARATIONS 0
#endif

/* Two replicas stand for three: only volume 0 loses data, and volume 2 only receives copies. */
#define REPLICAS 2
#define VOLUMES (REPLICAS + COPIES)

/* Requests. A put's number also identifies its bytes. */
#define PLAIN_PUT 1
#define CREATE_ONLY_PUT 2
#define UPLOAD_CHUNK 3
#define DELETE 4

/* Owner rows. */
#define OBJECT_ROW 0
#define UPLOAD_ROW 1
#define OWNER_OF(content) ((content) == UPLOAD_CHUNK)

/* Transaction states. */
#define UNUSED 0
#define ACCEPTED 1          /* The leader has handed out its ID, and its Prepare is replicating. */
#define IN_DOUBT 2
#define COMMITTED 3
#define ABORTED 4
#define DROPPED 5           /* Its Prepare was lost with its leader. */

/* Transaction IDs are 1..TRANSACTIONS, in the order in which leaders hand them out. */
typedef Transaction {
  byte state;
  byte content;
  byte volume_mask;
  byte replaced_name;       /* Not 0 for a copy. */
  byte votes[3]             /* By volume: the disk position of its last vote, or 0. */
}

typedef Row {
  byte names[REPLICAS]
}

typedef Disk {
  byte replicas;            /* By transaction ID. */
  byte position
}

/* What the metadata holds about a volume. */
typedef VolumeRow {
  byte epoch;
  byte required_position;
  bool needs_audit;
  byte repair_queue;        /* By transaction ID. */
  byte deletion_queue       /* By transaction ID. */
}

#define NAME(volume, id) ((volume) * 8 + (id))
#define NAME_VOLUME(name) ((name) / 8)
#define NAME_ID(name) ((name) % 8)
#define DISK_POSITION(epoch, sequence) ((epoch) * 16 + (sequence))
#define POSITION_EPOCH(position) ((position) / 16)
#define POSITION_SEQUENCE(position) ((position) % 16)

/* The replicated state machine. */
Transaction transactions[TRANSACTIONS + 1];
Row rows[2];
VolumeRow volume_rows[VOLUMES];
byte object_content;        /* 0 if the key is absent. */
byte watermark;
byte lost_volumes;
byte stored_outcomes;       /* By request. */
bool is_deadline_past;
bool is_upload_open = true;

/* The volumes. */
Disk disks[VOLUMES];
Disk spare_image;
byte unregistered_volumes;

/* Messages in flight. They can be lost, delayed and repeated. */
byte removal_orders[VOLUMES];         /* By transaction ID: Discard, "dead" or a queued deletion. */
byte audited_epoch;                   /* The last AuditDone of volume 0. */

byte transaction_count, swap_count, restart_count, lost_count;

/* History variables: only assertions read them. */
byte effective_requests;
byte superseded_transactions;         /* Prepared before a write of the key that has taken effect. */

hidden byte id_index, slot, volume_index, row_index, argument, has_copy;

#define ROW_HAS_NAME(row, name) (rows[row].names[0] == (name) || rows[row].names[1] == (name))
#define IS_LIVE(v, t) ROW_HAS_NAME(OWNER_OF(transactions[t].content), NAME(v, t))
#define IS_STORED(name) HAS_BIT(disks[NAME_VOLUME(name)].replicas, NAME_ID(name))
#define IS_COPY(t) (transactions[t].replaced_name != 0)
#define TAKES_KEY_LOCK(t) (!IS_COPY(t) && OWNER_OF(transactions[t].content) == OBJECT_ROW)
