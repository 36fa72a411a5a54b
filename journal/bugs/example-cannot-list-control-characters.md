# One key stopped the photo service's legal holds

Found by independent testing of 239141b4.

## Symptom

A user uploaded `bob/a\x01.png` with the credentials for their prefix. `hold-account bob` then failed without holding any version. After `EventsLost`, the
worker repeated its listing for ever, and made no missing thumbnail for any user.

## Cause

XML cannot hold most control characters, and the Go SDK, unlike boto3, does not ask for `encoding-type=url` by itself.

## Fix

Both listings ask for it and decode the keys. The SDK's paginator would send the encoded `NextKeyMarker` back, so the listing of versions has its own loop. It held
each of 1,100 versions of such keys once.

## Test

`examples/photo-service/run` uploads such a key before the worker's listing and the hold.
