/* Bounds, state and derived values of the restart model. checks.toml overrides the bounds. */

#ifndef NODES
#define NODES 3
#endif
#ifndef SET_SIZE            /* Witnesses in a set. 1 stands for a majority of reliable witnesses. */
#define SET_SIZE 1
#endif
#ifndef SET_CHANGES         /* Successive sets are disjoint, which is the worst case. */
#define SET_CHANGES 0
#endif
#ifndef INITIAL_SET         /* 0 is a new cluster, which has no witnesses. */
#define INITIAL_SET 1
#endif
#ifndef LOG_SIZE
#define LOG_SIZE 1
#endif
#ifndef CAMPAIGNS           /* After the election of node 0 in term 1. */
#define CAMPAIGNS 1
#endif
#ifndef RESTARTS
#define RESTARTS 1
#endif
#ifndef CAMPAIGNING_NODES   /* A bit mask that keeps a search with 5 nodes tractable. */
#define CAMPAIGNING_NODES ALL_NODES
#endif
#ifndef MAX_STALE           /* Coordinators that have lost state and not caught up, at one time. */
#define MAX_STALE (NODES / 2)
#endif
#ifndef ASYNCHRONOUS_SYNC   /* 1: a leader's sync is a step of its own. */
#define ASYNCHRONOUS_SYNC 0
#endif
#ifndef OVERLAPPED_RECORDS  /* 1: a leader's witness write continues beside its next one. It needs NODES = 3. */
#define OVERLAPPED_RECORDS 0
#endif
#ifndef OLD_WITNESSES
#define OLD_WITNESSES 0
#endif
#ifndef EMPTY_WITNESSES
#define EMPTY_WITNESSES 0
#endif
#define WITNESS_MAJORITY (SET_SIZE / 2 + 1)
#ifndef WRITE_REPLIES       /* Witnesses of each set that record a term or a position. */
#define WRITE_REPLIES WITNESS_MAJORITY
#endif
#ifdef WITHOUT_START_QUORUM
#define START_REPLIES WITNESS_MAJORITY
#endif
#ifndef START_REPLIES       /* Witnesses of each set that a new process reaches: 2 of every write quorum. */
#define START_REPLIES MIN(SET_SIZE - WRITE_REPLIES + 2, SET_SIZE)
#endif

#define LAST_SET (INITIAL_SET + SET_CHANGES)
#if LAST_SET == 2
#define WITNESSES (2 * SET_SIZE)
#else
#define WITNESSES SET_SIZE
#endif
#define ALL_NODES (BIT(NODES) - 1)
#define IS_MAJORITY(mask) (COUNT_BITS(mask) > NODES / 2)

/* Roles up to LEADER take part in Raft. The others are the phases of a start. */
#define FOLLOWER 0
#define STORING_TERM 1
#define CANDIDATE 2
#define LEADER 3
#define QUERYING 4
#define CONFIRMING 5
#define READING_WITNESSES 6
#define FENCING_WITNESSES 7
#define FENCING_MEMBERS 8
#define CATCHING_UP 9

/* An entry holds its term and the witness set that it introduces, or 0. */
#define ENTRY(term, set) ((term) * 4 + (set))
#define ENTRY_TERM(entry) ((entry) / 4)
#define ENTRY_SET(entry) ((entry) % 4)

typedef Node {
  byte log[LOG_SIZE + 1];             /* Durable. Index 0 is unused. */
  byte match[NODES];                  /* Leader: acknowledged indexes; its own is the synced one. */
  unsigned term : 5;                  /* Durable. */
  unsigned has_voted : 1;             /* Durable. */
  unsigned last_index : 2;            /* Durable. */
  unsigned committed_set : 2;         /* The last witness set known to be committed. */
  unsigned role : 4;
  unsigned member_replies : 5;        /* Members that answered the current round. */
  unsigned recording_index : 2;       /* Leader: the index being written to the witnesses. */
  unsigned earlier_index : 2;         /* Leader: the previous recording_index, if it overlaps. */
  unsigned floor_term : 5;
  unsigned floor_position : 7;
  unsigned replying_leader_term : 5;  /* The highest term of a leader that answered. */
  unsigned needs_start_quorum : 1;    /* Otherwise a majority of the witnesses suffices. */
  unsigned queried_sets : 3;          /* The witness sets that this start reads and fences. */
}

typedef Witness {
  byte term;                          /* Durable. */
  byte position;                      /* Durable. */
  byte callers;                       /* Nodes that hold its reply in their current round. */
  bool is_replaced                    /* It has an empty disk, and so another register ID. */
}

Node nodes[NODES];
Witness witnesses[WITNESSES];

byte campaign_count, restart_count, old_witness_count, empty_witness_count;

