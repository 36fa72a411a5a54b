# `rm --all-versions` made deleted photos current for a moment

Found by independent testing of dc80f07. While versioning was suspended, the application deleted keys that the command
had already listed. The feed then had puts of their earlier versions.

## Cause

The command removed `null` without a condition, and that ID named the new delete marker by then.

## Fix

A null version is removed only if it is still the listed one. A noncurrent version may also have been promoted since the
listing, so its delete requires that the latest version is unchanged. If it is not, the key's remaining versions are
removed one at a time, oldest first.

## Test

`client.TestDeleteAllVersionsKeepsANullMarkerThatFollowsItsListing`.

## Cost

A key that changes during the call is erased without concurrency.
