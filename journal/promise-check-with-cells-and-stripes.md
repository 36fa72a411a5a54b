# Checking the promises with cells, stripes, locks and notifications

A model that had written none of the product extended [`tools/check-promises`](../test/README.md#on-one-machine) and ran it. Each run upgrades
33daf671, and then has 3 cells with stripes of 4+3, 3+3 and 3+2. All of its 39 processes shared 4 cores of a busy machine, at times with a second run, and
the disk images were in a tmpfs. No time here is a benchmark.

## Why faults follow the steps

A hand-over took 50 to 600 ms, and a move came about every 20 s. Random faults every 3 s, spread over 3 cells, would therefore seldom meet one. The driver polls the
coordinators' logs every 2 ms and their metrics every 150 ms, and begins a fault when it sees a step. A partition takes too long to set up, so the leader is
paused meanwhile. A step is then left alone for 20 to 100 s, so that moves also finish.

A fault can land one or two steps late: in one run, two faults followed the release although the seal and the acceptance had triggered them. A run therefore also
needs a hand-over that was really interrupted, which the source's `Unseal` shows.

## Runs

| Run | Product | `--seconds`; `--seed`; delay | Operations | Faults; at a step | Moves; interrupted hand-overs | Conversions | Longest outage | Result |
|---|---|---|---|---|---|---|---|---|
| 1 | f82a18ae | 300; 1; 200 ms | 45,302 | 95; 30 | 20; 4 | 531 | 9.2 s | passed; without locks and notifications |
| 2 | 55c8f6fd | 540; 2; 80 ms | 92,002 | 171; 45 | 17; 5 | 991 | 14.5 s | passed; without locks and notifications |
| 3 | 00544a76 | 420; 4; 120 ms | 9,510 | 9; 0 | 0; 0 | 0 | 10.5 s | **failed** before the first period |
| 4 | c3ca2310 | 420; 4; 150 ms | 56,473 | 121; 41 | 21; 8 | 1,364 | 10.7 s | **failed** 2 checks |
| 5 | 23f9d709 | 480; 6; 150 ms | 69,781 | 187; 48 | 20; 9 | 1,727 | 8.6 s | passed |
| 6 | 59fc4a98 | 840; 8; 100 ms | 151,400 | 256; 72 | 29; 9 | 3,350 | 12.7 s | passed |
| 7 | 5e723833 | 480; 9; 30 ms | 134,589 | 132; 37 | 19; 6 | 2,203 | 9.1 s | passed |
| 8 | c29e0c82 | 360; 10; 4 ms | 174,549 | 129; 34 | 12; 2 | 2,202 | 8.3 s | passed |
| 9 | b246f351 | 780; 11; 150 ms | 133,796 | 277; 76 | 35; 11 | 3,405 | 13.3 s | passed |
| 10 | 47d67108 | 300; 12; 60 ms | 107,466 | 110; 28 | 11; 3 | 1,594 | 17.6 s | passed |
| 11 | 6eaabb04 | 420; 13; 100 ms | 100,627 | 142; 41 | 18; 5 | 2,085 | 6.3 s | passed |

An outage is a time without any acknowledged put, faults included. Together the runs had 265 kills, 259 pauses, 234 partitions, 289 power losses and
314 settings of clocks, and 202 damaged, 31 old and 35 empty disks. Run 9 needed the most disk space, 4.2 GB.

Run 3 ended at a lifecycle rule of the driver that lacked its filter. Run 4 had two errors of the driver:

- The lock workload used an access key from before the raise, which lacks the action `lock`, as documented. The check of its coverage noticed that.
- One key had the same sequence numbers in two cells, before and after notifications were configured. The comparison matched the wrong ones, and now uses positions.

## Planted bugs

Both were built with `go build -overlay`, and are not in the repository.

| Bug | Run | Result |
|---|---|---|
| The destination activates accepted slots once the source is no longer sealed, even if it has unsealed them. | 240 s | **Found.** The first interrupted hand-over gave 355 slots two owners. Listings and feeds were refused, and the final check of owners failed. |
| A conversion commits into a row that has been overwritten. | 170 s | **Missed.** |
| The same, after a change of the workload | 170 s | **Found.** 11 conversions lost that race. 4 chunks became unreadable, and a gateway logged an inconsistent stripe. |

The miss showed that conversions hardly raced overwrites in a way that lasted:

1. The hot keys change about 6 times a second, so a rule of 1 s almost never converts one in use.
2. Keys that changed about once a second did race, in 12 of 66 conversions on a separate small cluster. But gets fell back to the former replicas, and the next overwrite removed the wrong row.
3. Each such key is now overwritten or deleted exactly once, between 1 and 2 s after its put. On the small cluster, `fsck --deep` then named 3 stripes after 3 lost races.

Two observations come from these runs only. `fsck --deep` passes while slots have two owners, which `status` and listings report. And the check before a drop of former replicas verifies each
fragment against its own footer and not against the row, so it does not protect against a wrong commit.

The first run also showed an error of the driver: a mirror was restarted while the destination's `dev` had removed its manifest.

## Bugs found by reading

Both were then shown on separate processes of the unchanged binary.

| Bug | Observation | State |
|---|---|---|
| The last name in a backup directory was not the latest backup. | A file got its name before its checkpoint. One `backup --dir` was paused while a second ran, and then recorded a later checkpoint, which freed former replicas. After a restore of the last name, 10 of 10 objects needed `retained recover`. A paused follower alone did not suffice, because the command left it after 2 s. | Fixed in d1d2562b: names have the log index. |
| `retained reinstate` dropped a lock that the restored metadata had. | Locked versions were converted after a backup, which was then restored. The reinstated versions kept their headers, but had neither the hold nor the retention. The release then needs the locked originals discarded. | Fixed in 54d2b2cf. The same steps then kept both. |

## Other attempts that held

| Attempt | Result |
|---|---|
| A restore from an older backup, after the former replicas of 18 chunks were freed | `retained recover` returned all 14 versions. The 11 unversioned objects were reinstated with equal content, one of them of 20 MB. |
| A cell and a gateway with a warm cache are paused. The cell is declared lost and its keys are overwritten. Both resume while the other cell is paused. | All 48 gets and puts got 503. Afterwards the gateway returned the new content. |
| A lock or the storage class changes under a cached object. | The next get showed each change. |

## Not covered

- No run had the full 45 minutes, so its disk space and duration are unmeasured.
- The load is 130 to 480 requests per second, so group commit and admission control are hardly used.
- The restore has no concurrent faults, and restores one cell. There is no `recover`, rollback, drain, lost cell, or slow or full disk.
- The operator's commands always have the right clock.
- Nothing checks latency, such as the wait of a moved slot's writes, or that a cell serves while another is down.
- Locks are set and tested through S3 only. No feed reaches its limit, so the only loss of events is that of the restore. The webhook's signatures are not verified.
