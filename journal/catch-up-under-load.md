# Catching up under load

## Problem

On separate machines at 25,000 puts/s, a coordinator that had been away for 5 minutes copied a 1.05 GB checkpoint at
23 MB/s, then the log at about 11 MB/s, and joined only after the load had ended. The log grows by about 7 MB/s, and a
member gains only the difference.

Both copies were serial. For the log, the arithmetic fits: a batch of 2 MiB holds about 7,000 puts, fetching and syncing
it at the checkpoint's rate takes 90 ms, and applying it at 14 µs per put takes 100 ms, which gives 11 MB/s.

## Changes

Times are on the fake clock, from `catch_up_rate_test.go`, each with that change alone taken out.

| change | scenario | before | after |
|---|---|---|---|
| fetch, sync and apply overlap | 8 MB/s of log, 3 s away, about 100 ms per batch for each step | not joined after 60 s | joined after 4.5 s |
| six checkpoint files at a time | three files, 1 s per read | 3.07 s | 1.07 s |

A fetched batch is also decoded, and its rows are read, while the previous one is applied
([apply-throughput.md](apply-throughput.md)). Checkpoint parts shrank from 2 MiB to 512 KiB, so that six streams queue
about as much ahead of the source's other traffic as one did.

## Not built

- **Several log fetches in flight.** A request names the entry that ends the previous reply. One fetch at a time already
  runs at three times the log's growth.
- **Parts of one file in parallel.** Whole files need no reordering, and a large store has hundreds.
- **Compression.** Table files are compressed already, and they are most of the bytes.

## Wrong guess

The test first waited for the member to serve reads, which it never did. That was no defect: its syncs take 70 ms, and a
follower that stays this far behind refuses reads by design. The test waits until it has joined and keeps up.
