# A reinstatement dropped a lock that the metadata had

Found by independent testing of 59fc4a98.

## Symptom

Versions with a legal hold or compliance retention were converted to stripes or drained after a backup. After its restore, `retained reinstate` put their content back with
its headers and tags, but without a lock. `retained release` then needed `lock discard` of the originals, which left the content unprotected.

## Cause

The lock came only from the operator's line. The design had considered later writes, whose locks are lost, and not lines that replace a version with its own content.

## Fix

If the current version has the line's ETag, the new one also gets its legal hold and, unless the line has a retention, its unexpired retention. A lock that changes
during the copy refuses the line, as changed tags do.

## Test

`TestReinstatementOfMovedObjectKeepsItsLock`.

## Cost

A later write of the same content inherits the lock too. Each line takes two more lookups. A noncurrent version cannot be reinstated in place, so the manual has
the operator store its copy with a lock before `lock discard`.
