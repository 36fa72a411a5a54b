# A resync that was stopped during its comparison was forgotten

Found by [independent testing](../review-of-repeated-writes-and-mirrors.md). No release has it.

**Symptom.** A destination without versioning had lost a key. `mirror --resync` got SIGTERM during its comparison, and exited with 0. The next run, without
the flag as the manual demands for a service, reported a lag of 0 s and left the key missing. Release 33daf671 resumes the resync.

**Cause.** The comparison precedes the first save, so that a refused resync leaves the state file unchanged. It reads both buckets, which can take days.

| Option | Verdict |
|---|---|
| Exit with an error after the signal | It misses a crash. |
| Save the new state first, and let the next run continue the comparison | That discards the evidence of a rollback. A service with `--discard-conflicts` would then destroy the only copies, which the operator's resync had not permitted. |
| **Mark the old state until the comparison ends** | Chosen. A run without `--resync` refuses a marked state. Conflicts remove the mark, because the operator has seen them. |

**Cost.** One more save. The comparison starts from the first key again.

**Test.** `mirror.TestResyncThatIsStoppedDuringItsComparisonMustBeRepeated` fails without the fix.

## A stop before the comparison

The first fix marked the state file only once both sides had answered. An independent test stopped a resync that was still waiting for its
destination, and the next run again reported no lag. The mark is now written right after the file is locked, and is removed only if the resync is refused.
