# A listing of versions repeated a key

Found by independent testing of dc80f07.

## Symptom

In a bucket without versioning, the last key of a page was listed again if a large or empty object replaced it before
the next page.

## Cause

The next page resumed at the versions with IDs below its marker. Without versioning, a later object can have a lower ID.

## Fix

In such a bucket a page resumes after the marker's key, and does not read the table of noncurrent versions.

## Test

`TestVersionListingYieldsAReplacedUnversionedKeyOnce`.

## Cost

None.
