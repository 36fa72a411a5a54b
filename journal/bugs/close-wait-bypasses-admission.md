# The wait for a close bypassed admission control

**Found by** independent testing of 2bef558. dc80f07 does not have it.

**Symptom.** With throttled coordinators and 8,000 new connections, 7,601 to 15,950 of 32,000 presigned puts got `ServiceUnavailable`
after seconds instead of `SlowDown`.

**Cause.** A put is admitted before its body is read, and counted from its write. One with an old signature waits up to 1 s in between
for its connection's close, so all arrivals of that second were admitted to the same free slots.

**Fix.** A put or part of one chunk that has waited at least 50 ms passes admission again, unless others wait for its buffer. The wait cannot
precede admission, because it must follow the body. In 3 runs no put got `ServiceUnavailable`, against 11,024 in a run without the fix.

**Test.** `client.TestPutsAreLimitedAgainAfterADelayOfTheServer`.

**Cost.** Under overload such a put can get `SlowDown` after its body, and up to 1 s later. Those runs stored 260 to 533 puts, against 716.
