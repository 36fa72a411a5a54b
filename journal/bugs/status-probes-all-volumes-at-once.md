# `status` probed all volumes at once

`status` opens a TLS connection to every volume and sends it 16 KiB. All cells started their probes together, under one timeout of 3 s that was meant for
1,000 volumes. With 16 cells of 188 stub volumes on 4 cores, the command took 3.05 s, and its probes just finished. A slower machine or link would report healthy volumes as
unreachable and exit with 1: the payloads alone are 49 MB, or 3.9 s at 100 Mbit/s.

A longer timeout would not help, because a dial has its own of 3 s. Probing a few cells at a time would add 3 s for each group of cells with one silent volume.
A `routing.VolumeProber`, which all cells of a command share, now runs at most 512 probes at once, and each probe's timeout begins at its start. If none of
3,000 live volumes answers the command's machine, it takes 18 s instead of 3.

`TestProbesOfManyCellsFailOnlyForSilentVolumes` has a client that completes one handshake in 2 ms, and fails without the limit.
