/*
 * A client's round that the leader does not answer (R8). It ends with the longest log of a majority, in the term of the
 * last leader that a round of this client has confirmed. Defining a WITHOUT_* or WITH_* macro breaks one rule.
 *
 * Node 0 is leader 1, and any other node can become leader 2. A node's log is a prefix of the log of the leader that
 * proposed its last entry. "Not found" is a row like any other. ../restart shows that a node which has lost its disk
 * reports a sufficient log (CHECK_LONGEST_LOG), and ../get covers the round that confirms a leader.
 */

#include "../common.pml"

#ifndef NODES
#define NODES 3
#endif
#ifndef INITIAL_VOTERS
#define INITIAL_VOTERS 7
#endif
#ifndef LOG_SIZE
#define LOG_SIZE 3
#endif
#ifndef ELECTIONS
#define ELECTIONS 1
#endif
#ifndef CHANGES     /* Node 3 becomes a voter, and then node 2 is removed. */
#define CHANGES 0
#endif
#ifndef MAX_TIME
#define MAX_TIME 0
#endif
#ifndef ROLLBACKS
#define ROLLBACKS 0
#endif
#ifndef RESTORES
#define RESTORES 0
#endif
#define OVERDUE_TIMEOUT 2

mtype = {
  get_without_leader, get_over_uncommitted_entry, get_after_election, get_in_second_term, get_after_change,
  get_beside_late_write, rollback_before_get, restore_before_get
}

/* Element i of each array describes the log through index i. A write is a bit, which is unique to its entry. */
typedef Log { byte length; byte proposers[LOG_SIZE + 1], writes[LOG_SIZE + 1], changes[LOG_SIZE + 1] }

Log logs[3];                          /* Element 0 is unused. A leader's number is also the ID of its term. */
byte terms[3], leader_nodes[3], commit_indexes[3], applied_changes[3];
byte proposers[NODES] = 1, lengths[NODES];
byte followed_leaders[NODES] = 1;     /* The last leader that the node has heard since its start, or 0. */
byte voted_nodes;                     /* These accept nothing more from leader 1. */
byte committed_writes, committed_changes, writes_by_time[MAX_TIME + 1], clock_time;
bool is_rolled_back, is_restored;
hidden byte i, write_bit, deadline;

#define RESTORED_WRITE 1
#define VOTERS(change_count) ((change_count) == 0 -> INITIAL_VOTERS : ((change_count) == 1 -> 15 : 11))
#define IS_MAJORITY(nodes, voters) (2 * COUNT_BITS((nodes) & (voters)) > COUNT_BITS(voters))
#define WRITES(n) logs[proposers[n]].writes[lengths[n]]
#define CHANGE_COUNT(n) logs[proposers[n]].changes[lengths[n]]
#define POSITION(n) (terms[proposers[n]] * 8 + lengths[n])
#define FOR_NODES(F, argument) \
  (F(0, argument) | F(1, argument) << 1 | F(2, argument) << 2 | \
   (NODES > 3 && F(3 % NODES, argument)) << 3 | (NODES > 4 && F(4 % NODES, argument)) << 4)
#define STEP(guard, step) :: d_step { guard -> step }

/* The client's last confirmed leader, and its round. */
byte known_leader, known_changes, known_deadline;
bool has_begun, has_row, has_returned;
byte required_writes, overdue_writes, denied_writes;
byte replied_nodes, read_index;
byte row_writes, row_proposer, row_index;

#define LAST(l, field) logs[l].field[logs[l].length]
inline append_entry(l, is_write, is_change) {
  write_bit = is_write << ((l - 1) * LOG_SIZE + logs[l].length + 1);
  logs[l].proposers[logs[l].length + 1] = l;
  logs[l].writes[logs[l].length + 1] = LAST(l, writes) | write_bit;
  logs[l].changes[logs[l].length + 1] = LAST(l, changes) + is_change;
  logs[l].length++;
  writes_by_time[clock_time] = writes_by_time[clock_time] | write_bit;
  proposers[leader_nodes[l]] = l;
  lengths[leader_nodes[l]] = logs[l].length
}

