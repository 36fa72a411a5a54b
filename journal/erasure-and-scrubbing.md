# Erasing and scrubbing under load

Both jobs were fast on an idle volume and never finished on a busy one. Reclamation started each pass at the newest
segment and stopped after 30 s. The scrubber followed ascending IDs, and new replicas arrived faster than it read them.
Removing a small record freed nothing while another record shared its page.

## Order of reclamation

Oldest first alone would put aborted writes, which have 5 minutes, behind hours of mass deletion. Visits alternate between
the newest segment and the one that has waited longest.

## Shared pages

| option | verdict |
|---|---|
| overwrite the record with zeros | a torn write damages its neighbours |
| a page for each record | 8 KiB for a 4 KiB thumbnail with its footer |
| compact every segment that has any garbage | 1 GiB for one deletion |
| move the neighbours on the record's pages | a moved neighbour leaves its own bytes on its other page, where they outlive its later deletion |
| move the whole chain of records that share pages | chosen |

A chain was as long as a batch, up to 1 MiB. A batch now starts a new page whenever the padding is at most 1/32 of the
chain, which bounds a chain near 128 KiB and costs at most 3% of the space of small records. Moves wait for 10 minutes, so
that one serves all deletions from an album. Nothing records which pages are dirty across a restart: a gap between live
records is always a former record, and the rest of a chain's last page is read and compared with zeros.

The first test still found 11 of 24 removed records after a simulated power loss. Holes in the active segment were synced
only with the next put. The reclaimer now asks the writer for a sync.

`TestErasureKeepsUpWithThePeak -scale-divisor 1` runs 12,000 segments on a simulated disk with 20 ms syncs, under 250 puts
and 62 removals a second for 30 minutes. Its records have 40 bytes, so every removal moves a chain, and it says nothing
about bandwidth. The oldest garbage was 10 minutes 21 s old, of which 10 minutes are the delay.

## The scrubber's pass

| option | verdict |
|---|---|
| descending IDs | needs no stored end, but on a growing volume a replica can be first in one pass and last in the next |
| a fixed last ID per pass, stored with the cursor | chosen |

The rate covers the volume's largest size during the pass in 6 days, and the time of the reads counts towards each pause.
Scrubbing, compaction and `fsck --deep` read with `O_DIRECT`. Evicting the pages first would also evict those that gets use.
