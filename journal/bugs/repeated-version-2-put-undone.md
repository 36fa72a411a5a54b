# An abandoned put undid a repeated Version 2 put

Found by independent testing of the fix of [Version 2 URLs](version-2-urls-drop-conditions.md), which caused it.

## Symptom

A key had content A, and a put of B was staged and abandoned. A put of A through a Version 2 URL got 200, and the key
then had B in 5 of 5 runs.

## Cause

That 200 followed a refused put and a comparison. A refused write aborts no earlier transaction (R4).

## Fix

The comparison now precedes the commit, and the put really replaces the equal object. If the key changes meanwhile, the
put gets 503, and its repetition decides.

## Test

`TestS3/TestRepeatedVersion2PutIsAWrite`.

## Cost

One lookup per Version 2 put.