#define IS_LEADING(l) (terms[l] > 0 && (l == 2 || !HAS_BIT(voted_nodes, 0) && !is_rolled_back))
#define IS_ESTABLISHED(l) (IS_LEADING(l) && logs[l].proposers[commit_indexes[l]] == l)
#define CAN_APPEND(l) (IS_ESTABLISHED(l) && logs[l].length < LOG_SIZE)
#define HOLDS_NEXT(n, l) (proposers[n] == l && lengths[n] > commit_indexes[l])
#define CAN_COMMIT(l) (IS_LEADING(l) && IS_MAJORITY(FOR_NODES(HOLDS_NEXT, l), VOTERS(applied_changes[l])))

inline commit_entry(l) {
  do
  :: commit_indexes[l]++;
     if :: logs[l].proposers[commit_indexes[l]] == l -> break :: else fi
  od;
  committed_writes = committed_writes | logs[l].writes[commit_indexes[l]];
  committed_changes = MAX(committed_changes, logs[l].changes[commit_indexes[l]]);
  REQUIRE(no_late_write, (committed_writes & denied_writes) == 0)
}

/* The leader reports when its oldest uncommitted entry becomes overdue (R5), which no later proposal precedes. */
#define ACCEPTS(n, l) (HAS_BIT(voted_nodes, n) == l - 1)
#define CAN_CONFIRM(l) \
  (!has_begun && !is_rolled_back && IS_ESTABLISHED(l) && applied_changes[l] == LAST(l, changes) && \
   IS_MAJORITY(FOR_NODES(ACCEPTS, l), VOTERS(applied_changes[l])))
inline confirm_leader(l) {
  deadline = clock_time + OVERDUE_TIMEOUT;
#ifndef WITH_DEADLINE_FROM_ROUND
  for (i : 0 .. MAX_TIME) {
    WHEN(writes_by_time[i] & LAST(l, writes) & ~logs[l].writes[commit_indexes[l]],
      deadline = MIN(deadline, i + OVERDUE_TIMEOUT))
  }
#endif
  known_leader = l;
  known_changes = applied_changes[l];
  known_deadline = deadline
}

#define SELF (_pid + 1)
active [2] proctype leader() {
end:
  do
  STEP(CAN_APPEND(SELF), append_entry(SELF, 0, 0))
  STEP(CAN_APPEND(SELF), append_entry(SELF, 1, 0))
  STEP(CAN_APPEND(SELF) && applied_changes[SELF] == LAST(SELF, changes) && applied_changes[SELF] < CHANGES,
    append_entry(SELF, 0, 1))
  STEP(CAN_COMMIT(SELF), commit_entry(SELF))
  STEP(IS_LEADING(SELF) && applied_changes[SELF] < logs[SELF].changes[commit_indexes[SELF]], applied_changes[SELF]++)
  STEP(CAN_CONFIRM(SELF), confirm_leader(SELF))
  od
}

/* A candidate has applied all changes of its log, or all but the last. */
#define GRANTS_VOTE(n, candidate) (HAS_BIT(voted_nodes, n) && POSITION(n) <= POSITION(candidate))
#define CAN_WIN(n, change_count) \
  (terms[2] == 0 && n != 0 && lengths[n] < LOG_SIZE && HAS_BIT(voted_nodes & VOTERS(change_count), n) && \
   change_count <= committed_changes && IS_MAJORITY(FOR_NODES(GRANTS_VOTE, n), VOTERS(change_count)))
inline win_election(n, change_count) {
  applied_changes[2] = change_count;
  /* Nodes that were rolled back can reach an earlier term again. */
  terms[2] = (is_rolled_back -> 1 : 2);
  leader_nodes[2] = n;
  followed_leaders[n] = 2;
  for (i : 0 .. lengths[n]) {
    logs[2].proposers[i] = 1; logs[2].writes[i] = logs[1].writes[i]; logs[2].changes[i] = logs[1].changes[i]
  }
  logs[2].length = lengths[n];
  append_entry(2, 0, 0)
}

