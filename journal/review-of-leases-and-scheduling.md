# Review of the cell lease, announcements, former replicas and scheduling

Someone who had written none of the code after 6261bab9 read it, and ran these cases on separate processes of the unchanged binary. Each ran once unless it has a count.
[The review of changed tests](review-of-changed-tests.md#after-6261bab9) covers the tests, the promises and cluster version 2.

## Finds

| Case | Result | State |
|---|---|---|
| `backup --dir` before and after a rollback and `volume dismiss`, and a restore of the last name | A put was lost, and 73 of 200 keys were unreadable. | [Fixed](bugs/rolled-back-backup-sorts-last.md). |
| An emptied first cell is announced to, and restarts while the other cell is down | It reported a bucket as absent again. | [Fixed](bugs/emptied-cell-answers-for-all.md). The same steps then gave a refusal. |

## What held

| Case | Result |
|---|---|
| Both cells stop. One starts, and leaves the other out. | `backup` and `cell reconcile --lost` work without a lease. The lost cell later served nothing, and refused `cell resume` once it had reached the other. |
| All coordinators stop. The home cell, the other or both are restored from before a bucket's deletion. | `cell reconcile` works without a lease. All objects were intact, also after another restart of both. |
| 3 cells stop, 2 start, and one of those is resumed. | Both served their keys. |
| A cell is paused for 7 s. | It serves at once beside a running cell. Beside a stopped one it refuses, and `status` names the remedy. |
| The first cell starts on empty disks beside a running one, with the file from `init` | No lookup succeeded in 4 starts. |
| 3 moves of all slots, while 10 keys get puts, markers, tags and removals of their oldest, newest and other versions, and are converted to stripes. A leader and a volume are killed in each move. | No request failed. All 2,195 versions had their order and content, also after a restore of the owner. `fsck --deep` found nothing. |
| 3 of a cell's 6 volumes die under 3+2 stripes with former replicas. | Whole and ranged gets were right. A backup kept those replicas, a move succeeded, and after a repair onto empty disks the next backup freed them. |
| A gateway with 1 core has 3,000 connections: 300 with half a request line, 300 with 20 pipelined requests, and the rest in a closed loop. It then gets SIGTERM. | 117,183 responses, none truncated or later than 0.2 s. Another access key's puts and gets of 3 MiB took at most 0.22 s per pair. It stopped in 4.7 s. |
| Under that load, the gateway is paused 4 times for over 1.2 s, each time just after 29 puts were sent. Their senders close the connections, and overwrite the keys. | No abandoned put undid a later one. None of 482,632 responses was truncated, and a stop just after a fifth pause took 0.3 s. |

## Only read

- The bypass of the queue before parsing has no metric, so the runs above do not show that the pauses began one.
- The product's pools use the maximum of GOMAXPROCS. Only that queue follows the current value, on purpose.
- The larger round window changes when a round starts, but a lookup still joins only a round that has not sent its requests.
- A wrong fragment from a source cannot commit, because the verifier decodes the stripe and compares every byte.

## Not explained

`TestBackupsOfEarlierReleasesServeAfterTheRaise/version_0` failed once, while its suite shared 3 cores with the runs above. Its message was not kept. It passed in 11 further runs on those cores, 3 or 4 at a time, and the suite passed by itself.
It later passed 16 more runs, 4 at a time on 3 cores of a loaded machine.

`stat` of a key in a cell that is down or unconfirmed could take over 30 s to fail, where a get takes 3.6 s. That was [explained and fixed later](bugs/stat-waits-for-down-cell.md).
