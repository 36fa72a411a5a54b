# A failed node with a blocked log never exited

It continues [blocked-log-hangs-gateway.md](blocked-log-hangs-gateway.md).

**Found by** a review of that fix. The node waited to print its last error, so its supervisor never restarted it.

**Fix.** It exits after 5 s. Other commands still wait, because their reader may be a pager. **Test.** `TestFailedNodeWithABlockedLogExits`.

**Cost.** That error is then lost. The Go runtime prints a panic itself, without a timeout.
