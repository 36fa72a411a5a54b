# One unreadable version made `undelete` restore no key

Found by independent testing of 073afa6. It was a regression: dc80f07 restored the other 20 keys. The key had been put again with
equal content, and all 3 volumes of its earlier version were down.

## Cause

The comparison of content also runs in the preview. The dry run returned the skipped key as an error, which ended the command.

## Fix

A dry run only counts the key as `skip-unreadable`. The real run restores the others and then fails, also if only that key is left.
The tester's script then restored 20 of 20 keys.

## Test

`TestUnreadableVersionOfEqualContentDoesNotStopUndelete` in `cmd/zalstore` failed on the old logic.

## Cost

None.
