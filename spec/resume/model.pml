/*
 * R17's waiver: an operator resumes service without the witnesses, beside changes of the voters.
 *
 * A start, an election and a commit are each one step, whose interleavings the restart model covers.
 * The witnesses are one register, which a step may or may not use, as if they came and went.
 * Defining a WITHOUT_* macro removes one rule.
 */

#include "../common.pml"

#ifndef NODES               /* At most 5. Those beyond INITIAL_VOTERS start empty and may be added. */
#define NODES 3
#endif
#ifndef INITIAL_VOTERS
#define INITIAL_VOTERS 3
#endif
#ifndef LOG_SIZE
#define LOG_SIZE 2
#endif
#ifndef VOTER_CHANGES
#define VOTER_CHANGES 0
#endif
#ifndef ELECTIONS           /* After that of node 0. */
#define ELECTIONS 1
#endif
#ifndef RESTARTS
#define RESTARTS 2
#endif

#define ALL_NODES (BIT(NODES) - 1)
#define NO_LEADER NODES

/* Goals. */
mtype = { waived_start, asserted_start, waived_election, waived_commit, abandoned_removed, waived_during_change }

/* An entry holds its term and the voters from it on. */
#define ENTRY(term, voters) ((term) * 32 + (voters))
#define ENTRY_TERM(entry) ((entry) / 32)
#define ENTRY_VOTERS(entry) ((entry) % 32)

typedef Node {
  byte log[LOG_SIZE + 1];     /* Durable. Index 0 holds the initial voters. */
  unsigned last_index : 2;    /* Durable. */
  unsigned commit_index : 2   /* Durable. */
}

Node nodes[NODES];

/* Sets of nodes, as bit masks. An incomplete node has not joined since its disk was empty. */
byte joined, gone, incomplete, waived, asserted, abandoned;
byte leader, term = 1, witness_position;
byte restart_count, change_count;

/* History variables: only assertions, fault bounds and the operator read them. */
byte stale, old_copies;
byte committed_log[LOG_SIZE + 1], committed_index;

hidden byte k, holders, winners, source;

#define IS_MAJORITY_OF(voters, mask) (2 * COUNT_BITS((voters) & (mask)) > COUNT_BITS(voters))
#define POSITION(n, index) (ENTRY_TERM(nodes[n].log[index]) * 4 + (index))
#define LAST_POSITION(n) POSITION(n, nodes[n].last_index)
#define APPLIED_VOTERS(n) ENTRY_VOTERS(nodes[n].log[nodes[n].commit_index])
#define LATEST_VOTERS(n) ENTRY_VOTERS(nodes[n].log[nodes[n].last_index])
/* A leader proposes a change only after the previous one has committed, so these are all active voters. */
#define ACTIVE_VOTERS(n) (APPLIED_VOTERS(n) | LATEST_VOTERS(n))
#define ARE_MAJORITIES(n, mask) (IS_MAJORITY_OF(APPLIED_VOTERS(n), mask) && IS_MAJORITY_OF(LATEST_VOTERS(n), mask))
#define ARE_ALL_VOTERS(n, mask) ((ACTIVE_VOTERS(n) & ~(mask)) == 0)
#define RUNNING (ALL_NODES & ~gone)

#ifdef WITHOUT_WAIVER
#define ARE_ALL_SURVIVORS(n, mask) ARE_ALL_VOTERS(n, mask)
#else
#define ARE_ALL_SURVIVORS(n, mask) ARE_ALL_VOTERS(n, (mask) | (HAS_BIT(waived, n) -> abandoned : 0))
#endif

#define IS_NOT_AHEAD(peer, n) ((peer < NODES && LAST_POSITION(peer % NODES) <= LAST_POSITION(n)) << peer)
#define NOT_AHEAD_OF(n) \
  (IS_NOT_AHEAD(0, n) | IS_NOT_AHEAD(1, n) | IS_NOT_AHEAD(2, n) | IS_NOT_AHEAD(3, n) | IS_NOT_AHEAD(4, n))

inline copy_log(receiver, sender) {
  for (k : 0 .. LOG_SIZE) { nodes[receiver].log[k] = nodes[sender].log[k] }
  nodes[receiver].last_index = nodes[sender].last_index;
  nodes[receiver].commit_index = MAX(nodes[receiver].commit_index, nodes[sender].commit_index)
}

/* A node that has not joined copies any log that is ahead of its own. */
#define CAN_FETCH(n, peer) \
  (HAS_BIT(RUNNING & ~joined, n) && HAS_BIT(RUNNING, peer) && LAST_POSITION(peer) > LAST_POSITION(n))

#if defined(WITHOUT_INTACT_MAJORITY)
#define HAS_INTACT_MAJORITY(n) ARE_MAJORITIES(n, RUNNING)
#elif defined(WITHOUT_EVERY_CONFIGURATION)
#define HAS_INTACT_MAJORITY(n) IS_MAJORITY_OF(LATEST_VOTERS(n), joined | asserted)
#else
#define HAS_INTACT_MAJORITY(n) ARE_MAJORITIES(n, joined | asserted)
#endif
#define IS_WAIVED_START(n, reporters) \
  (HAS_BIT(waived, n) && ARE_ALL_SURVIVORS(n, reporters) && HAS_INTACT_MAJORITY(n))