#define CAN_RECEIVE(n, l, index) \
  (IS_LEADING(l) && ACCEPTS(n, l) && index <= logs[l].length && \
   (index > lengths[n] || logs[proposers[n]].proposers[index] != logs[l].proposers[index]))
inline receive_entries(n, l, index) {
  followed_leaders[n] = l;
  proposers[n] = logs[l].proposers[index];
  lengths[n] = index
}

#ifdef WITHOUT_FOLLOWED_LEADER
#define REPORTS_LOG(n) true
#else
#define REPORTS_LOG(n) (followed_leaders[n] == proposers[n])
#endif
#if defined(WITHOUT_LOG_TERM)
#define IS_OF_KNOWN_TERM(proposer) true
#elif defined(WITHOUT_TERM_ID)
#define IS_OF_KNOWN_TERM(proposer) (terms[proposer] == terms[known_leader])
#else
#define IS_OF_KNOWN_TERM(proposer) (proposer == known_leader)
#endif
/* A node reports its applied configuration, and reports no log while that has a later one. */
#if defined(WITHOUT_EQUAL_CONFIGURATION)
#define HAS_KNOWN_CONFIGURATION(n) true
#elif defined(WITH_UNAPPLIED_CONFIGURATION)
#define HAS_KNOWN_CONFIGURATION(n) (CHANGE_COUNT(n) >= known_changes)
#else
#define HAS_KNOWN_CONFIGURATION(n) (CHANGE_COUNT(n) == known_changes)
#endif
#ifdef WITHOUT_NEW_ROUND
#define IS_ASKED (known_leader != 0)
#else
#define IS_ASKED has_begun
#endif
#define CAN_REPLY(n) \
  (IS_ASKED && !HAS_BIT(replied_nodes, n) && REPORTS_LOG(n) && IS_OF_KNOWN_TERM(proposers[n]) && \
   HAS_KNOWN_CONFIGURATION(n))
inline send_state(n) {
#ifdef WITH_SHORTEST_LOG
  read_index = (replied_nodes == 0 -> lengths[n] : MIN(read_index, lengths[n]));
#else
  read_index = MAX(read_index, lengths[n]);
#endif
  replied_nodes = replied_nodes | BIT(n)
}

/* A restore returns only after the volume leases of the old coordinators have ended. */
#ifdef WITHOUT_LEASE
#define HAS_LEASE true
#else
#define HAS_LEASE (!is_restored)
#endif
/* An entry that writes the key may have committed or may yet be discarded, so neither version of the row is safe. */
#if defined(WITH_ROW_BEFORE_UNAPPLIED_WRITE)
#define IS_KEY_APPLIED(n) true
#define ROW(n) 0
#elif defined(WITH_ROW_OF_UNAPPLIED_WRITE)
#define IS_KEY_APPLIED(n) true
#define ROW(n) WRITES(n)
#else
#define IS_KEY_APPLIED(n) ((WRITES(n) & ~committed_writes) == 0)
#define ROW(n) WRITES(n)
#endif

#define NODE (_pid - 2)
#define RECEIVE_STEPS(index) \
  STEP(CAN_RECEIVE(NODE, 1, index), receive_entries(NODE, 1, index)) \
  STEP(CAN_RECEIVE(NODE, 2, index), receive_entries(NODE, 2, index))
active [NODES] proctype node() {
end:
  do
  RECEIVE_STEPS(1)
  RECEIVE_STEPS(2)
  RECEIVE_STEPS(LOG_SIZE)
  STEP(ELECTIONS > 0 && !is_rolled_back && !HAS_BIT(voted_nodes, NODE), voted_nodes = voted_nodes | BIT(NODE))
  STEP(CAN_WIN(NODE, CHANGE_COUNT(NODE)), win_election(NODE, CHANGE_COUNT(NODE)))
  STEP(CHANGE_COUNT(NODE) > 0 && CAN_WIN(NODE, CHANGE_COUNT(NODE) - 1), win_election(NODE, CHANGE_COUNT(NODE) - 1))
  STEP(CAN_REPLY(NODE), send_state(NODE))
  STEP(has_begun && !has_row && HAS_LEASE && IS_KEY_APPLIED(NODE),
    has_row = true; row_writes = ROW(NODE); row_proposer = proposers[NODE]; row_index = lengths[NODE])
  od
}

