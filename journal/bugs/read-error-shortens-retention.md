# A read error during a move shortened the retention

Found by independent testing of dc80f07. A volume got read errors while it moved to a restored cluster. Its next start
erased 50 of 50 later writes, with no release.

**Cause.** The bound of the retention was the highest ID in the index, which lacks the records of extents that the start
could not scan.

**Fix.** A volume with unscanned extents retains all IDs, until a start has scanned everything and sets the bound. It
reports those extents, so `retained recover` fails, the release is refused and `fsck` calls no key lost. A dismissal
uses the same code.

**Tests.** `TestReadErrorsDuringMoveDoNotShortenRetention`.

**Cost.** Such a volume frees nothing until that start or the release.
