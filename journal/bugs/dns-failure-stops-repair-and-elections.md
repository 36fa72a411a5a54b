# A DNS failure stopped repair and elections

Found by independent testing of dc80f07. While the name server was silent, no repair copy succeeded, and the loss of the
leader stopped the cluster.

## Cause

A process remembered only the names that it had dialled. A volume first dials a peer for a copy, and a follower first
dials the witnesses as a candidate.

## Fix

Every role, and the Go client, resolves the names of all known nodes in the background: within a second of learning one,
and then every 5 minutes. Volumes request a view every 5 s to learn their peers.

## Test

`rpc.TestFirstDialOfARefreshedHostNeedsNoDNS`.

## Cost

One lookup per process and host name in 5 minutes, and one view request per volume and coordinator in 5 s.
