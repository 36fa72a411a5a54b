# Checking the promises again, and checking the checks

Several fault tests had been changed by their own authors, and the documents had come to promise more than
`docs/guarantees.md` listed. Both were reviewed independently of the code's authors, before a long run on separate machines.

## Were the changed tests as strict as before?

| change | verdict | action |
|---|---|---|
| The Porcupine model prunes | as strict: it only rejects more steps, so it cannot accept more histories | none |
| Hot keys scale with the workers | as strict for the suite's 10 workers, which still share 3 keys | none |
| The rebalance test rebalances first | as strict: the assertions are unchanged and their premise now holds | none |
| The simulation cancels completions and leftover drains, and waits for reclamation without delays | as strict: no check or fault bound changed | none |
| The corruption test expects repair copies | any one copy satisfied it | it names the two replicas that must be replaced |
| The restart test allows 4 reads of old segments | they could be in any segment | the older half must stay unread |
| On 2 cores, one mixture and fewer large writes | weaker: CI ran no mixture with 5 coordinators | CI passes `-full`; a plain `go test` on 2 cores stays reduced, and took 287 s |
| Unsynced pages are flushed in runs of 256 | weaker: a kill could no longer leave any subset | runs have random lengths |

One gap was older than these changes. The workload's "multi-chunk" put had 5 MiB, but a body is normally divided only above
8 MiB, so no history from real processes contained one. Nor did any contain a put of photo size. The workload now sends both.

One run of the suite failed because two paused volumes had disappeared. The cause was outside the system: the shell that
had started the test in the background exited, and its stopped descendants received SIGHUP. `sleep` reproduced that.

## Two defects

**A retried copy was a new request if its source had changed,** because the request ID contained the content's MD5. A
create-only copy then got a false 412. Naming the source in the ID was not enough, for three reasons:

- The retry reported the ETag of what it had just read. The stored outcome now describes the content. A put of one
  chunk does not ask for that, so its outcome row is no larger.
- After a delete of the source, the retry got a false 404 without reaching the log. A read of the stored outcome would
  miss a first attempt that is still under way, so the refusal is a mutation, which also prevents that attempt.
- A copy onto itself starts over after a conflict, which is a stored outcome. The ID contains the attempt's number.

**A get from paused volumes took 17 s to fail,** because its timeout allows for a transfer at 64 KiB/s. A shorter timeout
would fail slow reads, so the read ends early only while no volume answers probes. With all 7 volumes paused, two gateways
answered 503 after 3.5 and 4.1 s.

## 30 minutes of mixed faults

One run of commit bc0379c: 3 coordinators, 7 volumes and 2 gateways on virtual machines with 2 cores each, and
`historycheck` with 48 workers on another. Volumes were lost after 10 s, and the deletion grace was 5 s. Faults were drawn
at random, about 4 s apart with one gap of a minute, and overlapped. A disk was lost only while the cluster was healthy.

| fault | count |
|---|---|
| power loss of all nodes; all coordinators; all volumes; one node | 18; 4; 4; 19 |
| a node killed or stopped; paused | 69; 76 |
| partitions of 6 to 12 s, also one-way | 61 |
| empty and old disks of coordinators; of volumes | 9 and 6; 19 and 18 |
| all clocks redrawn, up to a year off (gateways 5 minutes) | 25 |

| promise | result |
|---|---|
| linearizable keys, right bytes, nothing lost or resurrected, retries apply once | held in 1,223,894 operations, with 337,797 acknowledged puts and 18,385 with an unknown outcome |
| a put is synced on 3 volumes | no volume needed an audit except after an old disk |
| no write without a majority | none succeeded in 13 such partitions |
| no write with 2 live volumes | no put succeeded in 10 such partitions; 18 deletes did, all before the volumes counted as down after 2 s |
| service resumes | the longest time without an acknowledged put was 10.3 s, faults included; no node logged an error or panicked |
| nothing stays in doubt or staged | held |
| no other replicas remain | **failed:** 5,008 orphans, and 4,466 at the last check within 5 minutes |

The listed orphans were on a volume that had returned with an old disk, which held replicas whose deletion it had
already confirmed. Only the scrubber found those, and after its first GiB it takes up to a week. Every earlier test had less
than that GiB. A volume that needs an audit now resolves all its replicas from their footers, and a file makes that survive a
restart. Started by hand on the same volume, the sweep checked 107,111 replicas and freed the remaining 4,088 in 18 s.
A deep `fsck` then found exactly 3 intact replicas of each of the 164,031 chunks, and no others.

The whole run was not repeated after this fix. These power losses keep direct writes, which are those of 128 KiB and more.
The abort won all 139 races with a completion. An old disk that lacks no committed vote causes no audit;
[old-disk-deletions.md](old-disk-deletions.md) covers that case.

## The run at 7e2b04e

The workload ran for 30.5 minutes on 3 coordinators, 7 volumes and 2 gateways. The last part of the fault schedule started
about 8 minutes late. So about 22 minutes had both load and faults, and 7 minutes of faults followed the workload.

`historycheck` **failed**. At the end of its 5 minutes for recovery, 2 volumes had just been wiped, and its final read was
refused while no coordinator led. One of nine shorter histories, recorded beside it, also had a final read refused during a
fault. None reported a wrong answer.

Eight minutes after the last fault, the cluster was healthy with nothing in doubt or staged, and a deep `fsck` found no
problem in 450,506 keys and 1,329,699 replicas. The earlier leak did not recur. A temporary patch of `historycheck` then
appended a read of every key to the saved history, and all 1,582,635 operations passed the same check. They include 400,847
acknowledged puts and 21,684 with an unknown outcome. The longest time without an acknowledged put was 13.2 s.

The run does not show reclamation within 5 minutes of the last fault, and it has to be repeated with the whole schedule
inside the workload.
