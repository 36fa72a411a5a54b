# A failed restore blocked the replacement of witnesses

Found by a review of the [rule that protects a fence](old-leader-undoes-fence.md), and reproduced on separate processes. A `restore`
failed after it had enrolled the 5 volumes that were no witnesses. The old cluster ran on, later lost 3 of its 5 witnesses, and never
replaced them.

**Cause.** Only the registers of witnesses were ever enrolled again. Without most witnesses, the remaining fence looked like that of a
completed restore.

**Fix.** A volume reports its fence in its heartbeats. Every second, the leader enrolls such volumes again if its witnesses prove that no
restore has succeeded. Earlier releases ignore the field.

**Mistake.** The new task logged `superseded` up to 1 s before the leader stopped answering reads, which failed
`TestSupersededCoordinatorsServeNothing` in most runs. It now makes the leader stop at once, and only the stop is logged.

**Tests.** `TestWitnessesAreReplacedAfterFailedRestore`, `TestResumeEndsFenceOfFailedRestore` and `spec/fence`.

**Cost.** If most witnesses are lost before the leader has reached the fenced volumes, it cannot tell whether the restore succeeded, and
needs `coordinator resume`.
