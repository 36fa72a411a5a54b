/*
 * The mirror's checkpoint, which proves that the source's history still contains what the destination has. Every event
 * changes the only key, and its ID stands for the feed's digest. A rollback reverts all coordinators, with or without
 * their memory. The model omits the third read of a key that keeps changing, whose object is not confirmed. With
 * RESYNCS, the operator can resynchronize, and applications can write to the destination before any listing. Defining a
 * WITHOUT_* macro removes one rule.
 */

#include "../common.pml"

#define EVENTS 3

/* Goals. */
mtype = { expired_checkpoint_accepted, refuted_by_digest, refuted_by_mark, refused_without_memory, continues_after_rollback,
  conflict_stops_listing, conflict_kept_as_version, conflict_discarded, listing_without_conflict }

/* The immutable properties of each event. Event 0 is the empty bucket, and a history is a mask of events. */
byte history_of[EVENTS + 1], sequence_of[EVENTS + 1], term_of[EVENTS + 1];
byte last_event, last_term;

typedef Source {
  byte end_event, start_sequence, term;
  byte remembered                     /* A mask of the checkpoints that some running coordinator has verified or returned. */
}

Source present, snapshot, empty_source;
bool has_snapshot, was_rolled_back;

/* The mirror. */
#define IDLE 0
#define HAS_READ 1
#define HAS_CHECKED 2
#define HAS_CONFIRMED 3
#define REFUSES 4
byte phase, read_event, checkpoint, saved_checkpoint, destination;

/* The value of destination after a write that no history of the source contains. */
#define FOREIGN (EVENTS + 1)
/* needs_listing follows --resync and an expired cursor, and no visit runs until the listing is permitted. */
bool needs_listing, keeps_versions, relies_on_versions, was_discarded, has_resynced;

#define COPY(to, from) \
  to.end_event = from.end_event; to.start_sequence = from.start_sequence; to.term = from.term; \
  to.remembered = from.remembered

#define CONTAINS(last, event) ((event) == 0 || HAS_BIT(history_of[last], (event) - 1))
#define IS_EXPIRED (sequence_of[checkpoint] < present.start_sequence)
#define HAS_MARK_OF(event) (CONTAINS(present.end_event, event) && \
  sequence_of[event] == sequence_of[checkpoint] && term_of[event] == term_of[checkpoint])
#define HAS_MARK (HAS_MARK_OF(0) || HAS_MARK_OF(1) || HAS_MARK_OF(2) || HAS_MARK_OF(3))

#if defined(WITHOUT_EXPIRY_CHECK)
#define ACCEPTS_EXPIRED true
#elif defined(WITHOUT_MEMORY)
#define ACCEPTS_EXPIRED HAS_MARK
#else
#define ACCEPTS_EXPIRED (HAS_MARK && HAS_BIT(present.remembered, checkpoint))
#endif
#define ACCEPTS (IS_EXPIRED && ACCEPTS_EXPIRED || !IS_EXPIRED && CONTAINS(present.end_event, checkpoint))

#ifdef WITHOUT_CONFIRMATION
#define IS_CURRENT true
#else
#define IS_CURRENT (read_event == present.end_event)
#endif

inline append_event() {
  last_event++;
  history_of[last_event] = history_of[present.end_event] | BIT(last_event - 1);
  sequence_of[last_event] = sequence_of[present.end_event] + 1; term_of[last_event] = present.term;
  present.end_event = last_event
}

inline advance_checkpoint() {
  GOAL(expired_checkpoint_accepted, IS_EXPIRED);
  GOAL(continues_after_rollback, was_rolled_back && destination != 0);
  present.remembered = present.remembered | BIT(checkpoint) | BIT(present.end_event);
  checkpoint = present.end_event;
#ifndef WITHOUT_SAVE_BEFORE_WRITE
  saved_checkpoint = checkpoint;
#endif
  WHEN(phase == HAS_READ, phase = HAS_CHECKED)
}

