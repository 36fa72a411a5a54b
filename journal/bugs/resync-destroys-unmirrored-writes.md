# A resync destroyed writes that had never been mirrored

Found by independent testing of 33daf671. The manual's return from the second site was `mirror --resync` in the other direction. The first
site's last acknowledged writes had not been mirrored before its failure, so that command deleted or overwrote their only copies.
The automatic comparison after an expired cursor did the same to writes at the second site, if the original mirror was started again.

## Cause

A listing took every difference for an outdated copy. The checkpoint proves that the source has lost nothing that the mirror has copied, but
says nothing about other writers of the destination.

## Options

| Option | Verdict |
|---|---|
| Mark the mirror's copies with a header | Not built. Readers would see it, and existing copies lack it. |
| Trust objects that are older than the mirror's last write | Not built. One mirrored event after a foreign write makes that write seem old. |
| Exempt an expired cursor, whose source is intact | Rejected. A mirror that restarts with its site after a failover takes exactly that path. |
| Refuse each conflict in its visit, and copy the other keys | Not built. Events run beside the listing, so the mirror's own copy would conflict with the key's next change. The backlog also holds only 10,000 keys. |
| Compare first without writing, unless the destination keeps versions | Chosen. |

`restartListing` is the only way to a listing of a destination that may have objects. Details that the first design lacked:

- A refused resync must leave the state file, which may hold the evidence of a rollback. The first save therefore follows the comparison.
- The cursor is taken after the comparison. One from before could expire meanwhile, and start the next comparison for ever.
- Versioning does not keep replaced tags, so such a key is copied. The state file records that a listing relies on versions, and a resumed
  run checks that again.
- ETags and checksums differ for equal content, for example after a copy through S3. The comparison reads the bytes.

## Tests

`mirror.TestListingStopsAtConflictsUntilTheyAreDiscarded`, `mirror.TestListingKeepsConflictsAsVersions` and
`mirror.TestResumedListingStopsAtConflictsAfterVersioningWasSuspended` fail without the rules. `test.TestReturnToTheFirstSiteKeepsUnmirroredWrites` runs the
command through both kinds of destination. `spec/mirror` has counterexamples for a resync, an expired cursor and a resumption without the check.

## Cost and limits

Without versioning or `--discard-conflicts`, a mirror that has missed a delete or an overwrite needs an operator, and a resync without conflicts
reads both buckets twice. An ordinary event still overwrites its key, so a destination must have no other writer while its mirror
runs. A suspension of versioning during a run is noticed only at the next start.
