# Chunks with one replica waited behind other damage

Found by independent testing of dc80f07. After 2 old disks had returned, chunks with one readable replica were repaired
in the order of the table.

## Cause

Only the jobs for lost volumes had priorities.

## Fix

A pass over the damaged replicas first replaces one of each chunk that lacks two. The rest of the pass ends early when
the counter finds further such chunks.

## Test

`regressions.TestChunksWithOneReplicaAreRepairedFirstAfterOldDisksReturn`.

## Cost

Each pass reads the table twice.
