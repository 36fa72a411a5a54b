# Exit codes denied what had happened

Found by independent testing of dc80f07. `rm` of a directory exited with 0 after 30,000 of its keys had been deleted. An
interrupted `rm -r` exited with 5, "completely or not at all", after a partial effect. `mirror --once` exited with 4,
"no effect", after 993 copies.

## Cause

`rm` took an empty, truncated page for an empty directory. The other two returned the error of one request as that of
the whole command.

## Fix

`rm` reads further pages. Once they may have changed something, `rm -r`, `rm --all-versions`, `undelete` and `mirror`
report a failed request with code 1.

## Tests

`TestRemovalOfADirectoryFailsBehindAnEmptyPage` and `TestRecursiveRemovalWithUnknownOutcomesIsAPartialEffect` in
`cmd/zalstore`, and `mirror.TestRunWithFailingKeyDoesNotClaimToHaveHadNoEffect`.

## Cost

None.
