# A restore reported a fence while a moved disk was down

Found by independent testing of 4ac33b8. A disk moved after the backup, and another took its address. `restore` printed `fenced: true`
without the moved disk, which alone had recorded the later witnesses. The old coordinators then acknowledged 20 of 20 puts.

**Cause.** The search took a disk for replaced if any disk of the cluster answered at any of its known addresses.

**Fix.** The disk itself must answer, or other disks of the cluster at all of its addresses.

**Test.** `TestRestoreNeedsMovedDiskWhoseFormerAddressIsReused`.

**Cost.** A disk that was moved and then replaced makes a restore need `--force`, until the volumes have recorded its removal.
