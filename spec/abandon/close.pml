/*
 * The link of the abandoned write. If its sender disconnects during a partition, the request arrives
 * first and the close some ticks later. The gateway waits between the request and its first attempt.
 */

#define FORMER_ROUND_TRIP 1
#define STALLED_REQUEST_WAIT 2        /* Covers a slower route, or a retransmission of the close. */

#ifdef WITH_CLOSE_BEYOND_WAIT
#define MAX_CLOSE_DELAY (STALLED_REQUEST_WAIT + 1)
#else
#define MAX_CLOSE_DELAY STALLED_REQUEST_WAIT
#endif

#if defined(WITHOUT_WAIT_FOR_CLOSE)
#define CLOSE_WAIT 0
#elif defined(WITH_WAIT_OF_FORMER_ROUND_TRIP)
#define CLOSE_WAIT FORMER_ROUND_TRIP
#else
#define CLOSE_WAIT STALLED_REQUEST_WAIT
#endif

bool is_in_transit = DELAYS_CLOSE;
byte wait_ticks, close_ticks;

#define HAS_WAITED(w) (w != ABANDONED || !is_in_transit && wait_ticks == 0)
#define HAS_RECEIVED_CLOSE (is_disconnected && close_ticks == 0)

inline deliver_request(close_delay) {
  is_in_transit = false;
  wait_ticks = CLOSE_WAIT;
  close_ticks = (is_disconnected -> close_delay : 0)
}

inline advance_time() {
  GOAL(close_arrived_during_wait, close_ticks == 1 && wait_ticks > 0);
  wait_ticks = (wait_ticks > 0 -> wait_ticks - 1 : 0);
  close_ticks = (close_ticks > 0 -> close_ticks - 1 : 0)
}
