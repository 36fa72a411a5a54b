# A step of a volume's clock reported an overdue erasure

Seen once by independent testing. That run was not repeated, and the following is the only path found in the code.

**Cause.** A checkpoint stored the wall time of a segment's oldest removal. After a forward step and a restart, the step counted
as that removal's age, until the next passes of the reclamation had erased it.

**Fix.** A checkpoint stores the present wall time minus the age by the monotonic clock.

**Test.** `chunkstore.TestStepOfTheWallClockDoesNotAgeGarbage`.

**Cost.** None. A step after the last checkpoint, which is within 5 s of a stop, still counts as downtime.
