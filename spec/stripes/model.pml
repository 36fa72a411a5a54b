/*
 * The conversion of one key's chunk from 3 replicas to a 2+2 stripe, beside puts, deletes, repair copies, elections,
 * faulty writes, disk losses and backups (R29).
 *
 * There is one committed log. A record is one name on one volume. Puts and deletes are atomic, a commit publishes at
 * once, and the grace queue frees its records in ascending order. Placement, readers, R12 and R20 are left out. Each
 * macro that the bounds do not name selects one wrong rule.
 */

#include "../common.pml"

#ifndef CONVERSIONS
#define CONVERSIONS 1
#endif
#ifndef COPIES
#define COPIES 0
#endif
#ifndef OVERWRITES
#define OVERWRITES 0
#endif
#ifndef ELECTIONS
#define ELECTIONS 0
#endif
#ifndef BAD_WRITES
#define BAD_WRITES 0
#endif
#ifndef LOSSES
#define LOSSES 0
#endif
#ifndef BACKUPS
#define BACKUPS 0
#endif

#define DATA_COUNT 2
#define WIDTH 4
/* The records are the replicas of 2 puts, the fragments of 2 conversions, and 2 copies. */
#define FIRST_FRAGMENT 6
#define FIRST_COPY 14
#define RECORDS 16
/* The transactions are the 2 conversions and the 2 copies. */
#define FIRST_COPY_TXN 2
#define TXN_OF(r) ((r) < FIRST_COPY -> ((r) - FIRST_FRAGMENT) / WIDTH : (r) - FIRST_COPY + FIRST_COPY_TXN)
#define FIRST_OF(t) (FIRST_FRAGMENT + (t) * WIDTH)
#define RECORD_OF_COPY(t) ((t) - FIRST_COPY_TXN + FIRST_COPY)
#define WRITE_OF(r) ((r) < FIRST_FRAGMENT -> (r) / 3 + 1 : txns[TXN_OF(r)].write_id)

/* The bytes of a record. WRONG ones match their own checksum. TORN ones are right only in the volume's cache. */
#define UNWRITTEN 0
#define INTACT 1
#define WRONG 2
#define TORN 3
#define DESTROYED 4
#define FREED 5
#define IS_ON_DISK(r) (bytes[r] >= INTACT && bytes[r] <= TORN)

/* The phases of a transaction. The last two have a Commit that has been proposed, but has not applied. */
#define UNUSED 0
#define DECIDED 1
#define PREPARED 2
#define VERIFIED 3
#define POLLED 4
#define IS_IN_DOUBT(r) ((r) >= FIRST_FRAGMENT && txns[TXN_OF(r)].phase >= PREPARED)

/* Goals. */
mtype = { lost_stripe_rebuilt, replicas_freed, fragment_rebuilt, copied_replica_held, deleted_while_held }

/* sources holds the row's names at Prepare. The last three fields describe a copy. */
typedef Txn { byte phase, write_id; int sources; bool has_old_leader, is_fragment; byte replaced, index }
typedef Backup { bool exists, is_stripe; byte write_id; int names }

/* The row. write_id is 0 if it is absent. names and former_names are sets of records. */
byte write_id, name_at[WIDTH];
bool is_stripe, is_conversion_backed_up, is_drop_proposed;
int names, former_names;

byte bytes[RECORDS];
int published, grace_queue;
Txn txns[4];
Backup recorded, unrecorded;
/* These exist only for the properties. replaced_names holds the records that a copy has replaced. */
byte latest_write_id, losses_at_check;
int replaced_names;
byte overwrite_count, election_count, bad_write_count, loss_count, backup_count;

hidden byte i, count, group, indexes_by_group[4];
hidden int listed;

inline count_intact(set) {
  count = 0;
  for (i : 0 .. RECORDS - 1) { WHEN(HAS_BIT(set, i) && bytes[i] == INTACT, count++) }
}

