# Metadata damage that passes every checksum gives wrong answers

Found by earlier reviews and checks ([damage-to-every-file.md](damage-to-every-file.md)). **Open.** An older table of the same size,
copied over a newer one, returned the old value.

**Cause.** A block's checksum does not name its file, and one coordinator answers each lookup. R19 finds the difference only later.

No fix was built. By reasoning, a hash of each table would have to be stored durably, and be checked again whenever the file's
modification time changes. Other damage that passes the checksums needs every lookup to be answered by two coordinators.

**Test.** `metadata.TestTableReplacedByOneOfEqualSizeIsDamage`, expected to fail.
