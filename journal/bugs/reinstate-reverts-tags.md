# `retained reinstate` reverted tags

Found by independent testing of dc80f07. The tag of a video changed before the backup, and a drain moved the video
afterwards. Reinstating it brought the old tag back, and a lifecycle rule deleted it.

**Cause.** The headers of the completion record, which are those of the upload, were preferred to those in the metadata.
A change of tags between `retained recover` and `retained reinstate` was reverted too, because the line carried the
headers.

**Fix.** The line of an object that the key still has carries no headers. `retained reinstate` then takes them from the
key, and compares them again just before it commits. A change within that last round trip is not noticed.

**Tests.** `TestReinstatementOfMovedObjectKeepsItsTags`.

**Cost.** Up to two more lookups for each line.