inline free_record(r) {
  published = published & ~BIT(r);
  WHEN(IS_ON_DISK(r), bytes[r] = FREED)
}

inline put_object(id) {
  write_id = id; latest_write_id = id;
  for (i : 0 .. 2) { name_at[i] = (id - 1) * 3 + i; bytes[name_at[i]] = INTACT; names = names | BIT(name_at[i]) };
  published = published | names
}

inline clear_backup(backup) {
  backup.is_stripe = false; backup.write_id = 0; backup.names = 0
}

inline release_row() {
  GOAL(deleted_while_held, former_names != 0);
  grace_queue = grace_queue | names;
#ifndef DELETE_IGNORES_FORMER_NAMES
  grace_queue = grace_queue | former_names;
#endif
  write_id = 0; latest_write_id = 0; is_stripe = false; is_conversion_backed_up = false; names = 0; former_names = 0;
  is_drop_proposed = false; losses_at_check = 0;
  for (i : 0 .. WIDTH - 1) { name_at[i] = 0 };
  /* No property reads these once the object is gone. */
  clear_backup(recorded); clear_backup(unrecorded); replaced_names = 0
}

inline decide(t) {
  txns[t].phase = DECIDED; txns[t].has_old_leader = false
}

inline prepare(t) {
  txns[t].phase = PREPARED; txns[t].write_id = write_id; txns[t].sources = names
}

#if defined(VERIFIES_OWN_CHECKSUMS_ONLY)
#define PASSES(r, index) (bytes[r] == INTACT || bytes[r] == WRONG)
#elif defined(VERIFIES_DATA_FRAGMENTS_ONLY)
#define PASSES(r, index) (bytes[r] == INTACT || index >= DATA_COUNT)
#elif defined(VERIFIES_FROM_CACHE)
#define PASSES(r, index) (bytes[r] == INTACT || bytes[r] == TORN)
#else
#define PASSES(r, index) (bytes[r] == INTACT)
#endif
#define IS_VERIFIED(r) (PASSES(r, 0) && PASSES(r + 1, 1) && PASSES(r + 2, 2) && PASSES(r + 3, 3))
/* The fragments are staged in ascending index, and any of them can be the bad one. */
#define HAS_ALL_VOTES(t) (bytes[FIRST_OF(t) + WIDTH - 1] != UNWRITTEN)

inline apply_conversion(t) {
  if
#ifndef POLL_COMMITS_ON_VOTES
  :: txns[t].phase == POLLED
#endif
#ifndef COMMIT_CREATES_ROW
  :: write_id == 0
#endif
#ifndef COMMIT_IGNORES_WRITE_ID
  :: write_id != 0 && write_id != txns[t].write_id
#endif
#ifndef COMMIT_ACCEPTS_STRIPED_ROW
  :: is_stripe
#endif
  :: else ->
#if defined(COMMIT_RELEASES_PREPARED_NAMES)
    former_names = txns[t].sources;
#elif defined(FREES_AFTER_GRACE_ONLY)
    grace_queue = grace_queue | names;
#else
    former_names = names;
#endif
    write_id = txns[t].write_id; is_stripe = true; names = 0;
    for (i : 0 .. WIDTH - 1) { name_at[i] = FIRST_OF(t) + i; names = names | BIT(name_at[i]) };
    published = published | names
  fi;
  decide(t)
}

inline apply_copy(t) {
  if
  :: !HAS_BIT(names, txns[t].replaced)
#ifndef REBUILD_IGNORES_ROW_CHECKSUM
  :: bytes[RECORD_OF_COPY(t)] == WRONG
#endif
  :: else ->
    name_at[txns[t].index] = RECORD_OF_COPY(t);
    names = names & ~BIT(txns[t].replaced) | BIT(RECORD_OF_COPY(t));
    published = published | BIT(RECORD_OF_COPY(t));
    grace_queue = grace_queue | BIT(txns[t].replaced);
    replaced_names = replaced_names | BIT(txns[t].replaced)
  fi;
  decide(t)
}

