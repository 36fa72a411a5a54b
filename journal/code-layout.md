# The code layout and the ID types

## Problem

`internal/` had 30 sibling packages, `metadata` 54 files with a type of 90 methods, and `consensus` 39 files. A new mutation
needed an entry in five switches with silent defaults. The fault suite replaced source text, so no file could move. Many
new commands were about to be added, by several changes at once.

## Decisions

The packages are grouped as [docs/architecture.md](../docs/architecture.md#packages) shows. `retry` and `monitor` import
`rpc`, which imports `base/buffer`, so `base` cannot be a single layer; the layering test now takes the innermost listed
package. Inside `admin` it no longer prescribes an order, because the compiler already refuses cycles.

The cluster, volume and transaction IDs were aliases of integers, because the protobuf generators emit only plain types.

| option | cost |
|---|---|
| distinct types, converted at every use of a generated field | a conversion at hundreds of call sites, each of which would again accept any integer; not built |
| a patched generator | a fork of two plugins; not built |
| a step after `protoc` that retypes fields by the suffix of their name | 50 lines; about 70 hand-written lines needed a conversion, nearly all in codecs and tests |

The third was chosen. Protobuf's reflection accepts named integer types, since it looks only at their kind. Two things do
not, and both were in tests: `protoreflect.ValueOf` and the argument scanner of `datadriven`. `require.Equal` compares types
at run time, so the compiler missed three assertions, which then failed.

## Cost

a603ce5 against the restructured code with the cluster version, alternately, five times each, on an otherwise idle 32-core
machine. Both used a603ce5's generator, through S3 in a closed loop, and no request failed.

| ops per server core-second | a603ce5 | restructured |
|---|---|---|
| 4 KB, 2,048 in flight, 3% deletes, 10 s | 7,238; 7,002; 7,189; 7,170; 7,398 | 6,988; 7,046; 7,468; 7,307; 7,247 |
| 400 KB, 256 in flight, 4 s | 496; 668; 812; 808; 817 | 593; 796; 836; 784; 811 |

The medians differ by +0.8% and -1.5%, inside the ranges. Decoding each entry once gains nothing that this can show. The first
400 KB runs of both are slow, probably because the host had not yet backed the disk and the memory.
