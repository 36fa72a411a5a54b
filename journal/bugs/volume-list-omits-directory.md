# `volume list` did not tell which disk to replace

Found by independent testing of 33daf671. A machine's volumes differ in their name and port, and neither says where a failed disk is mounted.

The log already has each volume's data directory, for the check of missing mounts. The list now shows it, also for a volume that is down or lost.
The mount point itself is not logged, and cannot be derived for a bind mount; `findmnt --target DIRECTORY` gives it and the device.

`test.TestVolumeListNamesTheDirectoryOfADeadVolume` fails without the fix.
