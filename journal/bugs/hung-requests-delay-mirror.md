# Hung requests delay a mirror after its destination has recovered

Found by independent testing of d21bcbc6. It is a cost of [the fix for slow links](mirror-stalls-on-slow-link.md), and is still open. A proxy hung for over 60 s,
and never answered the requests of that period. A later put was copied after 52 s, instead of 0.5 s. Nothing is lost, and the mirror converges.

**Cause.** The first timeouts lower the limit on the content in transit. The 4 retries that fill it hang too, until their own timeouts.

**No fix was built.** The mirror cannot tell such requests from copies that wait for a slow link, and admitting more of those is what kept it from ever finishing.
The earlier fix stays, because that bug was worse.

**Test.** `mirror.TestHungRequestsOfAPastOutageDelayNoOtherKey` is expected to fail.
