# An old disk that lacks only deletions

## Problem

A volume is audited, and then sweeps for dead replicas, if its log position is below that of a committed vote. Deletions
do not advance that position. A disk image from before some confirmed deletions therefore passed as current, and kept the
replicas until the scrubber reached them, up to a week later. No test saw it, because the scrubber passes a small volume
within seconds. The regression test puts 80 MiB in front of the dead replica.

## Options

Only the last was built. The costs of the others are computed, not measured.

| option | verdict |
|---|---|
| sweep at every start | A rolling restart would read 9 billion footers and look up as many rows. |
| compare the volume's replica count with the metadata's | No new state, but unpublished commits and missing replicas hide as many orphans. |
| log a record per deletion, and raise the required position | A full disk must still delete. It would also cause an audit, which scans all metadata although nothing is missing. |
| one count of confirmed deletions | A new leader can fill a repeated batch from the other queue, so equal counts can mean different entries. |
| the position in each deletion queue | Chosen. The metadata already has the positions, so its format is unchanged. |

The leader sends the positions with every delivery, and an empty delivery once per epoch and term. Comparing them at
registration would miss a disk that is swapped between its confirmation and the `DeletionsDone` entry.

The volume writes one more state file per delivery, of which there is one a second unless a full batch is due. A missing or
corrupt file costs one sweep, so a volume from an earlier release sweeps once.
