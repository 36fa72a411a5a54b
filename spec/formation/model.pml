/*
 * The formation of a cluster (R16). Node 0, the founder, picks an ID. A node may exchange its ID
 * until its first Raft term binds it. Defining a WITHOUT_* macro removes one rule.
 */

#include "../common.pml"

#define NODES 3
#define FOUNDER 0
#ifndef RESTARTS
#define RESTARTS 2
#endif
#ifndef WIPES                         /* Restarts with an empty disk, of any nodes. */
#define WIPES 1
#endif

/* Goals. */
mtype = { formed_after_crash, formed_after_founder_wipe, empty_node_rejoined, refused_by_volume }

/* A report holds a cluster ID and whether its sender is bound. 0 means no reply. */
#define REPORT(id, is_bound) ((id) * 4 + (is_bound) * 2 + 1)
#define REPORTED_ID(report) ((report) / 4)
#define REPORTS_BOUND(report) HAS_BIT(report, 1)

typedef Node {
  byte cluster_id;                    /* Durable. */
  bool is_bound;                      /* Durable: its Raft term is above 0. */
  bool is_confirming;                 /* It is in the second round of reports. */
  bool is_in_raft;
  byte reports[2]                     /* From the next node and the one after it. */
}

Node nodes[NODES];
byte volume_cluster_id;
byte last_id, restart_count, wipe_count;
byte elected_cluster_id;              /* History variable. */

hidden byte k, actor;

#define PEER(n, offset) ((n + 1 + offset) % NODES)
#define FIRST(n) nodes[n].reports[0]
#define SECOND(n) nodes[n].reports[1]
#define FOUNDER_REPORT(n) nodes[n].reports[(NODES - 1 - n) % 2]

inline end_round(node) {
  nodes[node].reports[0] = 0;
  nodes[node].reports[1] = 0
}

#ifdef WITHOUT_EVERY_MEMBER
#define HAS_ALL_REPORTS(n) (FIRST(n) != 0 || SECOND(n) != 0)
#define AGREES(n, report) (report == 0 || REPORTED_ID(report) == nodes[n].cluster_id)
#else
#define HAS_ALL_REPORTS(n) (FIRST(n) != 0 && SECOND(n) != 0)
#define AGREES(n, report) (REPORTED_ID(report) == nodes[n].cluster_id)
#endif

#ifdef WITHOUT_RECORDED_ID
#define IS_ID_RECORDED(n) true
#else
#define IS_ID_RECORDED(n) (AGREES(n, FIRST(n)) && AGREES(n, SECOND(n)))
#endif

#if defined(WITHOUT_RECORDED_ID)
#define CONFIRMS(n, report) true
#elif defined(WITHOUT_CONFIRMED_ID)
#define CONFIRMS(n, report) (AGREES(n, report) || REPORTED_ID(report) == 0)
#else
#define CONFIRMS(n, report) AGREES(n, report)
#endif

#ifdef WITHOUT_VOLUME_CHECK
#define HEARS_VOLUME false
#else
#define HEARS_VOLUME (volume_cluster_id != 0)
#endif

inline select_cluster(n) {
  if
  :: n == FOUNDER && nodes[n].cluster_id == 0 ->
    nodes[n].cluster_id = (REPORTED_ID(FIRST(n)) != 0 -> REPORTED_ID(FIRST(n)) : REPORTED_ID(SECOND(n)));
    WHEN(nodes[n].cluster_id == 0, last_id++; nodes[n].cluster_id = last_id)
  :: n != FOUNDER && REPORTED_ID(FOUNDER_REPORT(n)) != 0 ->
    nodes[n].cluster_id = REPORTED_ID(FOUNDER_REPORT(n))
  :: else
  fi
}

