# Ctrl-C could store the truncated output of a pipeline

**Found by** independent testing of 270f05e4, as a lead.

**Symptom.** After Ctrl-C on `producer | zalstore put -`, 10 of 2,000 puts on a busy machine exited with an unknown outcome. None was stored.

**Cause.** The signal ends the producer, and the end of the pipe can arrive before `put` has handled its own signal.

**Fix.** `put` waits 100 ms after the end of an input that is not a regular file. A producer that fails by itself still looks like one that
has finished, because a pipe carries no exit status.

**Test.** `TestPipeThatEndsShortlyBeforeAnInterruptIsNotStored`.

**Cost.** 100 ms for each put from a pipe.
