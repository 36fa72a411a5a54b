# The promise check on one machine

[test/README.md](../test/README.md#on-one-machine) describes `tools/check-promises`. This entry has its runs of 45 minutes with 3 cells, and
the [earlier ones with one cell](#runs-with-one-cell). [Another entry](promise-check-with-cells-and-stripes.md) has the short runs in between.

## Runs with 3 cells

A model that had written none of the product reviewed the driver and ran it. Each run upgrades 33daf671. The disk images were in a tmpfs, and
other test suites used the machine's remaining cores, so no time here is a benchmark. These are all runs, in their order.

| Run | Product | `--seconds`; `--seed`; delay | Operations | Moves; converted chunks | Longest outage: of all keys; of one | Result |
|---|---|---|---|---|---|---|
| 1 | 37b44834 | 2,700; 11; 200 ms | 286,874 | 42; 8,385 | 46.2 s; not measured | **failed:** an outage of over 30 s, and a timeout of the checker |
| 2 | 37b44834 | 300; 12; 200 ms | 28,712 | 7; 549 | 19.0 s; 20.1 s | **failed** only because it had no old disk |
| 3 | fce2f0e1 | 360; 13; 200 ms | 33,788 | 9; 722 | 9.4 s; 23.6 s | **failed** only because it had no old disk |
| 4 | a01b922d | 270; 14; 200 ms | 30,715 | 8; 578 | 7.6 s; 20.0 s | **failed** only because it had no empty disk |
| 5 | b82e105a | 2,700; 21; 100 ms | 534,154 | 88; 17,374 | 13.6 s; 19.4 s | **passed** |
| 6 | b82e105a | 2,700; 22; 200 ms | 358,934 | 106; 17,233 | 19.3 s; 31.2 s | **passed** |

| Run | Kills | Pauses | Partitions | Power losses | Wrong clocks | Damaged disks | Old disks | Empty disks | Of all, at a step |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 121 | 117 | 135 | 141 | 140 | 116 | 18 | 23 | 203 |
| 2 | 12 | 9 | 14 | 15 | 13 | 7 | 0 | 1 | 16 |
| 3 | 20 | 15 | 12 | 10 | 14 | 7 | 0 | 3 | 23 |
| 4 | 8 | 14 | 10 | 20 | 15 | 11 | 1 | 0 | 20 |
| 5 | 165 | 139 | 141 | 168 | 146 | 117 | 17 | 8 | 260 |
| 6 | 145 | 164 | 146 | 173 | 196 | 99 | 23 | 25 | 285 |

Runs 2 to 4 tested changes of the driver and the product, and shared the 4 cores of run 1.

### The final runs

Runs 5 and 6 followed the last fixes of the product. They ran at the same time on 8 cores, which were about 95% busy when sampled. Neither repeated the seed of run 1.

| | Run 5 | Run 6 |
|---|---|---|
| Duration; size of the files at the workload's end | 55 minutes; 8.4 GB | 52 minutes; 6.3 GB |
| Puts: acknowledged; with an unknown outcome | 123,053; 5,385 | 81,966; 3,762 |
| Hand-overs: finished; interrupted | 123; 28 | 153; 37 |
| Disks of coordinators: damaged; old; empty | 11; 3; 0 | 16; 5; 5 |
| Largest error of a date | 0.9 s | 1.0 s |
| Notifications; locked versions; mirrored objects, of which none differed | 120,577; 2,918; 29,910 | 79,072; 3,294; 19,227 |
| After the restore: current objects; versions and markers, of which none differed | 51,735; 95,996 | 34,000; 72,535 |
| Later writes that `retained recover` returned | 41 | 50 |

In run 6, two coordinators exited on files that had been damaged while they ran, which the check permits, and the driver restarted them. Moves still
slowed down, from 2 to 47 s at first to as much as 92 s. The data grew meanwhile, and so did the [outcomes that each move adds](bugs/moves-multiply-outcomes.md),
which these runs did not count. The median time until a coordinator had joined stayed below 3 s in each 5 minutes of the first 35.

### What run 1 found

It took 58 minutes, and had 6.3 GB of files at the end of its workload. It lost nothing: 15,610 mirrored objects, 2,586 locked versions, 60,918
notifications, and after the restore 27,672 current objects and 39,525 versions all equalled the expected ones.

**[Moves multiplied outcomes](bugs/moves-multiply-outcomes.md).** No check failed for that, and no earlier run was long enough to show it. Moves
took 3 to 48 s at first, and 57 to 135 s after 20 minutes, although the data stayed small. A profile showed a quarter of the coordinators' CPU time in
`importOutcomes`, and a backup had 840,569 outcomes beside 8,307 objects.

**No put was acknowledged for 46.2 s.** Two power losses of nearly all nodes began 15 s apart, and three partitions overlapped them. The nodes were running
again after 23 s, but the coordinators then took 15 s or more to join their Raft groups. Run 3 was saturating the cores at that time. The
median time from a coordinator's start until it joined was:

| Minutes of the run | 0 to 3 | 3 to 18 | 18 to 28 | 28 to 33 | 33 to 38, beside run 3 | 38 to 48 |
|---|---|---|---|---|---|---|
| Seconds | 0.4 | 1.4 to 1.8 | 2.7 to 3.5 | 5.6 | 16.1 | 5.1 |

So the probable causes are the overload and the replay of the imported outcomes. The limit of 30 s is unchanged. The next longest outage was 20.6 s.

**The checker timed out on a key with 24 operations.** Of these, 4 puts and 4 deletes had an unknown outcome, and all had taken effect. The search tried
each of their orders with each assignment of the 4 markers' IDs. It now creates a version only after those that a listing shows below it, which can only reject
steps. The saved history of run 1 then proved linearizable.

### What the driver had not checked

Run 1 lacked these checks, and the later runs have them.

| Gap | Check |
|---|---|
| Clocks were wrong, but no date was compared with the true time. | 12 keys are put every second. Each version's date must be within 2 s of its request, and no key's date may fall. |
| Any acknowledged put ended an outage, so one cell could stall for a whole period. | Each of those keys must accept a put in every 60 s. |
| A run passed without an old or an empty disk. | Every kind of fault must occur. |
| A current version passed with a shortened retention, because only its mode was compared. | The retention's date must not have passed. |
| A node could exit after the last fault. | All nodes must run at the end. |
| The restore took the cell's last backup by name, whatever its cluster ID. No run had two IDs by then. | It selects the present ID, as the manual says. |

### Not covered with 3 cells

- The load is far below the capacity of separate machines, so group commit and admission control are hardly used.
- The restore has no concurrent faults or load, and restores one cell after the mirrors have stopped. There is no `recover`, rollback, drain, change of
  coordinators, lost cell, or slow or full disk.
- The mirrors' destination has no faults, their state files have no power loss, and the operator's commands have the right clock.
- Nothing checks latency, that a cell serves while another is down, that writes are refused without a majority, or when a single abandoned put is freed.
- There are no revocations, temporary credentials, anonymous gets or copies. Locks use only S3, no feed reaches its limit, and the webhook verifies no signature.

## Runs with one cell

At that time, the driver ran 3 coordinators, 8 volumes in 4 failure domains, 2 gateways, and 2 mirrors into a second cluster.
It upgraded them from dc80f07 under the load of `historycheck`, raised the cluster version, injected faults about 3 s apart,
compared the mirrors and restored a backup.

The first run of full length **failed** on two time limits, and ended early. The next two passed. No run showed a wrong answer or a lost
object. All had seed 1, and shared 32 cores with other test suites.

### The third long run, at 39196a9

It **passed** in 1,968 s, with the disk images in a tmpfs and a load average of up to 90. `retained reinstate` needed no `--force`.

| | |
|---|---|
| faults | 92 kills, 79 pauses, 50 partitions, 46 power losses and 115 settings of clocks; 48 damaged, 12 old and 9 empty disks |
| `historycheck` | 498,890 operations without a violation; the longest time without an acknowledged put was 15.2 s |
| mirrors | 0 of 29,126 objects differed |
| after the restore | 0 of 46,937 current objects, and 0 of the backup's 64,894 versions and markers differed |

### The second long run, at b8afbfe

It **passed** in 1,968 s, with the disk images in a tmpfs and a load average of up to about 50.

| | |
|---|---|
| faults | 90 kills, 75 pauses, 50 partitions, 44 power losses and 108 settings of clocks; 47 damaged, 12 old and 16 empty disks |
| `historycheck` | 515,807 operations without a violation; the longest time without an acknowledged put was 14.9 s |
| mirrors | 0 of 30,005 objects differed |
| after the restore | 0 of 48,282 current objects, and 0 of the backup's 66,705 versions and markers differed |

The driver passed `--force` to `retained reinstate` without waiting for a refusal.

### The first long run, at 353ee09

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

#### The remaining checks, on the same disks

Two temporary scripts restarted the cluster on the disk images of that run, with the driver's functions.

1. Both mirrors resumed from their state files, and all 11,421 objects equalled the source's. The 100 objects from before the upgrade
   were intact. A backup, 150 puts, 20 deletes, the loss of all coordinators and `restore` followed. `retained recover` recovered
   151 writes, but exited with 1, which **failed** that check. `retained release` then refused, which ended the script. Both named
   a replaced disk, as the manual says they do: the run had ended before the driver removed that volume.
2. After `retained release --force`, all 18,892 current objects and all 18,217 listed versions and markers equalled the history's
   final reads and the later writes. Content was compared by length and CRC-32. A deep `fsck` passed, and the cluster was healthy.

### Short runs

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

### Errors of the driver

These were corrected before the first long run.

- In runs 1 and 2 the destination had cluster version 2, so it refused the old mirrors. The upgrade restarted them without noticing.
- In run 2 a volume lost both copies of `identity`, and retained its replicas as documented. The driver lacked the
  `retained release` that `volume remove` then needs, and it was run separately. `status` meanwhile spoke of a restore, although there had been none.
- Until run 3, nodes restarted one after another after a power loss, which stretched one outage to 18.5 s.

### Not covered with one cell

- Nothing checks the dates of objects against the true time, or the latency of requests.
- The load is only about 130 to 290 requests per second, to fit in 10 GB, so races are rarer than on separate machines.
- The upgrade and the restore have no concurrent faults. There is no rollback, `recover`, drain, change of coordinators, or slow or full disk.
- The mirrors' state files and destination have no power loss. The comparison covers content, ETags and the number of tags, but no other headers.
- Nothing checks that writes are refused without a majority, or when a single abandoned put is freed.
