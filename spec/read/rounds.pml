/* The ReadIndex rounds of READER, and the read that it serves. */

/*
 * The replies that have been sent with one context and one term. A member can reply at any time
 * after the request, and repeatedly. The reader can use the replies at any later time, or never.
 * That covers resent requests and every order, delay, loss and duplication.
 */
typedef Replies {
  byte senders;
  byte voters, commit_index           /* From the leader. voters is 0 until it has replied. */
}

Replies replies[ROUNDS * TERMS];
#define REPLIES(context, term) replies[(context) * TERMS + (term) - 1]

/* A round's context is nonce plus its sequence number. nonce exceeds every earlier context. */
byte round_count, nonce, next_sequence;
byte received_index, applied_index;

#define ABSENT 0
#define QUEUED 1
#define PENDING 2
#define CONFIRMED 3
byte read_phase, read_sequence, read_index;
byte required_entries;                /* The indexes that the read must reflect. */

inline receive_read() {
  required_entries = entries[READ_KEY] | entries[WHOLE_STATE];
  read_phase = QUEUED;
#ifdef WITHOUT_NEW_ROUND
  WHEN(next_sequence > 0, read_phase = PENDING; read_sequence = next_sequence - 1)
#endif
}

/* A round can also start for other reads. */
inline start_round() {
  WHEN(read_phase == QUEUED, read_phase = PENDING; read_sequence = next_sequence);
  next_sequence++;
  round_count++
}

#ifdef WITHOUT_JOIN
#define CAN_REPLY(m) true
#else
#define CAN_REPLY(m) members[m].is_joined
#endif

#ifdef WITHOUT_OWN_TERM_ENTRY
#define REPLIES_AS_LEADER(m) members[m].is_leader
#else
#define REPLIES_AS_LEADER(m) members[m].has_committed_in_term
#endif

#define SENT REPLIES(context, members[m].published_term)
inline send_reply(m, context) {
  SENT.senders = SENT.senders | BIT(m);
  WHEN(REPLIES_AS_LEADER(m),
    SENT.voters = VOTERS(m); SENT.commit_index = members[m].published_commit_index)
}

#if defined(WITHOUT_QUORUM_CHECK)
#define HAS_QUORUM(context, term) (REPLIES(context, term).voters != 0)
#elif defined(WITHOUT_TERM_CHECK)
#define HAS_QUORUM(context, term) \
  IS_MAJORITY(REPLIES(context, term).senders | REPLIES(context, TERMS).senders, REPLIES(context, term).voters)
#elif defined(WITHOUT_VOTER_CHECK)
#define HAS_QUORUM(context, term) \
  (REPLIES(context, term).voters != 0 && \
    2 * COUNT_BITS(REPLIES(context, term).senders) > COUNT_BITS(REPLIES(context, term).voters))
#else
#define HAS_QUORUM(context, term) IS_MAJORITY(REPLIES(context, term).senders, REPLIES(context, term).voters)
#endif

#ifdef WITHOUT_ROUND_ORDER
#define COVERS_READ(sequence) true
#else
#define COVERS_READ(sequence) (sequence >= read_sequence)
#endif

#define CAN_CONFIRM(sequence, term) \
  (read_phase == PENDING && sequence < next_sequence && COVERS_READ(sequence) && \
    HAS_QUORUM(nonce + sequence, term))

#define RECEIVED REPLIES(nonce + sequence, leader_term)
inline confirm_read(sequence, leader_term) {
  GOAL(confirmed_by_later_round, sequence > read_sequence);
  GOAL(confirmed_by_deposed_leader, leader_term < committed_term);
  GOAL(confirmed_by_old_voters, is_promotion_committed && COUNT_BITS(RECEIVED.voters) == 3);
  GOAL(confirmed_by_new_voters, COUNT_BITS(RECEIVED.voters) == 4);
  read_index = RECEIVED.commit_index;
  read_phase = CONFIRMED;
  read_sequence = 0
}

#if defined(WITHOUT_KEY_CHECK)
#define CONFLICTING_ENTRIES entries[WHOLE_STATE]
#elif defined(WITHOUT_WHOLE_STATE_CHECK)
#define CONFLICTING_ENTRIES entries[READ_KEY]
#else
#define CONFLICTING_ENTRIES (entries[READ_KEY] | entries[WHOLE_STATE])
#endif

#ifdef WITHOUT_RECEIVED_ENTRIES
#define HAS_RECEIVED_READ_INDEX true
#else
#define HAS_RECEIVED_READ_INDEX (received_index >= read_index)
#endif

#define UNAPPLIED_ENTRIES (INDEXES_THROUGH(received_index) & ~INDEXES_THROUGH(applied_index))
#define CAN_SKIP_APPLY (HAS_RECEIVED_READ_INDEX && (UNAPPLIED_ENTRIES & CONFLICTING_ENTRIES) == 0)

inline clear_read() {
  read_phase = ABSENT;
  read_sequence = 0;
  read_index = 0;
  required_entries = 0
}

inline serve_read() {
  REQUIRE(no_stale_read, (required_entries & ~INDEXES_THROUGH(applied_index)) == 0);
  GOAL(read_on_leader, required_entries != 0 && members[READER].is_leader);
  GOAL(read_after_leader_change, required_entries != 0 && committed_term == TERMS);
  GOAL(read_after_restart, required_entries != 0 && nonce > 0);
  GOAL(read_before_apply, required_entries != 0 && applied_index < read_index);
  clear_read()
}

inline reset_reader() {
#ifndef WITHOUT_NONCE
  nonce = round_count;
#endif
  next_sequence = 0;
  received_index = 0;
  applied_index = 0;
  clear_read()
}