#define IS_WITNESSED_START(n, reporters) (ARE_MAJORITIES(n, reporters) && LAST_POSITION(n) >= witness_position)

/* A node joins once it has the log of every reporter. The more nodes report, the more rules admit it. */
#define REPORTERS(n) (RUNNING & NOT_AHEAD_OF(n))
#define IS_ORDINARY_START(n) (ARE_ALL_VOTERS(n, REPORTERS(n)) || IS_WITNESSED_START(n, REPORTERS(n)))
#define NEEDS_WAIVER(n) (IS_WAIVED_START(n, REPORTERS(n)) && !ARE_ALL_VOTERS(n, REPORTERS(n)))
#define CAN_JOIN(n) \
  (HAS_BIT(RUNNING & ~joined & ACTIVE_VOTERS(n), n) && (IS_ORDINARY_START(n) || IS_WAIVED_START(n, REPORTERS(n))))
inline join_raft(n) {
  GOAL(waived_start, NEEDS_WAIVER(n) && HAS_BIT(stale, n));
  GOAL(asserted_start, NEEDS_WAIVER(n) && HAS_BIT(asserted, n));
  GOAL(waived_during_change, NEEDS_WAIVER(n) && APPLIED_VOTERS(n) != LATEST_VOTERS(n));
  /* Without the leader's report, the start fences its term. */
  WHEN(leader != NO_LEADER && !HAS_BIT(REPORTERS(n), leader), leader = NO_LEADER);
  joined = joined | BIT(n);
  asserted = asserted & ~BIT(n);
  incomplete = incomplete & ~BIT(n);
  old_copies = old_copies & ~BIT(n);
  stale = stale & ~BIT(n)
}

#define CAN_WIN(n) \
  (HAS_BIT(joined & APPLIED_VOTERS(n), n) && IS_MAJORITY_OF(APPLIED_VOTERS(n), joined & NOT_AHEAD_OF(n)))
#define CAN_WIN_WITHOUT_WITNESSES(n) (CAN_WIN(n) && ARE_ALL_SURVIVORS(n, RUNNING))
inline become_leader(n) {
  GOAL(waived_election, ARE_ALL_SURVIVORS(n, RUNNING) && !ARE_ALL_VOTERS(n, RUNNING) && committed_index > 0);
  leader = n;
  term++
}

#define CAN_APPEND (leader != NO_LEADER && nodes[leader].last_index < LOG_SIZE)
inline append_entry(voters) {
  nodes[leader].log[nodes[leader].last_index + 1] = ENTRY(term, voters);
  nodes[leader].last_index++
}

/* A leader adds a node that has caught up, and removes another node only if a majority still responds. */
#define CHANGED_VOTERS(n) (LATEST_VOTERS(leader) ^ BIT(n))
#define CAN_CHANGE_VOTER(n) \
  (CAN_APPEND && change_count < VOTER_CHANGES && n != leader && \
   nodes[leader].commit_index == nodes[leader].last_index && \
   ENTRY_TERM(nodes[leader].log[nodes[leader].last_index]) == term && \
   (HAS_BIT(LATEST_VOTERS(leader), n) -> IS_MAJORITY_OF(CHANGED_VOTERS(n), joined) : \
     HAS_BIT(RUNNING, n) && LAST_POSITION(n) == LAST_POSITION(leader)))
inline change_voter(n) {
  change_count++;
  WHEN(!HAS_BIT(LATEST_VOTERS(leader), n), joined = joined | BIT(n); incomplete = incomplete & ~BIT(n));
  append_entry(CHANGED_VOTERS(n))
}

#define CAN_REPLICATE(n) (leader != NO_LEADER && n != leader && HAS_BIT(joined, n))

#ifdef WITHOUT_EVERY_SURVIVOR
#define IS_UNANIMOUS (HAS_BIT(waived, leader) || ARE_ALL_VOTERS(leader, holders))
#else
#define IS_UNANIMOUS ARE_ALL_SURVIVORS(leader, holders)
#endif
#define CAN_COMMIT \
  (leader != NO_LEADER && nodes[leader].commit_index < nodes[leader].last_index && \
   ENTRY_TERM(nodes[leader].log[nodes[leader].last_index]) == term)
inline commit_log() {
  holders = 0;
  for (k : 0 .. NODES - 1) { holders = holders | (HAS_BIT(joined, k) && LAST_POSITION(k) == LAST_POSITION(leader)) << k }
  if
  :: IS_MAJORITY_OF(APPLIED_VOTERS(leader), holders) ->
    WHEN(!IS_UNANIMOUS, witness_position = LAST_POSITION(leader));
    GOAL(waived_commit, IS_UNANIMOUS && !ARE_ALL_VOTERS(leader, holders));
    GOAL(abandoned_removed, IS_UNANIMOUS && (APPLIED_VOTERS(leader) & ~LATEST_VOTERS(leader) & gone) != 0);
    committed_index = nodes[leader].last_index;
    nodes[leader].commit_index = committed_index;
    for (k : 1 .. committed_index) { committed_log[k] = nodes[leader].log[k] }
  :: else
  fi;
  skip
}

