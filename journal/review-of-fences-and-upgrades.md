# Review of fences and upgrades

An independent review of what changed between 33daf671 and f3132044 in the lease, fences, mark check, witnesses, repair and upgrades. Each attempt began with the code, and ran
once on separate processes of the unchanged binary, in a private network namespace. Partitions were firewall rules by process group. The machine was busy, so no time here is a measurement.

## Defects

| Attempt | Result |
|---|---|
| A disk joins while `restore` waits for its confirmation. | The fenced coordinators kept reading and writing. [Fixed](bugs/new-disk-escapes-fence.md). |
| A disk is added to fenced, upgraded coordinators beside a fenced volume of 33daf671. | They served again. [Fixed](bugs/new-disk-escapes-fence.md). |
| A command has a wrong pin, and both flags that override the manifest. `restore` has a wrong pin. | Both used the wrong cluster. [Fixed](bugs/commands-ignore-pin.md). |
| One of 3 machines dies, and a new coordinator is added. | It never joined, unlike in 33daf671. [Fixed](bugs/replacement-needs-start-quorum.md). |
| Upgraded coordinators are rolled back beside volumes of 33daf671. | `volume dismiss` was refused, unlike in 33daf671. [Fixed](bugs/dismissal-lacks-lease.md). |
| `backup` runs at cluster version 0 or 1. | It failed after 2 minutes. [Fixed](bugs/backup-waits-for-raise.md). |
| `backup` asks fenced coordinators that are cut off from all volumes. | It reports a verified backup of the replaced cluster. **Open:** they see the same in an outage of all volumes, in which a backup must work. `TestFencedCoordinatorsProvideNoBackup` is expected to fail. |
| The coordinators return to a snapshot from before the volumes' move. Only a new disk runs, for longer than the lost timeout. | A deleted key was listed. **Open:** see below. |

The mark check ends its wait for a moved volume once all unmoved ones are lost. Waiting on would close the last case. It would also stop, at its next cold start, a cluster that still lists a
dead volume from an old restore and has since replaced its moved disks. That was not built. `TestLostVolumesDoNotRuleOutRollbackToBeforeTheMove` is expected to fail.

## The upgrade under load

3 coordinators, 6 volumes and 2 gateways of 33daf671 ran behind HAProxy, which checked `/readyz`. The gateways had `--shutdown-delay 4s`. `zalstore bench --verify-all` sent photos of 400 KB on average,
with 20% puts and 3% deletes. Nodes restarted one at a time, as the manual says.

| Binary | Steps under load | Load | Result |
|---|---|---|---|
| f3132044 | upgrade, raise, backup | 150 requests/s for 100 s | No error and no wrong answer. 2,771 keys verified. |
| f3132044 | upgrade, and the start of a rollback | 150 requests/s for 100 s | No error and no wrong answer. The load ended early; the rest of the rollback, a second upgrade and the raise succeeded without it. |
| 45170c19, with the fixes | upgrade, rollback, upgrade, raise, backup | 80 requests/s for 210 s | No error and no wrong answer. 2,997 keys verified. |

## Attempts that held

| Area | Attempt | Result |
|---|---|---|
| Lease | 17 S3 requests and 7 commands go to fenced coordinators just after the restore, with volumes of either release. They include a cached get, an anonymous get, a preflight, `watch` and `key revoke`. | All refused. |
| Lease | A fenced volume of this release restarts and reaches the old coordinators, and a new disk is added. | They stay without a lease. |
| Lease | 3 voters, a non-voting member and a gateway are paused through a restore, with gets queued. The new cluster deletes the key. | No stale answer. They report that they were replaced. |
| Wait | `recover` is interrupted in its wait, and repeated. | No object is lost. The second preview no longer knows how far the cluster got, because the fence has reset the registers. It says so. |
| Fence | A restore is repeated while the first restore's coordinators run without any volume. | They serve nothing, before or after. |
| Foreign volumes | Another cluster's volumes have all 3 witnesses' addresses for 38 s, and a coordinator restarts. | No lease, and neither cluster is superseded. Gets work once 2 volumes return. |
| Predecessors | A restore skips the fence beside such a foreign volume. | The volumes move, and a pin of the foreign cluster is refused. |
| Pin | 17 commands have a wrong pin. | All refused. A new volume ignores the pin, as documented. |
| Pin | Upper case with a newline, `0x`, a number, `null`, an empty string and zeros. | Accepted, treated as absent, or refused with the field's name. |
| Pin | `restore` and then `recover`, with the pin of each of the 3 clusters, and with a running and a new gateway. | All follow. |
| Mark check | A rollback to before the move, with an empty coordinator, and a new disk at an old address that still has `--move-to-cluster`. | Refused for the 30 s observed. |
| Start quorum, `resume` | A power loss destroys a coordinator and 2 of 3 or 5 volumes. `resume` is followed at once by another power loss. The dead nodes then return. | `status` names the command. Every object is readable after each step, and the abandoned coordinator stays out. |
| Witnesses | 18 volumes on 9 hosts in 3 racks, with even and uneven hosts. The coordinators are upgraded. A rack, a volume and a coordinator die, another coordinator restarts 39 s later, all return, and the coordinators are rolled back. | The set is spread and stable. No operator is needed. |
| Clones | A clone that nobody can dial runs through 4 transfers of leadership and a cold start. | Refused. |
| Clones | Its original is paused during a transfer. | The clone registers, which is a known issue. The original returns by itself, and `fsck --deep` is clean. |
| Restarts | A volume restarts while nobody can dial it. | Admitted. |
| Mass outage | A rack, a volume and a coordinator of 9 and 3 die, with a lost timeout of 5 s. Keys are deleted, the nodes return, and 2 other volumes stop. | Single replicas are copied first, and the rest between 32 and 37 s. No deleted key returns, and every object is readable. |
| Versions | a603ce5 is upgraded to 33daf671 and raised without `secret retire`, and then to this release, node by node. | Every object and an open upload survive. |
| Versions | Directories of a603ce5 start with a dead volume, and those of dc80f07 with a dead coordinator. A backup of dc80f07 is restored. | The same after the raise, which needs the dead coordinator removed first. |
| Versions | A backup at version 2 is restored after the raise to 3. Two coordinators return to 33daf671 beside those volumes, and are upgraded again. | Every object is readable, and `retained recover` finds the later write. |

## Not explained, and not tried

- Three seconds after a raise from version 0, `fsck` reported a running volume as down, and `status` showed it as writable 0.2 s later. Volumes register again after that raise, which may be the cause.
- No attempt changed a clock, suspended a machine, filled a disk, or used more than 18 volumes.
