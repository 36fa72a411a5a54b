# Commands ignored the pinned cluster ID

**Found by** independent testing of f3132044, with a `cluster_id` of another cluster in `cluster.json`.

- With both `--coordinator-addresses` and `--secret-file`, `ls` listed the wrong cluster's keys. The manual has operators export the secret file, so one flag suffices.
- `restore` accepted the wrong cluster's backup, and fenced that cluster's volumes.

**Causes.** The two flags replaced every field that a manifest used to have, so it was not read. A restore sends no call through the router, which applies the pin.

**Fix.** A manifest that was named is read for its pin. It may still be absent beside both flags. `restore` and `recover` refuse, before their preview, unless the pin will be among
the new cluster's [predecessors](../predecessors.md). Comparing it with the backup's ID instead would refuse a repeated restore from the original backup once the pin names the first restore.

**Tests.** `TestManifestPinsTheClusterID` and `TestRestoreRefusesBackupOfAnotherClusterThanThePinnedOne` fail without the fix.

**Cost.** To reach another cluster by flags, a command needs a manifest without a pin, or none.