/* R6. */
inline resolve(r) {
  listed = grace_queue;
#ifndef RESOLVE_IGNORES_FORMER_NAMES
  listed = listed | former_names;
#endif
#ifdef RESOLVE_IGNORES_FRAGMENTS
  WHEN(!is_stripe, listed = listed | names);
#else
  listed = listed | names;
#endif
#ifdef CONVERSION_HAS_NO_PREPARE
  WHEN(!HAS_BIT(listed, r) && !(IS_IN_DOUBT(r) && r >= FIRST_COPY), free_record(r))
#else
  WHEN(!HAS_BIT(listed, r) && !IS_IN_DOUBT(r), free_record(r))
#endif
}

/* Sets count to 1 if a search of the volumes, without any metadata, can decode the row's content. */
inline search_footers() {
  count = 0;
  for (i : 0 .. 3) { indexes_by_group[i] = 0 };
  for (i : 0 .. RECORDS - 1) {
    if
    :: bytes[i] == INTACT && WRITE_OF(i) == write_id ->
      if
      :: i < FIRST_FRAGMENT || i >= FIRST_COPY && !txns[TXN_OF(i)].is_fragment -> count = 1
      :: else ->
#ifdef RECOVERY_GROUPS_BY_TRANSACTION
        group = TXN_OF(i);
#else
        group = 0;
#endif
        indexes_by_group[group] = indexes_by_group[group] |
          BIT((i < FIRST_COPY -> (i - FIRST_FRAGMENT) % WIDTH : txns[TXN_OF(i)].index));
        WHEN(COUNT_BITS(indexes_by_group[group]) >= DATA_COUNT, count = 1)
      fi
    :: else
    fi
  }
}

#define NAMES_FREED_RECORD(backup, r) \
  (backup.write_id == latest_write_id && HAS_BIT(backup.names, r) && bytes[r] == FREED && !HAS_BIT(replaced_names, r))

inline check_state() {
  REQUIRE(row_is_latest_write, write_id == latest_write_id);
  for (i : 0 .. RECORDS - 1) {
    /* Unless a disk has destroyed them after their verification. */
    REQUIRE(named_bytes_are_intact, !HAS_BIT(names, i) || bytes[i] == INTACT || bytes[i] == DESTROYED)
  };
  for (i : 0 .. RECORDS - 1) {
    REQUIRE(latest_backup_is_readable, !NAMES_FREED_RECORD(recorded, i) && !NAMES_FREED_RECORD(unrecorded, i));
    /* A volume resolves a staged record within seconds, but a published one only in its weekly sweep. */
    REQUIRE(unnamed_bytes_are_freed,
      !HAS_BIT(published, i) || !IS_ON_DISK(i) || HAS_BIT(names | former_names | grace_queue, i))
  };
  count_intact(names);
  WHEN(is_stripe && count >= DATA_COUNT, search_footers(); REQUIRE(footers_recover_object, count == 1));
  GOAL(replicas_freed, is_stripe && (former_names | grace_queue) == 0);
  GOAL(fragment_rebuilt, is_stripe && names >> FIRST_COPY != 0);
  GOAL(copied_replica_held, former_names >> FIRST_COPY != 0)
}

/* A stage also runs after the decision, because a call can arrive late. result is INTACT or a fault. */
inline stage_fragment(t, result) {
  count_intact(txns[t].sources);
  if
  :: count > 0 ->
    i = FIRST_OF(t);
    do :: bytes[i] != UNWRITTEN -> i++ :: else -> break od;
    bytes[i] = result; WHEN(result != INTACT, bad_write_count++)
  :: else
  fi
}

