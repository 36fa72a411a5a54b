/* A gateway that has read a whole request: a put of one chunk, or a mutation such as a delete. */

#define IDLE 0
#define QUEUEING 1
#define CHECKING 2
#define STAGING 3
#define SENDING 4
#define ENDED 5

typedef Writer {
  byte phase, attempt_count;
  bit is_put;
  /* The leader that granted the position, and its term, which stands for the leadership's random ID. */
  byte node, term;
  /* The transaction of a put, or the sequence number of a mutation's position. */
  byte number
}
Writer writers[WRITERS];

/* The later write and the retry begin only after the sender has disconnected. */
#define CAN_START(w) (writers[w].phase == IDLE && (w == ABANDONED -> nodes[0].term == 1 : is_disconnected))

inline begin_attempt(w) {
  writers[w].attempt_count++;
  writers[w].node = 0;
  writers[w].term = 0;
  writers[w].number = 0;
#ifdef WITH_CHECK_BEFORE_POSITION
  writers[w].phase = CHECKING
#else
  writers[w].phase = QUEUEING
#endif
}

inline start_write(w, has_payload) {
  writers[w].is_put = (w == RETRY -> writers[ABANDONED].is_put : has_payload);
  begin_attempt(w)
}

/* A put begins only when no mutation holds a position, so its commit can pass none. */
#ifdef WITHOUT_DEFERRED_BEGIN
#define CAN_BEGIN(n) (last_transaction < TRANSACTIONS)
#else
#define CAN_BEGIN(n) (last_transaction < TRANSACTIONS && nodes[n].positions == 0)
#endif
#define CAN_TAKE_POSITION(w, n) (writers[w].phase == QUEUEING && HAS_WAITED(w) && nodes[n].term != 0 && \
  (!writers[w].is_put || CAN_BEGIN(n) && pending_count < MAX_PENDING))

#define NEXT_AFTER_CHECK(w) (writers[w].is_put -> STAGING : SENDING)

inline take_position(w, n) {
  GOAL(position_from_deposed_leader, nodes[n].term != current_term);
  GOAL(position_from_replaced_member, nodes[n].is_replacement);
  if
  :: writers[w].is_put ->
    last_transaction++;
    writers[w].number = last_transaction;
    transaction_writers[last_transaction] = w;
    WHEN(nodes[n].term == current_term, propose(PREPARE, last_transaction))
  :: else ->
    nodes[n].last_sequence++;
    nodes[n].positions = nodes[n].positions | BIT(nodes[n].last_sequence);
    writers[w].node = n;
    writers[w].term = nodes[n].term;
    writers[w].number = nodes[n].last_sequence
  fi;
#if defined(WITH_CHECK_BEFORE_POSITION)
  writers[w].phase = NEXT_AFTER_CHECK(w)
#elif defined(WITH_CHECK_IN_FIRST_ATTEMPT_ONLY)
  writers[w].phase = (writers[w].attempt_count == 1 -> CHECKING : NEXT_AFTER_CHECK(w))
#elif defined(WITH_CHECK_AFTER_STAGE)
  writers[w].phase = (writers[w].is_put -> STAGING : CHECKING)
#else
  writers[w].phase = CHECKING
#endif
}

inline check_connection(w) {
  if
#ifndef WITHOUT_CHECK
  :: w == ABANDONED && HAS_RECEIVED_CLOSE ->
    GOAL(disconnect_noticed, true);
#ifdef WITH_STORED_DISCONNECT
    WHEN(outcomes[ABANDONED] == 0, outcomes[ABANDONED] = REFUSED);
#endif
    writers[w].phase = ENDED
#endif
  :: else ->
#if defined(WITH_CHECK_BEFORE_POSITION)
    writers[w].phase = QUEUEING
#elif defined(WITH_CHECK_AFTER_STAGE)
    writers[w].phase = SENDING
#else
    writers[w].phase = NEXT_AFTER_CHECK(w)
#endif
  fi
}

inline stage_payload(w) {
  staged = staged | BIT(writers[w].number);
#ifdef WITH_CHECK_AFTER_STAGE
  writers[w].phase = CHECKING
#else
  writers[w].phase = SENDING
#endif
}

#define GRANTOR(w) nodes[writers[w].node]
#if defined(WITHOUT_LEADERSHIP_ID) || defined(WITH_MEMBER_AS_LEADERSHIP_ID)
#define IS_QUEUED(w) HAS_BIT(GRANTOR(w).positions, writers[w].number)
#else
#define IS_QUEUED(w) (GRANTOR(w).term == writers[w].term && HAS_BIT(GRANTOR(w).positions, writers[w].number))
#endif

/* A mutation waits until the positions ahead of it are used or have expired. */
#ifdef WITHOUT_ORDER_OF_POSITIONS
#define IS_WAITING(w) false
#else
#define IS_WAITING(w) (IS_QUEUED(w) && (GRANTOR(w).positions & (BIT(writers[w].number) - 1)) != 0)
#endif
#define CAN_MUTATE(w) (writers[w].phase == SENDING && !writers[w].is_put && GRANTOR(w).term != 0 && \
  !IS_WAITING(w) && pending_count < MAX_PENDING)

inline send_mutation(w) {
  if
#ifdef WITHOUT_VOID_POSITIONS
  :: true ->
#else
  :: !IS_QUEUED(w) -> GOAL(void_position_refused, true)
  :: else ->
#endif
    GRANTOR(w).positions = GRANTOR(w).positions & ~BIT(writers[w].number);
    WHEN(GRANTOR(w).term == current_term, propose(MUTATE, w))
  fi
}
