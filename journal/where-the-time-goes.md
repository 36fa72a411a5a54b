# Where the main job's time goes

**Problem.** The figures of the cluster of 55 machines precede the mark syncs of cluster version 2, and no run had divided a
request's time or a machine's time into parts. Speed work needs both first. `tools/report-time` prints them, and
[the tools' page](../tools/machines/README.md#where-the-time-goes) has the method.

## The question for separate machines

One machine carries 13% of the peak rate, with a tenth of the volumes, and all of its nodes share one disk. That disk inflates every
sync, and 3 generators on the same cores finish together, so there is no tail to see. **At the full rate with 300 real volumes, do
the commit and its mark syncs still dominate a put, which role runs out of CPU time first, and which machines finish last?**

The smallest cluster that can answer it has 45 machines of 8 cores. Earlier, 20 volume machines were the busiest at this rate, 5
coordinators served its lookups, and a gateway machine of 4 cores fell behind at 10,260 requests per second. So 20 gateway machines of 8
cores should suffice. Objects have 1 KB, because the links carry at most a few hundred MB/s, and photos would need 4 GB/s per gateway.