inline stage_copy(t, result) {
  count_intact(txns[t].sources);
  WHEN(txns[t].is_fragment && txns[t].write_id == write_id && count < DATA_COUNT,
    count_intact(former_names); WHEN(count > 0, count = DATA_COUNT; GOAL(lost_stripe_rebuilt, true)));
  WHEN(count >= (txns[t].is_fragment -> DATA_COUNT : 1),
    bytes[RECORD_OF_COPY(t)] = result; WHEN(result != INTACT, bad_write_count++))
}

inline prepare_copy(t, replaced_index) {
  prepare(t); txns[t].is_fragment = is_stripe; txns[t].replaced = name_at[replaced_index]; txns[t].index = replaced_index
}

inline elect_leader(discarded_mask) {
  election_count++;
  for (i : 0 .. CONVERSIONS - 1) {
    WHEN(txns[i].phase >= PREPARED,
      txns[i].has_old_leader = true; WHEN(HAS_BIT(discarded_mask, i), txns[i].phase = PREPARED))
  }
}

#define STEP(guard, effect) :: d_step { guard -> effect; skip }
#define MAY_STAGE(t) (txns[t].phase != UNUSED && !HAS_ALL_VOTES(t))
#define MAY_FAIL (bad_write_count < BAD_WRITES)

#ifdef FREES_ON_PROPOSAL
#define FREE_ON_PROPOSAL(t) \
  STEP(txns[t].phase >= VERIFIED, for (i : 0 .. RECORDS - 1) { WHEN(HAS_BIT(txns[t].sources, i), free_record(i)) })
#else
#define FREE_ON_PROPOSAL(t)
#endif

#define CONVERSION_STEPS(t, is_next) \
  STEP(t < CONVERSIONS && is_next && txns[t].phase == UNUSED && write_id != 0 && !is_stripe, prepare(t)) \
  STEP(MAY_STAGE(t), stage_fragment(t, INTACT)) \
  STEP(MAY_STAGE(t) && MAY_FAIL, stage_fragment(t, WRONG)) \
  STEP(MAY_STAGE(t) && MAY_FAIL, stage_fragment(t, TORN)) \
  STEP(txns[t].phase == PREPARED && HAS_ALL_VOTES(t) && txns[t].has_old_leader, txns[t].phase = POLLED) \
  STEP(txns[t].phase == PREPARED && HAS_ALL_VOTES(t) && !txns[t].has_old_leader && IS_VERIFIED(FIRST_OF(t)), \
    txns[t].phase = VERIFIED) \
  STEP(txns[t].phase >= VERIFIED, apply_conversion(t)) \
  STEP(txns[t].phase >= PREPARED, decide(t)) \
  FREE_ON_PROPOSAL(t)

/* R13, for repair and drains. Its Commit may follow the vote after any delay or election. */
#define MAY_COPY(t, is_next) (t - FIRST_COPY_TXN < COPIES && is_next && txns[t].phase == UNUSED && write_id != 0)
#define MAY_STAGE_COPY(t) (txns[t].phase != UNUSED && bytes[RECORD_OF_COPY(t)] == UNWRITTEN)
#define COPY_STEPS(t, is_next) \
  STEP(MAY_COPY(t, is_next), prepare_copy(t, 0)) \
  STEP(MAY_COPY(t, is_next), prepare_copy(t, 1)) \
  STEP(MAY_COPY(t, is_next), prepare_copy(t, 2)) \
  STEP(MAY_COPY(t, is_next) && is_stripe, prepare_copy(t, 3)) \
  STEP(MAY_STAGE_COPY(t), stage_copy(t, INTACT)) \
  STEP(MAY_STAGE_COPY(t) && txns[t].is_fragment && MAY_FAIL, stage_copy(t, WRONG)) \
  STEP(txns[t].phase == PREPARED && bytes[RECORD_OF_COPY(t)] != UNWRITTEN, apply_copy(t)) \
  STEP(txns[t].phase == PREPARED, decide(t))

