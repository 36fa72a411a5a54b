# A node trusted files that nobody had synced

**Found by** independent testing of dc80f07.

**Symptom.** Data directories were moved to another ext4 file system with `mv`, the nodes acknowledged 50 puts, and the power
failed before the kernel's writeback. No volume started again. With the coordinators' directories, all three had damaged metadata.

**Cause.** A node synced what it wrote, and assumed that what it found at its start was durable.

**Fix.** `disk.LockDataDirectory`, which every role and every offline tool calls first, syncs each file and directory below
the data directory, and the directories above it. A failed sync refuses the start. A file that cannot be opened is left to its
reader, which treats it as damage.

The first version synced after taking the lock. Closing `LOCK` then released it, so two processes could use one directory.
`disk.TestKernelHoldsTheLockOfADataDirectory` shows that.

`syncfs` would be one call, but it also waits for every other program's writes to that file system, and the simulated disk cannot
model it.

**Test.** `disk.TestCopiedDirectorySurvivesPowerLossOnceLocked`. The original case holds for volumes and for coordinators.

**Cost.** One sync per file at each start. Syncing 10,000 clean files one at a time took 1.7 to 6.3 s on a heavily loaded
machine, so 16 now run at once. The first start after a copy waits until the copy is on the disk.
