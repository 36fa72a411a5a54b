# Browsers read a probe as status 200

Found by independent testing of the first fix of [delayed closes](late-write-after-delayed-close.md), which caused it.

## Symptom

A gateway was killed while 5 uploads waited. Chromium and Firefox reported 200 for up to all 5, and the keys were
absent.

## Cause

To learn whether its client was connected, a write sent bytes of `HTTP/1.1 ` before its commit. The guess that an
incomplete status line means nothing was wrong: browsers complete it.

## Fix

The probe is removed.

## Test

`TestS3/TestWriteSendsNothingBeforeItsStatus`.

## Cost

A lost close goes unnoticed again.
