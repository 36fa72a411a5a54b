# Both current coordinators of 5 exited beside 3 with outdated disks

A lead from independent testing. It needs a history that an earlier rollback has discarded, and is beyond the fault bound.

Runs with separate processes started 3 coordinators on the disks below, and the 2 current ones 10 s later. The volumes were current.

| Disks of the 3 | Result |
|---|---|
| empty, or 2 old copies and 1 empty | all 5 served the current objects |
| 2 of a discarded history that is shorter, and 1 old copy | those 2 exited, and the others served the current objects |
| 2 of a discarded history that is longer, and 1 old copy; or 3 of it | the current ones exited, and no get was answered |
| the same 2 with a higher term, and 1 old copy | none exited, and no get was answered |

**Cause.** The old copy extends its log from the discarded history while nothing else answers. Most voters then have that history, and a
member of the minority exits to keep its directory. The witnesses kept the majority from serving.

**Result.** No get returned a wrong version. In every run, `recover` from a current directory gave all 10 current objects, and `fsck` exited
with 0. The code is unchanged.

**Fix.** The manual could select the wrong directory. It told the operator to empty a coordinator that exits after a dismissal, and to recover from
the highest term, which the discarded history had in one run. Both steps now exclude disks of a discarded history.
