# The rate of DeleteObjects

## Problem

On a busy machine, DeleteObjects removed 1,300 keys per second. An access key could run 64 deletes at a time, which
[protects other keys](hidden-queues.md) from a flood. A delete takes a position, a round of calls to volumes, a log entry and a sync of
marks. Concurrent deletes share all four, so the rate was 64 divided by that latency, however idle the cluster was.

## Options

| option | verdict |
|---|---|
| One command for all keys | Not built. It needs a new cluster version, and positions in 1,000 queues at once (R23). |
| A higher bound for everyone | Not built. The bound of 64 already raised another key's p99 by 1.2 to 1.4 times. |
| **1,024 while no other access key is active on the gateway, and otherwise 64** | Chosen. XML work and busy objects are limited in the same way. |

The bound is a sum of weights. The client refuses the 257th concurrent write of an object, so a request for 1,000 versions of one key would have
failed. An entry therefore weighs as much as its request has entries for its key, up to 16. A delete gets its goroutine only once it has its
weight, because 16 requests would otherwise hold 16,000 stacks.

## Result

    go test -tags scale ./test/scale -run TestBulkDeleteRate -v -bulk-keys 20000

Three alternated runs on an idle machine of 32 cores, with 3 coordinators, 6 volumes and one gateway on one disk. The new binary
also has cheaper marks. With only this change, one run on 4 busy cores gave 12,800 and 20,300 keys/s instead of 5,900 and 6,100.

| thousands per second | third release | new |
|---|---|---|
| deleted keys, one request at a time | 7.2; 7.4; 7.7 | 23.4; 24.7; 24.6 |
| deleted keys, 4 requests at a time | 7.6; 7.9; 8.2 | 37.1; 39.6; 38.1 |
| puts of 4 KB, 256 at a time | 9.4; 9.5; 9.7 | 11.0; 11.4; 11.1 |

Beside another access key, the rate is as before. The Go client's `DeleteAllVersions` and `Undelete` still run 64 deletes at a time. The effect of
a sole key's deletes on the users of other gateways was not measured. It is bounded as that of 1,024 concurrent puts is.
