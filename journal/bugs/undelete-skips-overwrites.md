# `undelete` skipped overwrites beside a slow put

Found by independent testing of 33daf671; dc80f07 does not have it. While one upload below the prefix was in flight at 4 Mbit/s,
`undelete --at --until` skipped 5 of 5 acknowledged overwrites from before `--until`. It printed "Nothing to restore" and exited with 0.

## Cause

A run protected the keys that changed after its own start, which it expressed as a version ID. A put of one chunk gets its ID when
it begins, so [the start was lowered](undelete-reverts-put-in-doubt.md) below the oldest undecided put. Every put that began after
that one then counted as later than the start. A start per run also made [a repetition revert later writes](repeated-undelete-reverts-later-writes.md).

## Options

| Option | Verdict |
|---|---|
| Give each put a second ID at its commit | Not built. It costs metadata per version and a cluster version, and a repetition still has another start. |
| Default `--until` to the cluster's time at the start | Not built. A repetition has another default. |
| Require `--until`, and compare only dates | Chosen. A put's date is that of its commit. The procedure already has the operator find that time. |

Dates alone are not enough. With a time in the future, as from a caller whose clock is ahead, a write after the first run precedes
`--until`, and a repetition reverts it. So does a write just after a recent time, because two leaders' dates can differ (R27).
The client therefore reads the time that a majority of the clocks has reached, refuses a time over 2 s beyond it, and waits until
`--until` is 2 s old. The tolerance admits the caller's "now", because the confirmed time lags by a heartbeat.

The time comes from the reply to a stopped gateway's report, which the leader does not record. A new query field would be missing
from the coordinators of 33daf671 during an upgrade.

One key without `--at` needs no `--until`: its one step is conditional on the listed version.

## Tests

`client.TestUndeleteRestoresOverwritesBesideAnUndecidedPut`, `client.TestUndeleteRefusesAMissingOrFutureUntil` and
`client.TestRepeatedUndeleteKeepsAWriteThatFollowsTheFirstCall` fail on 33daf671's client. `regressions.TestUndeleteComparesUntilWithTheClusterTime`
has clocks that are an hour wrong. `spec/undelete/repetition.pml` has counterexamples for a start per run, the comparison of IDs, a
future time and the missing wait.

## Cost

Callers must pass `--until` or `Until`. A call waits up to 4 s, and about 2 s for the present time. It needs a confirmed time, so it
fails while the coordinators' clocks disagree. A key that was misdated into the future is skipped until then.
