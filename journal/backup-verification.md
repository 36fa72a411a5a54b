# Verifying a backup with the restore's own code

**Problem.** Verification scanned the rows, and the restore checked every block. One flipped bit in a Bloom filter of the
source gave a backup that verified and did not restore. Any second list of checks would drift from the first in the same way.

**Options.** Only the last was built.

1. Add the block check to verification. It fixes this input and leaves the two lists.
2. Restore into a temporary directory. It needs the backup's size again, 300 GB at Zalvora's scale.
3. Restore into a file system in memory whose files refer to sections of the backup. Chosen. Only the probe and the fence
   of the old cluster are left out, because they depend on the network and not on the file.

The earlier adapter found a section by its file name. A restore opens a second Pebble directory with the same names and
renames the first, so the reference is now the content of the placeholder file. Compactions are off during a restore, or
they would rewrite tables into memory.

Verification also decodes every row, and the restore does not: in a disaster, a store with one bad row is better than none.
Both compare the store's applied index with the header's, because Pebble opens an older state if its manifest ends in damage.

A file whose own checksum is right but which fails verification was damaged at its source, so `backup` tries the next
coordinator. A test flips a bit at every 29th byte of a checkpoint and corrects the file's checksum; whatever verifies must restore.
