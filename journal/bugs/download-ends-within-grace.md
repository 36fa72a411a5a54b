# A short outage ended the download of a replaced version

Found by independent testing of dc80f07.

## Symptom

After an overwrite and 1 s of connection resets, an open download failed with "no longer readable", 10 minutes before
its replicas were freed.

## Cause

After one failed read the client repeated the lookup, and took the missing row for missing replicas.

## Fix

It retries the known replicas for as long as for a current version, unless all of them are missing. A get that has not
returned still starts over at once.

## Test

`TestDownloadOfAReplacedVersionSurvivesAShortOutage`.

## Cost

None.
