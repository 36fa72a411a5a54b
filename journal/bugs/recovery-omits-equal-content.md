# A later write of the restored content got no line

Found by independent testing of dc80f07. A photo was edited and reverted after the backup, and a video was copied onto
itself with new metadata. The only line was the edit.

**Cause.** Every write with the ETag of the current version was taken for a repair copy of it.

**Fix.** A write is omitted only if it is the current version or precedes it, by upload ID or transaction ID. A repair
copy of a null version looks like the last replica of a put, so such a replica gets a line if its key has another
retained write. Two lines of a key with equal ETags and different headers are refused, like two different ETags.

**Tests.** `TestLaterWriteOfRestoredContentHasLine`.

**Cost.** Two more lookups for each recovered photo, and a listing for each repair copy of a null version.
