# Witness writes went to a refused clone

Found by earlier reviews and checks.

**Symptom.** A position was recorded on a copy of a witness, and counted for the original, which lacked it.

**Cause.** A coordinator followed the address in any heartbeat of an unregistered volume, as it must after a cold start with new addresses.

**Fix.** It does so only once that process has been the only sender for 2 s. A running original displaces a clone sooner. After a
longer silence, a clone cannot be told from a volume that has moved.

**Test.** `TestCloneOfBrieflySilentWitnessRecordsNothing`.

**Cost.** A cold start with new addresses takes up to 2 s longer.
