# Telling an earlier cluster from a later one

## Problem

A witness register names the cluster that has enrolled it, and cluster IDs are random. A leader that finds another ID there cannot tell whether that cluster is
earlier than its own or has replaced it. Its witnesses know, but a restored cluster has none at first, and may lose them. 33daf671 guessed, and both guesses were wrong:

- Without witnesses it took the register, so [an outdated move undid a fence](bugs/pending-move-undoes-fence.md).
- With most witnesses lost it refused, so [moves were blocked](bugs/moves-blocked-after-skipped-fence.md).

Two more bugs seemed to have the same cause: [foreign volumes stopped the coordinators](bugs/foreign-volumes-supersede-cluster.md), and
[a client could join another cluster](bugs/new-client-joins-foreign-cluster.md), because an ID in its configuration would not survive a restore.

## Options

The first plan was to order the IDs: add the seconds since the source's last date to its ID, exceed every register that answers, and compare IDs as serial numbers.
That changes no format. `spec/pendingmove` checks each option with 3 volumes and 3 restores, which can fail, skip the fence, and start from any earlier cluster.

| Rule for taking a register without witnesses | Result |
|---|---|
| Always (33daf671, after the volume's restart) | An outdated move undoes a fence. |
| Never | No volume can move after `--skip-fence`. |
| If it names the volume's stored cluster | A volume that has moved to the later cluster returns to the earlier one. |
| If the own ID is later, by clock and registers | A restore that skips the fence leaves no trace. With a fast clock its ID exceeds that of a later restore, whose fence it then undoes. |
| If the own ID is later, by a counter without a clock | Two restores in a row that skip the fence count higher than a later one from the original backup. |
| **If the restore has seen that cluster** | No violation in 26,324 states. |

An order must rank two restores that have not seen each other, and any ranking is wrong for one of the two possible histories. Ordered IDs also cannot tell an
unrelated cluster from a restore by 33daf671, whose ID is random (`spec/foreignwitness`).

## Choice

A restore records its *predecessors*: the source, the source's predecessors, and the clusters in the registers and memberships of the source's volumes. Whatever it has
seen existed before it, so the list needs no clock and accepts IDs of any release. The list is part of the cluster's identity, which every coordinator copies, and of a
backup's header. 33daf671 ignores both fields, so they need no cluster version. A restore by that release drops the list, which only causes refusals.

Foreign volumes needed no order at all, because the disk ID identifies them. The client's pin uses the list.

This removed the leader's unconditional claim and the volume's record of recent enrollments. The nonces stay: without them, a claim that is delayed across a
restore undoes its fence.

## Runs with both releases

Each ran once with separate processes and 3 volumes, and every object was read back.

| Run | Result |
|---|---|
| 33daf671 restores, with and without the fence, while the volumes run this release | All volumes move. |
| The original coordinators are then upgraded and started, after the fence | They report that a restored cluster has replaced them. |
| This release restores without the fence. All nodes return to 33daf671, which then restores a backup that has predecessors | It opens the identity and the backup, and all volumes move. |
| Two volumes of another cluster have the witnesses' addresses for 15 s | 33daf671 is superseded. This release serves when its volumes return. |

## Cost

- 8 bytes per restore, and one more read of the registers by a restore and by a leader without witnesses.
- A repeated restore that skips the fence and reaches no volume with the earlier restore's ID cannot take those volumes until it has witnesses. The error says so, and repeating
  the restore while they run ends it (`TestFenceThatNoRestoreHasReadStaysUntilTheRestoreIsRepeated`). No rule can avoid this: the volumes and the new cluster are in the same
  state if the two restores ran in the opposite order, and then taking them would undo a fence.
- The same refusal meets a cluster that 33daf671 has restored with `--skip-fence`, if its coordinators are upgraded before 3 volumes have moved.
