# A write on a new connection waited 2 s

**Symptom.** With `tcp_syncookies=2` and `tcp_timestamps=0`, a delete on a new connection took 2.01 to 2.02 s. A full SYN queue and clients without
timestamps should cause the same. Release 33daf671 has it.

**Cause.** Such a connection has no sample of its round-trip time, for which Linux reports `~0U` in `tcpi_min_rtt`. The wait for a close (R23) took that
for 71 minutes, and slept for its maximum.

**Fix.** The value counts as 0. The same deletes took 0.015 to 0.033 s.

**Test.** `tcp.TestRoundTripTimeWithoutSampleIsZero` reads the value from the kernel.

**Cost.** Such a request waits 5 ms instead of two round trips if its signature is under 2 s old. An older one, which a partition may have delayed, still
waits 0.1 to 1 s. A fixed guess of the round trip would delay every client during a SYN flood.
