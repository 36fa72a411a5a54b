# A coordinator with a hung disk kept the others from starting

Found by independent testing of dc80f07.

**Symptom.** The leader's syncs hung, and it received a write after both followers had crashed. They restarted on intact disks, and
waited for ever: `no reachable coordinator provides index 20`.

**Cause.** A report includes unsynced entries, as R16 needs, but only synced entries can be fetched.

**Fix.** A starting coordinator treats a member as unreachable while it reports a position that it has failed to provide. The other
voters and the witnesses then give the floor. `spec/restart` already lets any report go missing.

**Test.** `TestMajorityStartsBesideMemberWithHungDiskAndUnsyncedEntry`.

**Cost.** None.
