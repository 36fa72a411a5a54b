# A slow source made every destination suspected

It continues [repair-livelock-on-slow-link.md](repair-livelock-on-slow-link.md).

Independent testing of 7383fd3 found that the avoidance failed if the volume was slow in both directions and the only source of some
chunks. After the last replicas were copied, over 200 chunks waited for it at 1.2 per second, while 4 destinations were idle.

**Cause.** Its reads timed out on every healthy destination, so all were suspected when the next pass began. Every copy was then a last
resort, which keeps its rendezvous destination and is extended.

**Fix.** A suspicion that a copy with one source causes applies only to copies with one source. The chunks with 2 replicas were then
copied within 25 s of the last replicas, in 2 of 2 runs. Test: `TestFailedCopyWithOneSourceAffectsOnlyCopiesWithOneSource`.

**Cost.** If last replicas are copied first, a slow or silent destination is detected twice, which takes another 15 s. The two cases
with a volume that only receives slowly took 31 s and 35 s, against 16 s and 21 s before.

**Rejected without being built.** If a copy with one source caused no suspicion, each batch of last replicas would wait 15 s for a slow
destination. Evaluating `isLastResort` again would help only after the suspicions expire, up to a minute later.

**Failed attempt.** A simulated cluster did not isolate this bug. The leader's probes waited in the slow volume's link queue, so its
replicas were counted as unreadable, and the passes did not run in the same order.

**Open.** A copy that has failed once is extended on its next destination, even if that is slow too. See
[slow-destination-is-not-avoided.md](slow-destination-is-not-avoided.md).
