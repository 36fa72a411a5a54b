# Why the rules R17 to R26 are worded as they are

These rules were designed against the faults of the first release, before they were built. Most had a small model that was searched exhaustively, and a
plausible first wording that lost data or collapsed under load. This file keeps the reasons that the files about their implementation lack.
[docs/protocol.md](../docs/protocol.md) has the present wording, and [spec/](../spec/README.md) the models that are maintained. The figures come from the design's prototypes.
Where the design stated only a condition, the reason given here was derived from it afterwards.

## R8: reads

- A row counts as valid through received entries that cannot write its key. Without that, one get in seven needs a second round trip, because followers learn the
  commit index late ([client-rounds.md](client-rounds.md)).
- The terms, the commit index and the voters must all come from replies to requests that were sent after the get began, and all replies must name one cluster.
- A 404, 304 or 412 is an answer too, so it waits for the round.

## R17: resuming without witnesses

A voter that has restarted may be on an old disk, and only the witnesses could have shown that. It therefore counts for a resumption only if it is not empty and the
operator vouches for its disk ([resuming-without-witnesses.md](resuming-without-witnesses.md)).

## R18: the cluster version

- The first release checks only the versions of entries, metadata and directories, and ignores unknown fields. The raise therefore changes those three, and a request that needs the
  new version gets a new RPC method.
- A lookup is checked against its caller's version when it is answered, not when it arrives. An old client would otherwise return ciphertext as the photo.
- A coordinator that meets an unknown command in a committed entry stops. Skipping it would make its state differ from the others'.
- A fix that cannot wait for a raise goes into the leader, so that `Apply` stays the same and an upgrade can be rolled back.

## R19: proving the state

- The check at the start was built first, because only it catches a shortened manifest *before* a wrong answer ([metadata-self-check.md](metadata-self-check.md)).
- The sum covers logical rows, including every row that decides an erasure, but no physical row or message text. Keeping it cost 3% for object rows in the prototype.
- The difference between a recount and the running sum is constant, and equal on healthy members. The sum could therefore start at 0 at the raise, without a scan.
- A copy has its source's damage. A member that has installed a checkpoint or a backup therefore counts in no majority until both its sum and its difference match. What it or its source reported earlier
  never counts. For the same reason, a running voter cannot be removed while another is unverified.
- A member stops only if a majority agrees against it. Without such a majority, nobody knows who is wrong, so an alert fires and nobody stops.

## R20: erasure

- The majority is needed for staged replicas too. A staged replica may be committed and merely unpublished (R9).
- A leader's discard only prompts `Resolve`, because one node's word must erase nothing.
- A mark has a random term ID, because a rolled-back cluster uses terms and indexes again. It has a cluster ID, so that a restored cluster ignores it.
- A volume becomes ahead through a logged command that checks the mark when it applies, so no single coordinator's lagging state decides that.

## R21: failure domains

A domain counts as long as it has a volume that is neither removed nor draining, even a lost one. `Apply` checks both all of a chunk's replicas and those on volumes that are not lost
([failure-domains.md](failure-domains.md)). Repair copies for separation only if the copy adds a domain.

## R22: slow nodes

A vote was defined as late relative to the second vote of the same transaction, and a volume as slow only after 3 s of late votes. Rules that decided faster, or on absolute latency,
ejected a third of a healthy cluster under load. Reads avoid slow volumes only while at most an eighth of the volumes are slow. [sick-nodes.md](sick-nodes.md) has the later changes.

## R23: abandoned writes

- The whole body is read first, because a FIN waits behind it.
- The socket is checked before the first `Stage`. The leader's poll commits any 3 staged replicas, so a later check would be too late.
- A half-close cannot be told from a disconnect, and counts as one.
- That abort is not a stored outcome (R5). Otherwise the retry of a disconnected attempt would get the abort as its result.

## R24: admission

- The limiter's signal is the backlog relative to recent throughput. Latency cannot tell an election or a slow link from overload.
- It counts only requests that wait for the cluster, never those that wait for their caller, and decides before the body is read.
- Access keys, keepalives, `Resolve` and heartbeats never queue behind clients' work.

## R25: encryption

- Each encryption draws a new random salt, also for a copy, and the owner row records it. A block's tag binds its index and the chunk's length. No other chunk's bytes
  can then verify.
- Ciphertext in a read reply may travel outside TLS, because the reader verifies its tags. In `Stage` and in copies, the volume has no key. Those therefore carry a MAC whose
  one-time key travels inside TLS. With only a CRC, the network could alter what a volume votes for.
- There is one root key, which is logged and never replaced, so every later backup has it. A data key's ID contains a hash of the root key, and `Apply` refuses
  the ID of another root key, also when the poll commits.
- A missing key is an error of its own. Counted as damage, it would make repair replace intact replicas.
- A volume records the root key's hash before its first vote for ciphertext. A cluster that is restored from a backup without that key is then noticed, because the volumes refuse to join it.
  It takes no backup until its volumes have registered.

## R26: free space

- Fullness is stored / (stored + free), so that other files on the disk do not count.
- Volumes enforce the limits themselves, and count the copies in progress.
- Moving replicas off volumes above 80% replaced the rebalance by rendezvous rank, which would not converge with weights that follow free space.
- With F the space below 98%, and F1 and F2 that of the two domains with the most, usable space is min(F/3, (F − F1)/2, F − F1 − F2). With 2 domains it is min(F/3, F − F1), and with one F/3.

## No index from volumes to chunks

One volume's rows lie in a third of the table blocks, and every copy rewrites its row anyway. With a cold page cache, a scan found a lost replica in 46 to 57 µs, and an index in 64 to 102 µs. The
index also cost 57 to 159 bytes per key. Reconsider it above 600 volumes. Scans need these rules instead ([logged-scans.md](logged-scans.md)):

- An audit counts for R6 and R12 only if it began after the volume's epoch had applied. It begins again with each new epoch.
- Repair and a drain end when the volume's counter is 0 and no transaction in doubt names it, not when a scan ends.
- A leaked and a lost replica cancel in a volume's count, so the scrubber still calls `Resolve` on some passes.
