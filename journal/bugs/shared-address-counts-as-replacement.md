# `fsck` called keys lost whose volumes were only down

Found by independent testing of dc80f07. Intact keys were listed as lost if their volumes had once started on a wrong,
empty directory, or if other disks had their addresses after a restore.

**Cause.** A volume counted as replaced if a newer or a running one had its address.

**Fix.** `IsReplacedBy` requires that the other disk is newer, was the last to register at the address, and was empty
when it first did. From cluster version 2, a registration logs that a disk was not. Until then a newer disk that moves
to the address still counts, which the manual tells operators to avoid.

**Tests.** `TestFormerDiskOfAddressReplacesNoVolume` and `TestRelocatedDiskReplacesNoVolume`.

**Cost.** The keys of a dead disk count as unreachable while its replacement is lost too, and after a restore from a
backup that precedes the replacement.
