# A clone replaced a silent volume, which then stayed refused

Found by independent testing of a945f5c1 and earlier commits.

**Symptoms.** A refused clone with the original's address registered once the original had been silent for 15 s, if it restarted or had a
second clone. A clone at another address registered during any silence of 2 s, and the original was refused until that clone stopped.

**Cause.** The leader guessed from past refusals whether a process that it could not dial was a clone or a restarted original behind a
broken link. Between two addresses, whichever process was running won.

**Fix.** The guess is gone. Where there is a conflict, a process must answer at its address, and any voter may make that call
(`ProbeAddress`). Such a process displaces another with its disk if both advertise one address, or if it first registered earlier:
it held its directory's lock when the other registered, so the other runs on a copy. That order is fixed, so the two cannot alternate while
both run. A process that was displaced from another address requests an audit, because epochs do not order two directories that have both served.

**Rejected without being built.** State per refused process misses a clone that restarts. A volume that dials its own address would
accept a cloned machine whose host name resolves to itself. A marker in a refused directory would keep out an original that restarted beside its clone.

**No fix exists** for the admission of a clone while the original is silent, if the clone answers at its own address. The leader sees the
same messages when the old machine has lost power and its disk, or an old copy, starts elsewhere, which must work without an operator.
If the original restarts meanwhile, it is in turn indistinguishable from a clone of a running volume, and is refused until the other stops.
At the original's address, a clone without an earlier conflict is admitted too. Requiring an answer from every restart was not built, because
a volume that no coordinator can dial would then serve no reads. `TestCloneThatStartsBesideASilentVolumeIsRefused` is expected to fail.

**Tests.** `TestRefusedClonesDoNotRegisterDuringALongSilence` and `TestVolumeDisplacesCloneThatHasRegisteredWithAnotherAddress`, which
both fail with the old logic. The testers' scripts hold on real processes.

**Cost.** A method between coordinators and a field in heartbeats, which earlier releases ignore. A volume that restarts within 2 s of a
heartbeat on a connection that is still open registers only once a voter of this release can dial it. If an operator has replaced a paused volume
by a copy on purpose, the original takes over when it resumes, and repair copies what it has missed.
