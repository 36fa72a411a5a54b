/*
 * The leaders' queues, the log and the state machine. NODES members may lead; the other voters only
 * form majorities. A deposed leader keeps granting positions until it steps down, but commits nothing.
 */

#define NODES 2
#define TRANSACTIONS 3
#define MAX_PENDING 2

#define PREPARE 1
#define COMMIT 2
#define ABORT 3
#define MUTATE 4                      /* The argument is the writer. */
#define REMOVE 5                      /* The argument is the member. */

#define APPLIED 1
#define REFUSED 2

typedef Node {
  byte term;                          /* 0 unless the member believes that it leads. */
  byte last_sequence;
  byte positions;                     /* The set of the sequence numbers in the key's queue. */
  bit is_replacement
}
Node nodes[NODES];

byte current_term = 1, leader = 0, voters = 3, replacement_count;
bool is_disconnected;

/* The proposals of the current term that have not applied. */
byte pending_kinds[MAX_PENDING], pending_arguments[MAX_PENDING], pending_count;

byte last_transaction, in_doubt, staged, transaction_writers[TRANSACTIONS + 1];
byte outcomes[2];

#define HAS_STARTED (writers[ABANDONED].phase != IDLE)
#define HAS_ROOM (nodes[leader].term == current_term && pending_count < MAX_PENDING)
#define CAN_WIN(n) (current_term <= ELECTIONS && HAS_BIT(voters, n) && HAS_STARTED)
#define CAN_DECIDE(t) (HAS_BIT(in_doubt, t) && HAS_ROOM)

inline propose(kind, argument) {
  pending_kinds[pending_count] = kind;
  pending_arguments[pending_count] = argument;
  pending_count++
}

inline drop_last_proposal() {
  pending_count--;
  pending_kinds[pending_count] = 0;
  pending_arguments[pending_count] = 0
}

inline step_down(n) {
  nodes[n].term = 0;
  nodes[n].positions = 0;
#ifndef WITH_MEMBER_AS_LEADERSHIP_ID
  nodes[n].last_sequence = 0
#endif
}

/* The new leader's log has the first kept_count pending proposals. */
inline elect_leader(n, kept_count) {
  do
  :: pending_count > kept_count -> drop_last_proposal()
  :: else -> break
  od;
  step_down(n);
  current_term++;
  leader = n;
  nodes[n].term = current_term
}

/* A machine without state takes the address of a removed member. */
inline add_empty_member(n) {
  step_down(n);
  nodes[n].last_sequence = 0;
  nodes[n].is_replacement = true;
  voters = voters | BIT(n)
}

inline expire_first_position(n) {
  nodes[n].positions = nodes[n].positions & (nodes[n].positions - 1)
}

/* A write that takes effect aborts the in-doubt transactions in the set predecessors (R4). */
inline apply_write(w, predecessors) {
  if
  :: outcomes[GET_REQUEST(w)] == 0 ->
    REQUIRE(no_overtaking, w != ABANDONED || outcomes[LATER] == 0);
    GOAL(abandoned_write_applied, w == ABANDONED && is_disconnected);
    GOAL(retry_applied, w == RETRY && outcomes[LATER] == APPLIED);
#ifndef WITHOUT_ABORT_OF_PREDECESSORS
    in_doubt = in_doubt & ~(predecessors);
#endif
    outcomes[GET_REQUEST(w)] = APPLIED
  :: else ->
    REQUIRE(retry_is_not_refused, w != RETRY || outcomes[ABANDONED] == APPLIED);
    GOAL(retry_deduplicated, w == RETRY)
  fi
}

#define KIND pending_kinds[0]
#define ARGUMENT pending_arguments[0]
inline apply_command() {
  if
  :: KIND == PREPARE -> in_doubt = in_doubt | BIT(ARGUMENT)
  :: KIND == COMMIT && HAS_BIT(in_doubt, ARGUMENT) ->
    in_doubt = in_doubt & ~BIT(ARGUMENT);
    apply_write(transaction_writers[ARGUMENT], BIT(ARGUMENT) - 1)
  :: KIND == ABORT -> in_doubt = in_doubt & ~BIT(ARGUMENT)
  :: KIND == MUTATE -> apply_write(ARGUMENT, 255)
  :: KIND == REMOVE -> voters = voters & ~BIT(ARGUMENT)
  :: else
  fi;
  KIND = pending_kinds[1];
  ARGUMENT = pending_arguments[1];
  drop_last_proposal();
  pending_kinds[1] = 0;
  pending_arguments[1] = 0
}
