/*
 * The placement of puts after a failure domain has returned from a silence (R21). Time advances in seconds. Each of
 * 3 domains has enough volumes for a put. A volume's heartbeats resume at once, but a client's connection to it can
 * stay in TCP's backoff until the client closes it or its dial times out. Defining a WITHOUT_* or WITH_* macro breaks
 * one rule.
 */

#include "../common.pml"

#define DOMAINS 3
#define REQUIRED_DOMAINS 2
#define HEARTBEAT_TIMEOUT 2
#define CONNECTION_TIMEOUT 5
#define DIAL_TIMEOUT 3
#define PROMISED_SECONDS 3
#ifndef RECONNECTION_SECONDS
#define RECONNECTION_SECONDS 3
#endif
#ifndef OUTAGES
#define OUTAGES 3
#endif

/* Goals. */
mtype = { backoff_avoided, reconnecting_domain_used, restarted_domain_used }

#define RUNNING 0
#define SILENT 1
#define STOPPED 2

byte state[DOMAINS], outage_count;
/* The duration of the current silence, and the time since the last outage, each up to the limit that matters. */
byte silent_seconds[DOMAINS], live_seconds[DOMAINS];
/* The time until the client reaches a domain that the leader has seen down and live again. */
byte backoff_seconds[DOMAINS];
/* The leader has seen the domain go down without a close of its connections, or with one. */
bool was_silent[DOMAINS], was_stopped[DOMAINS];
hidden byte domain_id, live, reconnecting, selected, stalled, due, restarted;

inline place_put() {
  live = 0; reconnecting = 0; stalled = 0; due = 0; restarted = 0;
  for (domain_id : 0 .. DOMAINS - 1) {
    WHEN(state[domain_id] == RUNNING || state[domain_id] == SILENT && silent_seconds[domain_id] < HEARTBEAT_TIMEOUT,
      live = live | BIT(domain_id));
#ifdef WITH_DELAY_AFTER_RESTART
    WHEN(was_stopped[domain_id] && live_seconds[domain_id] < RECONNECTION_SECONDS,
      reconnecting = reconnecting | BIT(domain_id));
#endif
    WHEN(was_silent[domain_id] && live_seconds[domain_id] < RECONNECTION_SECONDS,
      reconnecting = reconnecting | BIT(domain_id));
    WHEN(backoff_seconds[domain_id] > 0, stalled = stalled | BIT(domain_id));
    WHEN(!was_silent[domain_id] || live_seconds[domain_id] >= PROMISED_SECONDS, due = due | BIT(domain_id));
    WHEN(was_stopped[domain_id] && live_seconds[domain_id] == 0, restarted = restarted | BIT(domain_id))
  };
  due = due & live;
  selected = live & ~reconnecting;
#if defined(WITHOUT_FALLBACK)
#elif defined(WITH_MINIMAL_FALLBACK)
  for (domain_id : 0 .. DOMAINS - 1) {
    WHEN(COUNT_BITS(selected) < REQUIRED_DOMAINS, selected = selected | live & BIT(domain_id))
  };
#else
  WHEN(COUNT_BITS(selected) < REQUIRED_DOMAINS, selected = live);
#endif
  REQUIRE(put_is_accepted, COUNT_BITS(selected) >= MIN(COUNT_BITS(live), REQUIRED_DOMAINS));
  REQUIRE(no_wait_for_backoff, COUNT_BITS(due) < REQUIRED_DOMAINS || (selected & stalled) == 0);
  REQUIRE(put_spans_due_domains, (due & ~selected) == 0);
  REQUIRE(no_domain_is_omitted_without_gain, selected == live || (selected & ~due) == 0);
  GOAL(backoff_avoided, stalled & live & ~selected);
  GOAL(reconnecting_domain_used, selected & reconnecting);
  GOAL(restarted_domain_used, selected & restarted)
}

inline advance_time() {
  for (domain_id : 0 .. DOMAINS - 1) {
    WHEN(state[domain_id] == SILENT,
      silent_seconds[domain_id] = MIN(silent_seconds[domain_id] + 1, CONNECTION_TIMEOUT));
    live_seconds[domain_id] = MIN(live_seconds[domain_id] + 1, PROMISED_SECONDS + 1);
    backoff_seconds[domain_id] = MAX(backoff_seconds[domain_id], 1) - 1
  }
}

active [DOMAINS] proctype domain() {
end:
  do
  :: d_step { state[_pid] == RUNNING && outage_count < OUTAGES -> state[_pid] = SILENT; outage_count++ }
  :: d_step { state[_pid] == RUNNING && outage_count < OUTAGES -> state[_pid] = STOPPED; outage_count++ }
  :: d_step {
      state[_pid] == STOPPED ->
      state[_pid] = RUNNING; live_seconds[_pid] = 0; backoff_seconds[_pid] = 0;
      was_silent[_pid] = false; was_stopped[_pid] = true
    }
  :: d_step {
      state[_pid] == SILENT && silent_seconds[_pid] >= HEARTBEAT_TIMEOUT ->
      backoff_seconds[_pid] =
        (silent_seconds[_pid] < CONNECTION_TIMEOUT -> CONNECTION_TIMEOUT - silent_seconds[_pid] : DIAL_TIMEOUT);
      state[_pid] = RUNNING; silent_seconds[_pid] = 0; live_seconds[_pid] = 0;
      was_silent[_pid] = true; was_stopped[_pid] = false
    }
  od
}

active proctype leader() {
  do
  :: d_step { place_put() }
  :: d_step { advance_time(); skip }
  od
}
