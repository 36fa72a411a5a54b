# Former replicas did not replace a lost stripe

Found by the [review of stripes](../review-of-stripes.md). After the loss of over m fragments, gets failed and `fsck` called the key lost while the row still named intact
replicas. If nothing had reported that loss, the next backup also freed them: the drop took the absence of damage marks for proof of an intact stripe.

## Reading

| Option | Result |
|---|---|
| A command that turns the row back into replicas | It needs a new rule in Apply, and counters and damage marks for replicas that nothing has tracked. Gets would fail until it ran. |
| **The chunk's message names the former replicas, and `stripeio` reads one when the fragments fail** | Gets, repair and `cell move` share that one function. Repair reconstructs each fragment from the replica by an ordinary copy, which must match the row's checksum. Apply is unchanged. |

A lookup is about 40 bytes longer until the drop. With over m silent volumes, a get first waits 3.5 s for them. `fsck` reads former replicas only for a stripe that is not readable.

## Freeing

| Evidence for the drop | Result |
|---|---|
| No damage mark, and live volumes | The bug. Nothing reads an old photo between its conversion and the backup, and the scrubber takes weeks. |
| The volumes' indexes | It misses corruption. |
| `VerifyStripe` again | It sends every fragment over the network, and one missing fragment fails it. The encoding has been verified already. |
| **Each volume reads its fragments from disk, in batches of 64 rows** | One more read of each fragment, within the repair rate. Damage is queued for repair at once. |

The drop needs k+2 verified fragments, the margin of 3 replicas. A scan that keeps a row is repeated after a minute, or 20 times its duration, so the space does not wait for another backup.
Apply cannot check this evidence any better than the leader, because a disk can fail after any check. The model therefore requires that over m losses follow the check before a drop frees a last copy;
`DROP_TRUSTS_DAMAGE_REPORTS` violates that. Its first search showed that a copy which is staged before the check, and lost, is one of those losses.

A drain does not move former replicas, and a removed volume erases its own. The removal of a live volume is therefore refused while any exist, and over m volumes are down or have damage marks.
Refusing it whenever any exist would block it throughout a conversion of weeks. So one case remains: unreported damage to over m fragments, together with the loss or removal of all 3 former replicas.

The tests in `test/stripes/former_replicas_test.go` fail without the fix.
