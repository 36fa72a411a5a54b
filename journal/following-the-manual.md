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
