# Commands exited with "no effect" after their change

Found by independent testing of 073afa6; dc80f07 has it too. If its link failed after the change was acknowledged,
`bucket lifecycle add` exited with 4 while the rule was in force: 26 of 60 commands. `bucket lifecycle remove` and
`bucket feed enable` did the same. Reading the other commands showed it in `retained release` and `coordinator add`.

## Cause

Each returned the error of a later read or wait as that of the whole command.

## Fix

Such an error no longer carries the code of the failed request, so the exit code is 1. The tester's script then found
no contradiction in 60 commands.

## Tests

The tests whose names end in `DoesNotDenyItsEffect`, in `cmd/zalstore` and `test/regressions`. Each failed on the old logic.

## Cost

None.
