# Judging volumes

## Problem

Heartbeats flap across 300 volumes, and the observer fails too: a coordinator can be paused, cut off or just started.
Neither may start repair or write to the log, yet a killed volume should stop receiving writes quickly.

## Decisions

- **Count ticks instead of subtracting timestamps.** With timestamps, a coordinator that resumes after a pause finds every
  heartbeat and keepalive expired. A pause detector would need its own threshold. A Go ticker drops missed ticks, so a sum
  of ticks leaves the pause out with no special case.
- **A closed heartbeat connection means down.** The 2 s timeout alone would keep the under-replication gauge at 0 for 2 s
  after a kill. With this signal it rose after 0.06 s in one run. A reset connection costs one false outage of up to
  500 ms, which changes only placement.
- **Hysteresis is a preference.** Keeping a returned volume down for its recovery delay would refuse writes in a cluster
  of 3 although all are reachable. It is live at once and is ranked behind stable volumes.
- **Time spent down survives elections.** Restarting the 5 minutes with each term would let frequent elections postpone
  repair for ever. Every coordinator counts, except while it hears no volume at all, and a new leader waits 4 s before it
  acts on its count.

## Wrong guess

The preference for stable volumes first outranked failure domains. After a rack restarted in a cluster of 3 racks, new
chunks would have had two replicas in one rack for up to 16 s, and kept them. Domains now come first.
