# Role secrets permit more than their roles need

Found by earlier reviews and checks. Both bugs have a test in `test/regressions/secret_limits_test.go` that is expected to fail.

## Clients trusted the first release's secret

Only nodes stopped accepting that secret at the raise. Gateways, Go clients and commands now refuse a server that has only that
secret once any view of their cluster has had a version above 0 (`TestClientOfARaisedClusterRefusesAServerWithTheSharedSecret`).

**Open:** a starting client that reaches only such a server, which claims version 0. It sees exactly what a client sees during an
upgrade or a rollback, where it must accept that server. Only a changed file can tell it otherwise, and `secret retire` is that change.

## A coordinator's secret can exhaust the terms

**Open.** It takes 256 messages. `TestRestoreRecoversAClusterWhoseTermsAreExhausted` shows the recovery.

An attempt let a message raise the term by only 1 in the last quarter of the terms. The test passed, but the attempt was discarded:
4 million messages have the same effect, and a lagging member would need one message for each missed term. No limit can exclude the
outage, because a member must be able to start elections, and this secret may also write the log and erase volumes.
