# A removed volume exited with two different codes

**Problem.** `simulation.TestRandomFaults` failed once, at seed 71: a volume that was being retired "exited without a disk fault".

**Cause.** A volume learns of its removal either when its registration is refused, or from a heartbeat's reply. The first error had the code
`VOLUME_NOT_FOUND`, and the second none. So the process exited with 3 or with 1, depending on a race. The simulation usually destroys a retired volume before its
next heartbeat, and accepts only the code.

**Fix.** Both errors have the code. Letting the simulation match the message instead would have kept the two exit codes, and loosened a fault test.
`regressions.TestRemovedVolumeHoldsNoContent` requires the code. The simulation is not deterministic, so the failing run was not reproduced.
