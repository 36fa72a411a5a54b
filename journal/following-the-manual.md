# Following the manual under systemd

The units had only been parsed, never run. The manual was followed in a Debian 12 virtual machine (systemd 252, QEMU
without acceleration): 3 coordinators, 5 volumes on their own ext4 file systems and a gateway on port 443. All nodes
shared that one machine.

## A volume that nobody can reach

Debian maps a machine's own name to 127.0.1.1, so a node that listens on that name binds loopback. A volume opens its
heartbeat connections itself, so with a wrong address it was `writable` and the cluster `healthy`. Only `fsck` noticed.

| Option | Result |
|---|---|
| Listen on all interfaces when given a name | Rejected: it widens exposure silently, and a firewall causes the same fault. |
| The leader probes volumes and counts a silent one as down | Not built: it changes liveness, and with it placement and repair. |
| `status` and the status page probe each volume | Chosen. With 300 local volumes, `status` on 2 cores took 0.22, 0.30 and 0.30 s. |

The cost is that `status` needs a route to the volumes. The leader still starts no repair for such a volume, but it
runs the same probe every 30 s for the alert `ZalstoreVolumesUnreachable`.

## Restarting a gateway

`/readyz` failed at the moment that the port closed. Two gateways behind HAProxy 2.6 (default checks, `retries 0`) were
restarted in turn at 300 requests/s, one run each: 11 requests failed without a delay, and none with
`--shutdown-delay=10s`. `init` sets the delay. The flag's default is 0, because `dev` has no load balancer.

## The sandbox

The system call filter was first installed without `SystemCallErrorNumber`, so that a forbidden call would kill the
node. None did during a rolling restart, the replacement of a coordinator and of a disk, profiling, a backup and a
restore. `systemd-analyze security` went from 8.3 and 8.4 to 1.6 and 1.7. `ProtectSystem=strict` would make every
operator list the data directories in a drop-in, so only the gateway has it.

The procedures ran twice under 30 requests/s. In the first run, latency reached 19 s while a coordinator was being
replaced, and the generator dropped 52 operations as late; no request that was sent failed. A test suite was loading the
host at that time, and `systemctl disable` alone took 15 s, so starvation of the emulator is the probable cause. The
second run, without that suite, had no error and a maximum latency of 7 s.

## A second walk, before the fourth release

The rewritten manual was followed again by a reader who had written none of it. Each of 10 machines was a network and mount
namespace with its own `/etc`, `/usr/local/bin` and `/var/lib`. A short script stood in for `systemctl`: it ran a unit's command
as the user `zalstore`, with its environment file. The volumes' disks were tmpfs mounts.

| Page | What was followed |
|---|---|
| README | `dev` and the four commands |
| Installation | all six steps, with 3 coordinators, 6 volumes in 3 racks and a gateway with TLS |
| Operations | backup, cold start, maintenance, adding, draining and removing a volume, all coordinator commands, and the replacement of the secrets, an access key and the certificate |
| Troubleshooting | a dead disk, a missing mount, deleted files, an emptied coordinator, a lost rack, and `coordinator resume` |
| Changelog | from 33daf671: the upgrade, a rollback, the upgrade again and the raise. All 610 requests succeeded; they paused while the only gateway restarted. From a603ce5: the upgrade with all nodes stopped. |
| Disaster recovery | `restore`, then `retained recover`, `reinstate` and `release`; a rollback of all coordinators, then `recover`. Both found all 5 later objects that had content. |

No procedure lost data. These passages were false or incomplete:

| Passage | What happened | Change |
|---|---|---|
| "A load balancer should check `/readyz`" | The port refused the connection, because it listens on 127.0.0.1. With the generated example of port 443, it is also 444, not 9001. | The step sets `ZALSTORE_METRICS_LISTEN`. |
| Step 6 of the installation | No step had installed the binary on that machine. | It does. |
| "Start the volume on an empty disk" | `permission denied`, because a new file system belongs to root. | The remedy names `volume setup`. |
| A volume's files were deleted | The restarted volume has a new ID, and the old one stays listed. | The remedy removes it. |
| Changes of coordinators | A replaced one keeps running, with the root key on its disk. `add` refuses a non-voting member. | Both are described. |
| "Start with `zalstore status`, which names each problem" | With a coordinator and 3 of 6 witnesses down, puts failed, and it named neither the witnesses nor the remedy. | [Fixed](bugs/status-omits-half-of-witnesses.md). |
| "Give each node the file of its role", after the first release | Every coordinator exited with `the secret file is that of a shared`, because no step set `ZALSTORE_SECRET_FILE`. No step deleted the former secret. | Both steps were added, and the message names the flag. |
| "Install the new binary" | The volume's unit has changed too. | The steps install the units. |
| A rollback | The page described only the state in which volumes are ahead. Here the witnesses kept the coordinators from starting, and `volume dismiss` failed. | It names that message. |

The guarantees and the protocol were compared with those of 33daf671, sentence by sentence. The protocol had lost no condition. Three
promises were wider than the code. Plaintext is left by every write before the cluster had a root key, not only by the first release.
Date conditions know only of the changes since cluster version 2. A repeated signature protects a write for 15 minutes, and not in its
first 2 s.

The corrected commands were run once more, except `sudo install` and `systemctl disable`. These were not tried: systemd itself and the
units' sandbox, containers, a load balancer, `volume dismiss` with volumes that are ahead, `--force` and `--skip-fence` of a restore, the
upgrade from dc80f07, full disks, wrong clocks, damaged metadata, and every wait of 5 minutes or more. Of the known issues' remedies, only
`coordinator resume`, a listed mount and `cluster_id` across a restore were tried.
