# Undelete, and who may remove a version

## Problem

Versioning only keeps the data. With S3's operations alone, undoing a deleted album takes a script that is written during
the incident and races with the application. And versions protect nothing if the key that made the mistake can remove them.

## How a key is restored

| option | cost per deleted key | verdict |
|---|---|---|
| Remove every version after the time | one command per version | Rejected: a wrong time loses photos. |
| Always copy the earlier version | one read and 3 written replicas | Built, as `--keep-markers`. The history stays complete, so the undelete can itself be undone. But the version ID and the date change, and a million photos of 400 KB need 1.2 TB (calculated). |
| Remove markers if only markers follow the version, else copy | one lookup, and one command per marker | Chosen. It needs no space, but the history forgets the delete. |

For 200 photos of 400 KB, removing the markers took 23, 30 and 35 ms, and copying 115, 125 and 130 ms. For 2,000 on a
busy machine, they took 0.4 to 0.8 s and 1.7 to 4.0 s ([runs](runs/features.md)).

- Every step has the condition that the key's latest version is still the listed one. `IfAbsent` was the first idea, and
  misses a second delete. Removing a marker first seemed to need no condition, but `null` can name a marker in the listing
  and a new photo a moment later.
- The condition covers only the time since the listing, and a large prefix takes long to list. `Until` covers the time
  since the start, and so also keeps the run within its preview. It first compared the local clock with the cluster's
  dates, and then used version IDs ([review-of-versions-and-expiry.md](review-of-versions-and-expiry.md)). Now the caller
  must name it, and it is checked against the cluster's time ([undelete-skips-overwrites.md](bugs/undelete-skips-overwrites.md)).
- A repetition recognizes its own copy by ETag, size, headers and checksum. A multipart object is copied part by part,
  or its ETag would differ and every run would copy it again.
- A prefix needs `--at`. Otherwise every photo that its owner had ever deleted would come back.

## Erasing

A listing is newest first. Deleting in that order makes each older version current for a moment: a CDN could cache a
deleted photo, and the feed would report puts. `DeleteAllVersions` deletes a key's latest version last.

## Grants

| route by which a read-write key could lose history | decision |
|---|---|
| DeleteObject or DeleteObjects with a version ID | needs `delete-version` |
| The version ID `null`, which the first release accepts | still allowed without versioning. `Apply` checks that, because a check in the gateway would race with enabling it. |
| Suspending, or a lifecycle rule | needs `administer` |
| Tagging a noncurrent version so that a rule matches it | needs `delete-version`. A current version can be tagged and then deleted, so a rule with a tag trusts every writer. |
| Deleting the bucket while it is empty, and creating it again | needs `administer`. The first implementation missed this. |

Bucket policies moved from `configure` to `administer`: the upgrade would otherwise have let every existing key publish its
bucket. Putting all of this into `configure` would have needed no new action, but existing keys have that one.

## A failure that small tests missed

`TestUndeleteKeepsConcurrentWritesAcrossAnElection` passed with 600 keys. With 60,000, `Undelete` saw only 40,400 and
reported no error. The listing of versions then continued a full page after the last deleted row that it had walked, not
after its last entry. With that fixed, the same run saw all 60,000, and every key had the expected content.
