# The mirror

## Problem

A second site must follow a bucket at thousands of changes a second, through failures of either side and of the mirror.
Its worst failure is to carry a loss at the first site over to the only other copy.

## Replaying events or visiting keys

An event has no content, and the version that it names may be gone when its turn comes. The mirror therefore treats an
event or a listed key only as a reason to copy that key's current state. With one visit per key at a time, repeats and
merges are harmless, and the listing can run beside the feed. The usual order, listing first and then the feed, would need
the feed to hold all events of a copy that takes days.

## What the state file holds

| Option | Effect of one slow or refused key |
|---|---|
| Finish each page of events, then save its cursor | A video stops all photos behind it. |
| Save the cursor before the oldest unfinished event | Others continue, but the cursor stays and finally expires. A restart repeats everything since. |
| Save the latest cursor and the unfinished keys | It takes one of 10,000 slots. Chosen. |

Only the last was built.

## Not destroying the copy

- An expired cursor starts a comparison by itself, since the source is intact. A cursor of another cluster or feed stops
  the mirror, since a comparison would then delete what a restore has lost. Either comparison
  [keeps or lists what only the destination has](bugs/resync-destroys-unmirrored-writes.md).
- The cursor is not enough. A running client follows a restored cluster, so a key that was pending would be read there,
  found absent and deleted before the feed's reader noticed. A visit that finds another version than its event's now checks
  the feed's ID first. That costs one more read, for hot keys only.
- Equal ETags do not show a change of headers or tags, so a comparison also reads both objects' headers.
- A bucket that is mirrored onto itself would loop and undo writes. The first check compared creation dates, and its test
  failed through S3, which rounds them to seconds; two buckets that one script creates can share a second. The mirror now
  begins an upload in the destination and looks for it in the source.

## The S3 client

The AWS SDK adds 8 MB to a binary of 54 MB. The mirror sets stored headers and tags verbatim through its middleware, and
streams each body once, signed by its MD5 instead of a SHA-256. It was also run against MinIO 2025-01-20: 1,503 objects,
a change of tags, a delete, and a `--resync` that copied nothing.

## Lag

All runs are `tools/measure-mirror --faults` at 10,000 puts/s of 4 KB on a shared 32-core machine, and all ended identical.

| Data on | Load average | p99 through the Go client | p99 through S3 |
|---|---|---|---|
| a shared disk | 289 and 183; the source accepted only 7,900 and 4,700 puts/s | 15.2 s | 16.2 s |
| memory | 33 and 43 | 2.4 s | 14.1 s |
| memory, with 512 MiB between garbage collections | 42 to 47 | 0.9 s, 0.3 s | 6.0 s, 2.0 s |

Through S3, collections took 22% of the mirror's CPU time, about half of it in scanning the workers' stacks, which the SDK's
middleware makes deep. Three alternating runs of 6 s at 4,000 puts/s, without and with the headroom: 1,214, 1,242 and 1,280
against 811, 830 and 786 µs per object. The median lag fell from 0.09 to 0.03 s. The largest sample was worse in two of the
three runs (0.56, 0.44 and 0.36 against 0.73, 1.13 and 0.33 s), which was not investigated.

S3 still costs the mirror twice the CPU of the Go client, 6 cores at this rate, and adds a gateway. A client written on
`net/http` without the SDK was not tried.
