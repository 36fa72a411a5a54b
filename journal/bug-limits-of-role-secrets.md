# Role secrets permit more than their roles need

Found by earlier reviews and checks. These are open, and no fix was attempted.

## Bugs

| bug | what a fix needs |
|---|---|
| `client.secret` can commit its own put with invented votes. It may also delete every object. | a signature on every vote, or a poll of the volumes for every put |
| A client accepts a server with the first release's secret until `secret retire`. | a starting client would have to learn the cluster version from a server that it does not yet trust |
| Every role derives the monitoring password. | a new format of secret files, which hold only a verifier |
| 256 messages with a coordinator's secret exhaust the terms. That secret may also write the log. | a limit on the rate of terms, which only delays it |

## Test

`TestClientCannotCommitWithInventedVotes` and three tests in `test/regressions/secret_limits_test.go` are expected to
fail. `TestRestoreRecoversAClusterWhoseTermsAreExhausted` shows the way out of the last.
