# Metadata damage that passes every checksum gives wrong answers

Found by earlier reviews and checks ([damage-to-every-file.md](../damage-to-every-file.md)). **Partly fixed.** An older table of the same size,
copied over a newer one, returned the old value.

**Cause.** A block's checksum does not name its file, and one coordinator answers each lookup. R19 finds the difference only later.

**Fix.** A running coordinator keeps each table's size and the hashes of its first and last 4 KiB. It compares them when it opens the
table, and after any read if the modification time has changed. The time alone was rejected as evidence, because `touch` would then
fail every store. A hash of the whole table was rejected because each start would read the whole store.

**Open.** A store that is changed consistently, as by another program that uses Pebble, cannot be told from a correct one by its own
coordinator. A recount at every start was tried and not kept: it found the missing row within 5 s in a small store, but the coordinator
still answered wrongly after 0.5 s.

**Failed attempt: two coordinators answer each lookup.** The router asked a second member after the first, and repeated both until the
answers were equal. With 10 rows deleted from one of 3 stores, none of 100 lookups was wrong, but 80 failed, because two members cannot
tell which is right. The damage still lost a write: that member, as the leader, acknowledged a create-only put of an existing key, which
the others' rows refuse. Listings, access keys and the outcome of every write come from one store too. Closing the issue thus needs a vote on
every answer of every method, at a common index, which is another design. The attempt was not kept.

Its cost, in alternating runs of 5 s through the Go client, with 3 coordinators and 6 volumes on one busy machine:

| workload | one answer | two answers |
|---|---|---|
| uncached gets of 1 KB per second | 30,072; 40,796; 33,127 | 22,606; 28,823; 26,430 |
| coordinators' CPU time per get, µs | 16; 13; 18 | 26; 26; 27 |
| gets per second of one key with 12% overwrites | 17,449; 17,019; 16,502 | 8,753; 12,113; 9,607 |
| their p99, ms | 8.7; 8.9; 8.5 | 25; 17; 21 |

The cost alone would not rule it out. At 180,000 gets per second, a follower used 3.0 of 8 cores
([separate-machines.md](../runs/separate-machines.md)), so by extrapolation twice the lookups fit.

**Tests.** `TestTableReplacedByOneOfEqualSizeIsDamage` and `TestOpenTableIsDamagedByReplacementButNotByNewModificationTime`.
`TestCoordinatorWithoutRowDoesNotReportItsKeyAsAbsent` is expected to fail.

**Cost.** One `fstat` per read of a table, and 8 KiB of reads per table at the start and at each open. Neither was measured.
