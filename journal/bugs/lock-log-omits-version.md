# The log did not name the version of a lock

Found by independent testing of 239141b4.

## Symptom

After a restore, the manual has the operator repeat the lost locks from the leader's log. The record of a `PutObjectLegalHold` without a version ID, which
is the usual request, named only the key. After an overwrite, its repetition would hold another version.

## Cause

The record described the request, and not its outcome.

## Fix

The record has the outcome's `version_id`.

## Test

`TestLeaderLogsAdministrativeChangesAndDirectDeletes`.
