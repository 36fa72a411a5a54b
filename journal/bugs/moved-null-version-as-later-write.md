# The copy of a noncurrent null version was listed as a later write

Found by independent testing of dc80f07. A photo from before versioning had moved after the backup, and its key was
deleted after the restore. Its lines lacked `noncurrent_version_id`, and reinstating one brought the key back.

**Cause.** The repair copy of a current null version names no version, so nothing matched it with that version.

**Fix.** A single replica with the content of the noncurrent null version counts as its copy if the key's latest version
is newer than the replica. Otherwise it may be a put that reverted the key.

**Tests.** `TestMovedNullVersionOfDeletedKeyIsNoLaterWrite`.

**Cost.** Up to two more lookups for each write with a single replica.
