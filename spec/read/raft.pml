/* Terms, leaders and the committed log. ../restart verifies the guarantees that are assumed here. */

typedef Member {
  byte term = 1, commit_index;
  bool is_joined = true, is_leader, has_committed_in_term, has_applied_promotion;
  byte published_term = 1, published_commit_index
}

Member members[MEMBERS];
byte elected_term, committed_term;    /* The highest terms with a leader and with a commit. */
byte restart_count;
hidden byte k;

/* The committed log: a bit mask of indexes for each scope of write. */
#define READ_KEY 0
#define OTHER_KEY 1
#define WHOLE_STATE 2
byte entries[3];
byte last_index;
bool is_promotion_committed;

#define INDEXES_THROUGH(index) (BIT((index) + 1) - 1)

#define VOTERS(m) (members[m].has_applied_promotion -> 15 : 7)
#define USES_VOTERS(m) (members[m].is_leader || members[m].term > elected_term)
#define IS_MAJORITY(mask, voters) (2 * COUNT_BITS((mask) & (voters)) > COUNT_BITS(voters))

#define BIT_IF_IN_TERM(m, min_term) ((members[m].is_joined && members[m].term >= min_term) << (m))
#define POSSIBLE_VOTES(t) \
  (BIT_IF_IN_TERM(0, t) | BIT_IF_IN_TERM(1, t) | BIT_IF_IN_TERM(2, t) | BIT_IF_IN_TERM(READER, t))
#define CAN_WIN_ELECTION(m) \
  (members[m].is_joined && members[m].term > elected_term && HAS_BIT(VOTERS(m), m) && \
    IS_MAJORITY(POSSIBLE_VOTES(members[m].term), VOTERS(m)))

/* Acknowledgments can arrive late, so a deposed leader can commit until a successor has. */
#define CAN_COMMIT(m) (members[m].is_leader && members[m].term >= committed_term)
#define CAN_APPEND(m) (CAN_COMMIT(m) && last_index < LOG_SIZE)

inline publish_state(m) {
  members[m].published_term = members[m].term;
  members[m].published_commit_index = members[m].commit_index
}

inline become_follower(m, new_term) {
  members[m].term = new_term;
  members[m].is_leader = false;
  members[m].has_committed_in_term = false;
  members[m].commit_index = 0
}

inline raise_term(m) {
  become_follower(m, members[m].term + 1);
#ifndef WITHOUT_PUBLISHED_TERM
  publish_state(m)
#endif
}

/* Commits an entry of the leader's term. Only writes take an index here. */
inline advance_commit_index(m) {
  committed_term = members[m].term;
  members[m].commit_index = last_index;
#ifdef WITHOUT_PUBLISHED_COMMIT
  WHEN(!members[m].has_committed_in_term, publish_state(m));
#else
  publish_state(m);
#endif
  members[m].has_committed_in_term = true
}

inline commit_entry(m, scope) {
  last_index++;
  entries[scope] = entries[scope] | BIT(last_index);
  advance_commit_index(m)
}

inline load_old_disk(m) {
  members[m].is_joined = false;
  members[m].has_applied_promotion = false;
  become_follower(m, 1);
  publish_state(m)
}

/* Takes the floor's term (R16). */
inline join_group(m) {
  for (k : 0 .. MEMBERS - 1) {
    members[m].term = MAX(members[m].term, members[k].term)
  }
  members[m].is_joined = true;
  publish_state(m)
}
