# Reinstate held a mutex during its callback

The simulation once hung without using any CPU time, in a scenario of `TestDisasterRecovery`. `Reinstate` serialized its reports with a `sync.Mutex`, and the test's `onRefusal`
deletes a marker. That delete waited for a timer while a second object waited for the mutex. `testing/synctest` advances its clock only when all goroutines are durably blocked, and a wait
for a mutex does not count as that. With a real clock, the second report would only have been delayed.

A channel now serializes the reports, and the test is unchanged. The hang needs a refusal, a retry of the delete and a second report at once, so no test reproduces it reliably.