/* The leader has the fragments read. A damage report may be missing, so the variant knows of no loss. */
inline check_fragments() {
#ifdef DROP_TRUSTS_DAMAGE_REPORTS
  count = WIDTH;
#else
  count_intact(names);
#endif
  WHEN(count >= DATA_COUNT + 2, is_drop_proposed = true; losses_at_check = loss_count;
    /* The loss of a staged copy reaches the stripe only with its commit, so it counts as a later one. */
    for (i : FIRST_COPY .. RECORDS - 1) { WHEN(bytes[i] == DESTROYED && IS_IN_DOUBT(i), losses_at_check--) })
}

/* The drop may apply after any delay. Only over m further losses may leave the stripe unreadable by then. */
inline drop_former_replicas() {
  count_intact(names);
  REQUIRE(last_copy_is_kept, count >= DATA_COUNT || loss_count - losses_at_check > WIDTH - DATA_COUNT);
  grace_queue = grace_queue | former_names; former_names = 0; is_drop_proposed = false; losses_at_check = 0
}

#define RECORD_STEPS(r) \
  STEP(IS_ON_DISK(r), resolve(r)) \
  STEP((grace_queue & (BIT(r + 1) - 1)) == BIT(r), grace_queue = grace_queue & ~BIT(r); free_record(r)) \
  STEP(loss_count < LOSSES && bytes[r] == INTACT && (HAS_BIT(names, r) || IS_IN_DOUBT(r)), \
    loss_count++; bytes[r] = DESTROYED)

#ifdef HOLD_ENDS_BY_BACKUP_TIME
#define CONTAINS_CONVERSION is_stripe
#else
#define CONTAINS_CONVERSION (is_stripe && unrecorded.is_stripe)
#endif

init {
  d_step { put_object(1); recorded.write_id = 1; recorded.names = names };
  do
  :: atomic {
    if
    STEP(latest_write_id != 0, release_row())
    STEP(overwrite_count < OVERWRITES, overwrite_count++; release_row(); put_object(2))
    CONVERSION_STEPS(0, true)
    CONVERSION_STEPS(1, txns[0].phase != UNUSED)
    COPY_STEPS(2, true)
    COPY_STEPS(3, txns[2].phase != UNUSED)
    RECORD_STEPS(0) RECORD_STEPS(1) RECORD_STEPS(2) RECORD_STEPS(3) RECORD_STEPS(4) RECORD_STEPS(5)
    RECORD_STEPS(6) RECORD_STEPS(7) RECORD_STEPS(8) RECORD_STEPS(9) RECORD_STEPS(10) RECORD_STEPS(11)
    RECORD_STEPS(12) RECORD_STEPS(13) RECORD_STEPS(14) RECORD_STEPS(15)
    /* Each proposal survives an election or is discarded. */
#define MAY_ELECT (election_count < ELECTIONS && (txns[0].phase >= PREPARED || txns[1].phase >= PREPARED))
    STEP(MAY_ELECT, elect_leader(0))
    STEP(MAY_ELECT, elect_leader(1))
    STEP(MAY_ELECT, elect_leader(2))
    STEP(MAY_ELECT, elect_leader(3))
    /* A backup takes its checkpoint, RecordBackup applies, the fragments are checked, and the drop applies. */
    STEP(!unrecorded.exists && backup_count < BACKUPS,
      backup_count++; unrecorded.exists = true;
      unrecorded.is_stripe = is_stripe; unrecorded.write_id = write_id; unrecorded.names = names)
    STEP(unrecorded.exists,
      is_conversion_backed_up = CONTAINS_CONVERSION; recorded.write_id = unrecorded.write_id;
      recorded.names = unrecorded.names; unrecorded.exists = false; clear_backup(unrecorded))
    STEP(is_conversion_backed_up && former_names != 0 && !is_drop_proposed, check_fragments())
    STEP(is_drop_proposed, drop_former_replicas())
    fi;
    d_step { check_state(); skip }
  }
  od
}
