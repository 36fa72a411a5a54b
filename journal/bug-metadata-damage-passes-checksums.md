# Metadata damage that passes every checksum gives wrong answers

Found by earlier reviews and checks ([damage-to-every-file.md](damage-to-every-file.md)). **Partly fixed.** An older table of the same size,
copied over a newer one, returned the old value.

**Cause.** A block's checksum does not name its file, and one coordinator answers each lookup. R19 finds the difference only later.

**Fix.** A running coordinator keeps each table's size and the hashes of its first and last 4 KiB. It compares them when it opens the
table, and after any read if the modification time has changed. The time alone was rejected as evidence, because `touch` would then
fail every store. A hash of the whole table was rejected because each start would read the whole store.

**Open.** A store that is changed consistently, as by another program that uses Pebble, cannot be told from a correct one by its own
coordinator. Only a second coordinator's answer to every lookup would show it, which was not built. A recount at every start
was tried and not kept: it found the missing row within 5 s in a small store, but the coordinator still answered wrongly after 0.5 s.

**Tests.** `TestTableReplacedByOneOfEqualSizeIsDamage` and `TestOpenTableIsDamagedByReplacementButNotByNewModificationTime`.
`TestCoordinatorWithoutRowDoesNotReportItsKeyAsAbsent` is expected to fail.

**Cost.** One `fstat` per read of a table, and 8 KiB of reads per table at the start and at each open. Neither was measured.