/* Acts on the reports of one round, whichever have arrived. */
inline resolve_cluster(n) {
  if
  :: nodes[n].is_bound -> nodes[n].is_in_raft = true
  :: !nodes[n].is_bound && REPORTS_BOUND(FIRST(n) | SECOND(n)) ->
    GOAL(empty_node_rejoined, nodes[n].cluster_id == 0 && volume_cluster_id != 0);
    nodes[n].cluster_id = REPORTED_ID((REPORTS_BOUND(FIRST(n)) -> FIRST(n) : SECOND(n)));
    nodes[n].is_bound = true;
    nodes[n].is_in_raft = true
  :: !nodes[n].is_bound && !REPORTS_BOUND(FIRST(n) | SECOND(n)) && nodes[n].is_confirming ->
    nodes[n].is_in_raft = HAS_ALL_REPORTS(n) && CONFIRMS(n, FIRST(n)) && CONFIRMS(n, SECOND(n));
    nodes[n].is_confirming = false
  :: else ->
    GOAL(refused_by_volume, HAS_ALL_REPORTS(n) && HEARS_VOLUME);
    WHEN(HAS_ALL_REPORTS(n) && !HEARS_VOLUME,
      select_cluster(n); nodes[n].is_confirming = nodes[n].cluster_id != 0 && IS_ID_RECORDED(n))
  fi;
  end_round(n)
}

inline request_report(n, offset) {
  nodes[n].reports[offset] = REPORT(nodes[PEER(n, offset)].cluster_id, nodes[PEER(n, offset)].is_bound)
}

#define CAN_ELECT(n, peer) \
  (nodes[n].is_in_raft && nodes[peer].is_in_raft && nodes[n].cluster_id == nodes[peer].cluster_id)
inline elect_leader(n) {
  REQUIRE(one_cluster, elected_cluster_id == 0 || elected_cluster_id == nodes[n].cluster_id);
  GOAL(formed_after_crash, elected_cluster_id == 0 && restart_count > wipe_count);
  GOAL(formed_after_founder_wipe, last_id > 1);
  elected_cluster_id = nodes[n].cluster_id;
  nodes[n].is_bound = true;
  nodes[PEER(n, 0)].is_bound = true
}

inline restart_node(n, is_wiped) {
  WHEN(is_wiped, nodes[n].cluster_id = 0; nodes[n].is_bound = false);
  nodes[n].is_in_raft = false; nodes[n].is_confirming = false;
  end_round(n)
}

/* From this state, fault-free rounds must bring every node into one cluster. */
inline check_formation_resumes() {
  for (k : 0 .. 6 * NODES - 1) {
    actor = k % NODES;
    WHEN(!nodes[actor].is_in_raft,
      request_report(actor, 0); request_report(actor, 1); resolve_cluster(actor))
  }
  REQUIRE(formation_resumes, CAN_ELECT(0, 1) && CAN_ELECT(1, 2))
}

#define STEP(guard, step) :: d_step { guard -> step }

active [NODES] proctype coordinator() {
  byte self = _pid;
  do
  STEP(!nodes[self].is_in_raft && FIRST(self) == 0, request_report(self, 0))
  STEP(!nodes[self].is_in_raft && SECOND(self) == 0, request_report(self, 1))
  STEP(!nodes[self].is_in_raft, resolve_cluster(self))
  STEP(CAN_ELECT(self, PEER(self, 0)), elect_leader(self))
  STEP(restart_count < RESTARTS, restart_count++; restart_node(self, false))
  STEP(restart_count < RESTARTS && wipe_count < WIPES,
    restart_count++; wipe_count++; restart_node(self, true))
  od
}

active proctype environment() {
  bool are_all_wiped;
  do
  STEP(elected_cluster_id != 0, volume_cluster_id = elected_cluster_id)
  STEP(volume_cluster_id != 0,
    for (k : 0 .. NODES - 1) { restart_node(k, true) } are_all_wiped = true)
#ifndef WITHOUT_RECORDED_ID           /* Its search would end at a hang before it finds two clusters. */
  STEP(!are_all_wiped && wipe_count <= NODES / 2, check_formation_resumes())
#endif
  od
}