/* History variables: only assertions and fault bounds read them. */
byte stale_nodes;
byte last_campaign_term;
byte committed_log[LOG_SIZE + 1];
byte commit_terms[LOG_SIZE + 1];      /* The term of the first leader that committed each index. */
int elected_terms;

hidden byte k, common_index, node_mask, swapped_value;

#define IS_IN_RAFT(n) (nodes[n].role <= LEADER)
#define POSITION(n, index) (ENTRY_TERM(nodes[n].log[index]) * 4 + (index))
#define LAST_POSITION(n) POSITION(n, nodes[n].last_index)
#define EARLIER_CALLER(n) ((n) + NODES)   /* The bit of callers for the write of earlier_index. */
#define SET_OF(w) ((w) / SET_SIZE + 1)
#define HAS_REPLY(n, set, offset) \
  (offset < SET_SIZE && HAS_BIT(witnesses[((set - 1) * SET_SIZE + offset) % WITNESSES].callers, n))
#define HAS_SET_QUORUM(n, sets, set, size) \
  (!HAS_BIT(sets, set) || HAS_REPLY(n, set, 0) + HAS_REPLY(n, set, 1) + HAS_REPLY(n, set, 2) + \
   HAS_REPLY(n, set, 3) + HAS_REPLY(n, set, 4) + HAS_REPLY(n, set, 5) >= (size))
#define HAS_WITNESS_QUORUM(n, sets, size) \
  (HAS_SET_QUORUM(n, sets, 1, size) && HAS_SET_QUORUM(n, sets, 2, size))

#define SET_AT(n, index) ENTRY_SET(nodes[n].log[MIN(index, LOG_SIZE)])
#define LOG_HAS_SET(n, set) (SET_AT(n, 1) == set || SET_AT(n, 2) == set || SET_AT(n, 3) == set)
#define LATEST_SET(n) (LOG_HAS_SET(n, 2) -> 2 : (LOG_HAS_SET(n, 1) -> 1 : INITIAL_SET))

/* The active sets of a log, as a bit mask: its last committed set and every later one. */
#if SET_CHANGES == 0 || defined(WITHOUT_UNCOMMITTED_SETS)
#define ACTIVE_SETS(n) BIT(nodes[n].committed_set)
#elif defined(WITHOUT_PREVIOUS_SET)
#define ACTIVE_SETS(n) BIT(LATEST_SET(n))
#else
#define ACTIVE_SETS(n) (BIT(LATEST_SET(n) + 1) - BIT(nodes[n].committed_set))
#endif

/* Spin substitutes inline arguments as text, so nested inlines need distinct parameter names. */
inline clear_witness_replies(caller) {
  for (k : 0 .. WITNESSES - 1) { witnesses[k].callers = witnesses[k].callers & ~BIT(caller) }
  skip
}

inline set_role(member, new_role) {
  nodes[member].role = new_role;
  nodes[member].member_replies = BIT(member);
  clear_witness_replies(member);
  clear_witness_replies(EARLIER_CALLER(member));
  nodes[member].recording_index = 0;
  nodes[member].earlier_index = 0;
  for (k : 0 .. NODES - 1) { nodes[member].match[k] = 0 }
  skip
}

inline raise_term(node, new_term) {
  if
  :: nodes[node].term < new_term ->
    nodes[node].term = new_term;
    nodes[node].has_voted = false;
    if
    :: IS_IN_RAFT(node) -> set_role(node, FOLLOWER)
    :: else
    fi
  :: else
  fi
}

/* Replaces the log of destination with the first entry_count entries of source, which may be destination. */
inline copy_log(destination, source, entry_count) {
  for (k : 1 .. LOG_SIZE) { nodes[destination].log[k] = (k <= entry_count -> nodes[source].log[k] : 0) }
  nodes[destination].last_index = entry_count
}

#define SORT_KEY(w) \
  (((witnesses[w].term * 128 + witnesses[w].position) * 64 + witnesses[w].callers) * 2 + \
   witnesses[w].is_replaced)
#define SWAP_WITH_PREVIOUS(field) \
  swapped_value = witnesses[k].field; \
  witnesses[k].field = witnesses[k - 1].field; \
  witnesses[k - 1].field = swapped_value

/* Symmetry reduction: the witnesses of a set are interchangeable, so their order carries nothing. */
inline sort_witnesses() {
  k = 1;
  do
  :: k >= WITNESSES -> break
  :: k < WITNESSES && k % SET_SIZE != 0 && SORT_KEY(k) > SORT_KEY(k - 1) ->
    SWAP_WITH_PREVIOUS(term);
    SWAP_WITH_PREVIOUS(position);
    SWAP_WITH_PREVIOUS(callers);
    SWAP_WITH_PREVIOUS(is_replaced);
    k--
  :: else -> k++
  od;
  skip
}
