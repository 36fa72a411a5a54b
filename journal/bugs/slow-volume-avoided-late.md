# A slow volume was avoided late

Found by independent testing of 4ac33b8. With votes of 150 ms, a volume that took 700 ms was avoided after 16 s instead of about 5 s.

**Cause.** The [fix for false slow marks](healthy-nodes-marked-slow.md) required a symptom to last for 100 typical latencies.

**Fix.** That change is undone. A false mark only shifts load for a while, whereas the delay broke a guarantee.

**Test.** `liveness.TestSlowVolumeIsMarkedWithinFiveSecondsAtHighBaseLatency`.

**Cost.** The false marks are a known issue again.