/* Faults. At most a minority of each configuration that is or may become current has lost state, or is gone. */
#define COMMITTED_VOTERS ENTRY_VOTERS(committed_log[committed_index])
#define IS_MINORITY(mask) \
  (IS_MAJORITY_OF(COMMITTED_VOTERS, ~(mask)) && (leader == NO_LEADER || IS_MAJORITY_OF(LATEST_VOTERS(leader), ~(mask))))

inline stop_node(stopped) {
  joined = joined & ~BIT(stopped);
  WHEN(leader == stopped, leader = NO_LEADER);
#ifndef WITHOUT_VOLATILE_WAIVER
  waived = waived & ~BIT(stopped);
  asserted = asserted & ~BIT(stopped);
#endif
  skip
}

inline truncate_log(truncated, kept_count) {
  for (k : kept_count + 1 .. LOG_SIZE) { nodes[truncated].log[k] = 0 }
  nodes[truncated].last_index = kept_count;
  nodes[truncated].commit_index = MIN(nodes[truncated].commit_index, kept_count)
}

inline destroy_node(n) {
  stop_node(n);
  gone = gone | BIT(n);
#ifndef ABANDONED_RETURNS
  truncate_log(n, 0);
#endif
  skip
}

#define CAN_RESTART(n) (restart_count < RESTARTS && HAS_BIT(RUNNING, n))
#define CAN_LOSE_ENTRIES(n, count) (CAN_RESTART(n) && count < nodes[n].last_index && IS_MINORITY(stale | BIT(n)))
inline lose_entries(n, count, kind) {
  restart_count++;
  stop_node(n);
  truncate_log(n, count);
  stale = stale | BIT(n);
  kind = kind | BIT(n)
}

/* The operator knows which nodes are gone and which disks are old copies, but not what an emptied one lacks. */
#ifdef WITHOUT_INCOMPLETE_MARKER
#define ASSERTABLE (RUNNING & ~joined & ~old_copies)
#else
#define ASSERTABLE (RUNNING & ~joined & ~old_copies & ~incomplete)
#endif
inline send_waivers() {
  abandoned = gone;
  waived = RUNNING;
  asserted = ASSERTABLE
}

/*
 * No node can win an election without a committed entry. Survivors that have all joined and hold the
 * waiver can elect one of themselves.
 */
inline check_elections() {
  winners = 0;
  for (k : 0 .. NODES - 1) {
    REQUIRE(no_lost_commit, nodes[k].log[committed_index] == committed_log[committed_index] || !CAN_WIN(k));
    winners = winners | CAN_WIN_WITHOUT_WITNESSES(k) << k
  }
  REQUIRE(service_resumes, VOTER_CHANGES > 0 || abandoned != gone || (RUNNING & ~(joined & waived)) != 0 || winners != 0)
}

bool is_running;

#define STEP(guard, step) :: d_step { is_running && guard -> step; check_elections() }
#define FETCH_STEP(offset) STEP(offset < NODES && CAN_FETCH(self, (self + offset) % NODES), \
  source = (self + offset) % NODES; copy_log(self, source))

active [NODES] proctype coordinator() {
  byte self = _pid;
  do
  FETCH_STEP(1)
  FETCH_STEP(2)
  FETCH_STEP(3)
  FETCH_STEP(4)
  STEP(CAN_JOIN(self), join_raft(self))
  STEP(term <= ELECTIONS && CAN_WIN(self), become_leader(self))
  STEP(self == leader && CAN_APPEND, append_entry(LATEST_VOTERS(leader)))
  STEP(CAN_CHANGE_VOTER(self), change_voter(self))
  STEP(CAN_REPLICATE(self), copy_log(self, leader))
  STEP(self == leader && CAN_COMMIT, commit_log())
  STEP(self == 0 && gone != 0, send_waivers())
  STEP(CAN_RESTART(self), restart_count++; stop_node(self))
  STEP(CAN_LOSE_ENTRIES(self, 0), lose_entries(self, 0, incomplete))
  STEP(CAN_LOSE_ENTRIES(self, 0), lose_entries(self, 0, old_copies))
  STEP(CAN_LOSE_ENTRIES(self, 1), lose_entries(self, 1, old_copies))
  STEP(HAS_BIT(RUNNING & COMMITTED_VOTERS, self) && IS_MINORITY(gone | BIT(self)),
    destroy_node(self))
#ifdef ABANDONED_RETURNS
  STEP(HAS_BIT(gone, self), gone = gone & ~BIT(self))
#endif
  od
}

init {
  d_step {
    committed_log[0] = ENTRY(1, BIT(INITIAL_VOTERS) - 1);
    for (k : 0 .. NODES - 1) { nodes[k].log[0] = committed_log[0] }
    joined = BIT(INITIAL_VOTERS) - 1;
    incomplete = ALL_NODES & ~joined;
    is_running = true
  }
}
