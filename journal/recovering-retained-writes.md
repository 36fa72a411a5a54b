# Recovering the writes that a restored backup lacks

## Problem

The manual told the operator to list the retained replicas and join the pieces of an upload. With part 1 in the backup
and the rest after it, that gave 12 of 18 MB, and every command succeeded: the list held only dead replicas, and part 1
was live in an open upload. Listing the live ones too would not have been enough. A footer names a chunk's upload, part and
index, but nothing on the volumes said where a part ends or which parts the completion listed. An upload that was still in
progress looked exactly like a finished one.

## Evidence of completion

The options were compared by reasoning, and the last two were built.

| Option | Outcome |
|---|---|
| Guess from the sizes: a short last part ends the upload | No proof. Part sizes are free, and parts arrive in any order. |
| Mark the last chunk of a part in its footer | Free, and proves a large put. It says nothing about the list of a multipart completion, and a repair copy takes its footer from the metadata, so it would lose the mark. |
| The leader sends the applied completion to the volumes | Proves the outcome too, but is lost in an election after the client was acknowledged, and needs its own repair and deletion. |
| The client commits a completion record as one more chunk, before the completion | Chosen. It is durable on 3 volumes before the acknowledgement, and repair, drain and deletion need no new code. It also keeps the headers. |
| The operator supplies the ETag | Chosen for data of cluster version 0, which has no record. An ETag covers every part's MD5 and their number. |

A record proves that a client asked to publish these bytes, not that the completion applied. That is as much as the
replica of a single chunk proves, so both end in the same place: a separate bucket. A record costs one small transaction
per object of several chunks, and nothing for a photo.

Two completions of one upload can list different parts. If the loser's record stayed, recovery could produce its shorter
object. The record's chunk index is therefore a checksum of its part IDs, and the completion frees a record with another index.

**Wrong guess.** That index needed no change to validation, we thought. `Prepare` bounds chunk indexes at 16,384, so
nearly every record was aborted, and the first test run failed on each large put.

## Resuming

A cursor file would save the second scan, but an upload's chunks are spread over the whole range of transaction IDs, and
the file could disagree with the cluster. The name of a copy is a function of its write instead, so a repeated run lists
the footers again and copies only what is absent. The chunks of uploads are held in memory until the scan ends; single
chunks are not.

## Returning objects to their keys

Deleted, overwritten and refused writes are retained like live ones, so only the operator's list moves an object back. The
move deletes the copy. With a plain copy, repeating an interrupted command would bring back a key that its owner had
deleted in between.

## Completing an upload whose part is lost

Restored metadata can name an attempt at a part that has since been freed. The completion then replaced a readable object
with an unreadable one.

| Option | Outcome |
|---|---|
| `Apply` looks for damage marks | Blind until the audit ends, and even before the volume registers, when the restored state calls it healthy. It needs cluster version 1, and reads up to 25,000 rows in `Apply`. |
| The client asks the volumes | Another round trip for every completion, and old gateways would not do it. |
| The leader requires an unmarked replica on a serving volume (chosen) | Works at version 0. It reads rows only while 3 or more volumes are out of service or have marks. |

## Following the procedure

The rewritten procedure was followed on 3 coordinators and 5 volumes, as real processes of an unprivileged user, with one
volume and one bucket that were newer than the backup. It recovered all 204 later objects, and a second run copied none.
It has not been timed at scale.
