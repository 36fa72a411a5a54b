# The failover procedure omitted the new settings

Found by following [the procedure](../../docs/mirror.md#fail-over-to-the-second-site) of 239141b4 literally.

## Symptom

| At the second site | Omitted step |
|---|---|
| An anonymous get succeeded, for which the first site answered 403. | The policy was copied without the public access block that suspended it. |
| A put with a legal hold got 400, and no version was protected. | Object Lock was not enabled, and no lock was repeated. |
| The notification rules were refused. | No target was defined. |
| A key's later event had the lower sequencer, so a consumer that orders by it would ignore the event. | The first site had cells, and the second had none. |

## Fix

The procedures for the failover and the return have these steps. Sequencers cannot be ordered across sites, which share no state, so consumers discard theirs and list the bucket.