/* The nodes return to old disks, and elect a leader among themselves. The others keep running. */
inline roll_back(nodes) {
  is_rolled_back = true;
  voted_nodes = nodes;
  for (i : 0 .. NODES - 1) { WHEN(HAS_BIT(nodes, i), lengths[i] = 0; followed_leaders[i] = 0) }
  skip
}

#define CAN_ROLL_BACK (ROLLBACKS > 0 && !is_rolled_back && voted_nodes == 0)
active proctype environment() {
end:
  do
  STEP(clock_time < MAX_TIME, clock_time++)
  STEP(CAN_ROLL_BACK, roll_back(INITIAL_VOTERS))
  STEP(CAN_ROLL_BACK, roll_back(INITIAL_VOTERS >> (NODES / 2)))
  STEP(RESTORES > 0 && !is_restored, is_restored = true; committed_writes = committed_writes | RESTORED_WRITE)
  od
}

#ifdef WITHOUT_DEADLINE
#define IS_BEFORE_DEADLINE true
#else
#define IS_BEFORE_DEADLINE (clock_time < known_deadline)
#endif
inline begin_get() {
  has_begun = true;
  required_writes = committed_writes;
  for (i : OVERDUE_TIMEOUT .. clock_time) { overdue_writes = overdue_writes | writes_by_time[i - OVERDUE_TIMEOUT] }
  GOAL(rollback_before_get, is_rolled_back && committed_writes != 0);
  GOAL(restore_before_get, is_restored)
}

#if defined(WITHOUT_MAJORITY)
#define HAS_MAJORITY (replied_nodes != 0)
#elif defined(WITHOUT_VOTER_CHECK)
#define HAS_MAJORITY (2 * COUNT_BITS(replied_nodes) > COUNT_BITS(VOTERS(known_changes)))
#else
#define HAS_MAJORITY IS_MAJORITY(replied_nodes, VOTERS(known_changes))
#endif
#if defined(WITHOUT_ROW_INDEX)
#define IS_ROW_CURRENT IS_OF_KNOWN_TERM(row_proposer)
#elif defined(WITHOUT_ROW_TERM)
#define IS_ROW_CURRENT (row_index >= read_index)
#else
#define IS_ROW_CURRENT (IS_OF_KNOWN_TERM(row_proposer) && row_index >= read_index)
#endif

inline return_row() {
  has_returned = true;
  denied_writes = overdue_writes & ~row_writes;
  REQUIRE(no_stale_read, (required_writes & ~row_writes) == 0);
  REQUIRE(no_uncommitted_read, (row_writes & ~committed_writes) == 0);
  REQUIRE(no_late_write, (committed_writes & denied_writes) == 0);
  GOAL(get_without_leader, required_writes != 0 && !HAS_BIT(replied_nodes, leader_nodes[known_leader]));
  GOAL(get_over_uncommitted_entry, required_writes != 0 && row_index > commit_indexes[known_leader]);
  GOAL(get_after_election, required_writes != 0 && known_leader == 1 && terms[2] != 0);
  GOAL(get_in_second_term, required_writes != 0 && known_leader == 2);
  GOAL(get_after_change, required_writes != 0 && known_changes > 0);
  GOAL(get_beside_late_write, clock_time >= OVERDUE_TIMEOUT && (LAST(known_leader, writes) & ~row_writes) != 0)
}

active proctype client() {
  d_step { terms[1] = 1; logs[1].proposers[0] = 1 }
end:
  do
  STEP(!has_begun && known_leader != 0 && IS_BEFORE_DEADLINE, begin_get())
  STEP(has_row && !has_returned && HAS_MAJORITY && IS_ROW_CURRENT, return_row())
  od
}