inline refuse() {
  REQUIRE(refuted_only_after_rollback, was_rolled_back || IS_EXPIRED && HAS_MARK);
  GOAL(refuted_by_digest, !IS_EXPIRED);
  GOAL(refuted_by_mark, IS_EXPIRED && !HAS_MARK);
  GOAL(refused_without_memory, IS_EXPIRED && HAS_MARK && !CONTAINS(present.end_event, checkpoint));
  phase = REFUSES
}

inline write_destination() {
  REQUIRE(only_copy_is_kept, CONTAINS(read_event, destination) || keeps_versions || was_discarded);
  GOAL(conflict_kept_as_version, !CONTAINS(read_event, destination) && keeps_versions);
  GOAL(conflict_discarded, !CONTAINS(read_event, destination) && was_discarded);
  destination = read_event; read_event = 0; phase = IDLE; relies_on_versions = false; was_discarded = false
}

/* The comparison is the confirmed read of a visit, without its write. */
inline restart_listing() {
  if
  :: keeps_versions -> relies_on_versions = true; needs_listing = false; phase = IDLE
  :: !keeps_versions && (destination == 0 || destination == read_event) ->
    GOAL(listing_without_conflict, destination != 0); needs_listing = false; phase = IDLE
  :: else -> GOAL(conflict_stops_listing, true); phase = IDLE
  fi;
  read_event = 0
}

inline resync() {
  has_resynced = true; phase = IDLE; read_event = 0;
  checkpoint = present.end_event; saved_checkpoint = checkpoint;
  present.remembered = present.remembered | BIT(checkpoint);
#ifndef WITHOUT_COMPARISON_AT_RESYNC
  needs_listing = true
#endif
}

inline expire_cursor() {
#ifndef WITHOUT_COMPARISON_AT_EXPIRY
  needs_listing = true;
#endif
  destination = FOREIGN
}

/* Versioning is suspended between two runs. */
inline suspend_versioning() {
  keeps_versions = false; read_event = 0; phase = IDLE;
#ifndef WITHOUT_VERSIONING_CHECK_AT_RESUMPTION
  needs_listing = needs_listing || relies_on_versions
#endif
}

#define STEP(guard, step) :: d_step { phase != REFUSES && (guard) -> step }

active proctype mirror() {
end:
  do
  STEP(last_event < EVENTS, append_event())
  STEP(present.start_sequence < sequence_of[present.end_event], present.start_sequence++)
  STEP(true, present.remembered = 0)
  STEP(!has_snapshot, COPY(snapshot, present); has_snapshot = true)
  STEP(has_snapshot && !was_rolled_back, COPY(present, snapshot); COPY(snapshot, empty_source); was_rolled_back = true)
  STEP(last_term == 0, last_term++; present.term = last_term)

  STEP(phase == IDLE, read_event = present.end_event; phase = HAS_READ)
#ifdef WITHOUT_CHECK_AFTER_READ
  STEP(phase == HAS_READ, write_destination())
#endif
  /* The timer checks in any phase. */
  STEP(ACCEPTS, advance_checkpoint())
  STEP(!ACCEPTS, refuse())
  STEP(phase == HAS_CHECKED && IS_CURRENT, phase = HAS_CONFIRMED)
  STEP(phase == HAS_CHECKED && !IS_CURRENT, read_event = 0; phase = IDLE)
  STEP(phase == HAS_CONFIRMED && !needs_listing, write_destination())
#ifdef RESYNCS
  :: d_step { !has_resynced -> resync() }
  :: d_step { !has_resynced -> destination = FOREIGN; resync() }
  STEP(phase == IDLE && IS_EXPIRED, expire_cursor())
  STEP(phase == HAS_CONFIRMED && needs_listing, restart_listing())
  STEP(phase == IDLE && needs_listing, was_discarded = true; needs_listing = false)
  STEP(needs_listing, keeps_versions = true)
  STEP(keeps_versions, suspend_versioning())
#endif
  STEP(true, saved_checkpoint = checkpoint)
  STEP(true, checkpoint = saved_checkpoint; read_event = 0; phase = IDLE)     /* The mirror restarts. */
  od
}
