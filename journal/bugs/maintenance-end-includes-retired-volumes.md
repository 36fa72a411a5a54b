# `volume maintenance --end` ended the maintenance of unrelated retired volumes

Found by a review of the fix in [maintenance-takes-all-replicas.md](maintenance-takes-all-replicas.md).

**Symptom.** The end of any maintenance also ended that of every drained or empty lost volume. A lost volume that then returned counted
as outside maintenance, so it could hold the only replica that was meant to stay readable during its planned stop.

**Cause.** A maintenance of all volumes adds the retired ones, and `--end` removed them regardless of how they had got there.

**Fix.** `--end` adds a retired volume only while every other volume is in maintenance, and only if its end time is that of a selected
volume. `--domain` and `--machine` still include their own retired volumes.

**Test.** `TestEndOfAMaintenanceKeepsThatOfAnotherRetiredVolume`, which fails with the old logic.

**Cost.** If a maintenance of all volumes was begun by several commands and is ended in another order, a retired volume can stay in
maintenance until its time ends or `--end` names it. `status` warns meanwhile.
