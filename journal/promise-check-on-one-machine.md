# The promise check on one machine

`tools/check-promises` runs 3 coordinators, 8 volumes in 4 failure domains, 2 gateways, and 2 mirrors into a second cluster.
It upgrades them from dc80f07 under the load of `historycheck`, raises the cluster version, injects faults about 3 s apart,
compares the mirrors and restores a backup. [test/README.md](../test/README.md#on-one-machine) has the command.

The first run of full length **failed** on two time limits, and ended early. The next two passed. No run showed a wrong answer or a lost
object. All had seed 1, and shared 32 cores with other test suites.

## The third long run, at 39196a9

It **passed** in 1,968 s, with the disk images in a tmpfs and a load average of up to 90. `retained reinstate` needed no `--force`.

| | |
|---|---|
| faults | 92 kills, 79 pauses, 50 partitions, 46 power losses and 115 settings of clocks; 48 damaged, 12 old and 9 empty disks |
| `historycheck` | 498,890 operations without a violation; the longest time without an acknowledged put was 15.2 s |
| mirrors | 0 of 29,126 objects differed |
| after the restore | 0 of 46,937 current objects, and 0 of the backup's 64,894 versions and markers differed |

## The second long run, at b8afbfe

It **passed** in 1,968 s, with the disk images in a tmpfs and a load average of up to about 50.

| | |
|---|---|
| faults | 90 kills, 75 pauses, 50 partitions, 44 power losses and 108 settings of clocks; 47 damaged, 12 old and 16 empty disks |
| `historycheck` | 515,807 operations without a violation; the longest time without an acknowledged put was 14.9 s |
| mirrors | 0 of 30,005 objects differed |
| after the restore | 0 of 48,282 current objects, and 0 of the backup's 66,705 versions and markers differed |

The driver passed `--force` to `retained reinstate` without waiting for a refusal.

## The first long run, at 353ee09

The workload ran for 26.5 of the planned 30 minutes: 1.7 with the upgrade, 19.7 with 4 of the 6 periods of faults, and 5
while the driver waited for a healthy cluster.

| fault | count |
|---|---|
| SIGKILL; pause | 57; 59 |
| partitions of 6 to 12 s, also one-way and partial | 26 |
| power losses; of those, of all coordinators and volumes | 30; 6 |
| damaged, empty and old disks of volumes | 21, 5 and 7 |
| damaged, empty and old disks of coordinators | 4, 1 and 0 |
| clocks redrawn, up to a year off; of those, with a step of the monotonic clock | 69; 17 |

| check | result |
|---|---|
| linearizable keys and versions, right bytes, expiry and feeds | held in 209,398 operations, with 44,551 acknowledged puts and 2,290 with an unknown outcome |
| nothing stays in doubt or staged; exactly 3 intact replicas | held, when checked 5.4 minutes after the last fault |
| no panic, and no exit without a disk fault | held |
| a put is acknowledged every 30 s | **failed:** none was for 49.9 s and for 62.8 s |
| the cluster is healthy within 5 minutes after a period | held 3 times, and then **failed**, which ended the run |

Both failures followed minute 18, when the machine's load average rose from about 110 to 570. The driver's own loop then
logged nothing for 83 s, before it had killed a volume and deleted its directory. The first outage began in a partition and
outlasted the last one by 31 s. The second contained two power losses of 7 and 8 volumes, and outlasted their restart by 26 s.
Volumes kept turning read-only while 4,901 chunks were repaired. In the same minutes a new cluster of dc80f07 without faults also
refused a put (short run 5). So the machine's overload is the probable cause, but no run on an idle machine has confirmed that.
The longest earlier outage was 19.3 s, across three power losses.

When the wait timed out, `status` had two problems left. 296 chunks still shared a domain, and that count was falling.
The other was false: a volume was said to hold "bytes of replicas removed over an hour ago", in a cluster that was 27 minutes
old. It had said so of two volumes, whose clocks had both been a year ahead at their last start. A start converts the stored time of
the oldest removal to the monotonic clock (`chunkstore/checkpoint.go`), so correcting the wall clock does not lower the age.
That cause comes from reading the code. This check did not repeat the case or fix it.

### The remaining checks, on the same disks

Two temporary scripts restarted the cluster on the disk images of that run, with the driver's functions.

1. Both mirrors resumed from their state files, and all 11,421 objects equalled the source's. The 100 objects from before the upgrade
   were intact. A backup, 150 puts, 20 deletes, the loss of all coordinators and `restore` followed. `retained recover` recovered
   151 writes, but exited with 1, which **failed** that check. `retained release` then refused, which ended the script. Both named
   a replaced disk, as the manual says they do: the run had ended before the driver removed that volume.
2. After `retained release --force`, all 18,892 current objects and all 18,217 listed versions and markers equalled the history's
   final reads and the later writes. Content was compared by length and CRC-32. A deep `fsck` passed, and the cluster was healthy.

## Short runs

| run | commit | `--seconds` | operations | result |
|---|---|---|---|---|
| 1 | 166db99 | 100 | 17,551 | passed, with only 6 faults |
| 2 | 166db99 | 240 | 60,124 | **failed**, because a mirror exited; the other checks passed |
| 3 | 89c1470 | 170 | 36,976 | passed |
| 4 | 89c1470 | 240 | 41,722 | passed |
| 5 | ac068cf | 600 | none | **failed** before the upgrade: dc80f07 refused a put, at a load average of 480 to 610 |
| 6 | ac068cf | 300 | 54,433 | passed; it was started because run 5 had not reached that commit's binary |

In run 2, a mirror was gone at the end of a pause of 1.7 s, and had logged no reason. The driver did not yet record exit codes,
or give each process its own session. The cause is unknown. It did not recur in the other runs, or in 30 pauses of one mirror.

## Errors of the driver

These were corrected before the first long run.

- In runs 1 and 2 the destination had cluster version 2, so it refused the old mirrors. The upgrade restarted them without noticing.
- In run 2 a volume lost both copies of `identity`, and retained its replicas as documented. The driver lacked the
  `retained release` that `volume remove` then needs, and it was run separately. `status` meanwhile spoke of a restore, although there had been none.
- Until run 3, nodes restarted one after another after a power loss, which stretched one outage to 18.5 s.

## Not covered

- Nothing checks the dates of objects against the true time, or the latency of requests.
- The load is only about 130 to 290 requests per second, to fit in 10 GB, so races are rarer than on separate machines.
- The upgrade and the restore have no concurrent faults. There is no rollback, `recover`, drain, change of coordinators, or slow or full disk.
- The mirrors' state files and destination have no power loss. The comparison covers content, ETags and the number of tags, but no other headers.
- Nothing checks that writes are refused without a majority, or when a single abandoned put is freed.
