# The mirror kept a key that was deleted during its copy

Found by independent testing of dc80f07. The mirror fell behind the feed while it copied a video, and the video was
deleted meanwhile. The destination kept it, and the mirror reported no lag.

## Cause

The comparison that replaces lost events visits the keys of both listings. Neither had the key, because the copy
completed later.

## Fix

`restartListing` queues every visit that is in progress again.

## Test

`mirror.TestKeyThatIsDeletedDuringItsCopyIsVisitedAgainAfterLostEvents`.

## Cost

One more comparison for each of those keys.
