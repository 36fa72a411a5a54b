# A lasting read error stopped a coordinator at every start

Found by independent testing of dc80f07. With one unreadable table, it exited each time instead of rebuilding from the
others.

## Cause

No error of the operating system counted as damage.

## Fix

A read error causes a rebuild if reading the whole file fails again, and another coordinator names a leader. Without
those conditions, a transient error of several coordinators would make all of them discard their state.

The first version checked both at once. Independent testing of 1dd2f74 found that an error of 0.3 s then made two followers discard
intact stores. Both checks now follow a delay of 3 s (`regressions.TestShortReadErrorDiscardsNoStore`).

## Test

`regressions.TestCoordinatorWithAnUnreadableFileRebuilds`.

## Cost

A coordinator exits 3 s later after a read error. An error that ends soon after the second read causes a needless rebuild.
