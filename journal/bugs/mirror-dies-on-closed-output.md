# A closed output killed the mirror

Found by independent testing of dc80f07. After the reader of its standard output had exited, the mirror died of SIGPIPE.

## Cause

Only the nodes ignored that signal.

## Fix

The mirror ignores it too.

## Test

`test.TestMirrorSurvivesAClosedOutput`.

## Cost

None.
