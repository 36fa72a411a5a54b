# A lasting read error stopped a coordinator at every start

Found by independent testing of dc80f07. With one unreadable table, it exited each time instead of rebuilding from the
others.

## Cause

No error of the operating system counted as damage.

## Fix

A read error causes a rebuild if reading the whole file fails again, and another coordinator names a leader. Without
those conditions, a transient error of several coordinators would make all of them discard their state.

## Test

`regressions.TestCoordinatorWithAnUnreadableFileRebuilds`.

## Cost

An error that ends soon after the second read causes a needless rebuild.
