# The photo-service features, tried as a user

## Problem

Versions, the feed, the mirror, public reads and expiry each had tests, but nothing used them together or timed them
through each interface. The dashboard's queries had only been parsed, and no node had run as it would in a container.

## The example

| option | verdict |
|---|---|
| A Go test with the test cluster's helpers | Not built: users could copy none of it. |
| One program with boto3 | Not built: an S3 access key cannot read the feed. |
| A shell script with the CLI, the AWS CLI, curl and nginx, and a small Go application | Chosen. It takes 26 s on 2 cores. |

Thumbnails have a bucket of their own, without versioning, so the worker does not see its own events. It acts on a key's
current state instead of the event, and so handles undelete, expiry and erasure without code for any of them.

The first worker followed the feed with the Go client, so the program that decodes untrusted images held `client.secret`, which
can erase every version. It now receives [notifications](notifications.md) and has an S3 key, and the run takes 46 s on 3 busy cores. A listing after
lost events can outlast a request, so the worker answers at once and records the need in a file. Listing at every start would need no
file, but costs a full scan for each restart.

Erasure does not propagate: a versioned destination only gets delete markers. That also protects the copy from a
mistaken erasure, so the guide erases on both sites.

## Findings

- `mc mirror --preserve` needed no change in the gateway. `Expires` is lost because `mc` does not send it. `mc diff`
  reported keys that were copied within the second of their upload, because our listings have whole seconds.
- The dashboard took the maximum over all coordinators, each of which has its own view of the volumes. It now shows the
  leader's. Its queries are tested against Prometheus. It has never been loaded into Grafana, which was not available.
- Eight nodes ran in their own network, mount and PID namespaces, as PID 1 and an unprivileged user on a read-only root.
  A coordinator and two volumes returned at new IP addresses, and `fsck --deep` was clean. Without `--failure-domain`,
  a volume's domain is its container's address. No container engine or memory limit was tried.

## Timing

[The runs](runs/features.md) have every figure.

| gap | cause | decision |
|---|---|---|
| `ls` and `watch` took 2 to 3 times as long as the Go client | The guess was one system call per line. | Writes are batched, which gained only 15%: for 105,910 lines on a busy machine, `ls` went from 1.51, 1.16 and 1.38 s to 1.18, 1.11 and 1.16 s, and `watch` from 1.20, 1.19 and 1.21 s to 1.02, 1.04 and 1.04 s. |
| Listing versions takes 8 times as long through S3 as in Go | Probably XML, on both sides. On a busy machine, `curl` got a page of versions in 13 to 30 ms, and one of objects in 9 to 22 ms. | Left. |
| Erasure is the longest operation, at about 12,000 versions per second | Each version is a command, and 64 are in progress. | Left. That limit protects [other callers](hidden-queues.md#floods) of a gateway; a higher one was not tried. |

A bucket without these features needs 1.3 to 1.9% more instructions in the metadata store than before versions and
expiry, against a limit of 3%. Its CPU times vary too much between runs to confirm that.
