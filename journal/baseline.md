# The baseline

Commit `39445c74848dd092e6e060a90228546efbee9571`, tagged `baseline`, is the first one on which the main job was
checked from start to finish. Later versions are measured against it. In a clone without the tag,
`git tag baseline 39445c7` restores it.

It was built with the final targets in mind: it already batches at every hop, caches chunks and rows, pools buffers
and combines TLS records into large writes. Nothing in it had been profiled.

## Figures

One otherwise idle 32-core AMD EPYC virtual machine with one virtual disk ran 3 coordinators, 6 volumes, 3 gateways and
the generator. Every run used a fresh cluster, 12% puts and 88% skewed gets. Cells hold all three runs, in order.

    scripts/with-cluster zalstore bin/zalstore bench --interface s3 --size 4KB --duration 8s --keep

| closed loop, 256 in flight | ops/s | ops per server core-second | put p99, ms | get p99, ms |
|---|---|---|---|---|
| S3, 4 KB | 40,583; 47,212; 48,572 | 1,981; 2,203; 2,255 | 34; 24; 24 | 12; 10; 9 |
| S3, 400 KB | 4,556; 7,185; 7,793 | 254; 411; 472 | 905; 1,516; 1,212 | 28; 32; 35 |
| Go client, 4 KB | 83,364; 81,838; 82,107 | 7,620; 7,448; 7,658 | 17; 17; 18 | 5; 5; 5 |
| Go client, 400 KB | 7,087; 8,061; 8,309 | 927; 1,101; 1,112 | 1,557; 1,286; 1,327 | 10; 10; 11 |

The Go client's own CPU time is in the generator, so its rows are not comparable with the S3 rows per core.

With a SIGKILL of the leader after 4 s and of one volume after 7 s (`--rate R --keys 1000 --verify-all`, S3):

| open loop | errors, wrong answers | slowest put, ms |
|---|---|---|
| 4 KB, 20,000 ops/s | 0 in every run | 660; 672; 672 |
| 400 KB, 2,000 ops/s | 0 in every run | 709; 598; 602 |

`aws s3 cp` uploaded the 26 JPEG files of Go's `image/testdata` and downloaded identical bytes after a SIGKILL and
restart of all 12 nodes.

## What the figures said

- The first 400 KB run on a new machine is the slowest. Volumes write through the page cache, and this virtual machine
  pays for each page that it touches for the first time.
- At 400 KB the closed loop queues puts behind the disk, so its put p99 says nothing about the open-loop limit.
- At 4 KB the gateways take 12.8 of 21.5 server cores: 270 µs per request, against 33 µs for `net/http` alone.
