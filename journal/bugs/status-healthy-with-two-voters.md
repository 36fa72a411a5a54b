# `status` exited with 0 although no coordinator could stop

Found by earlier reviews and checks. The help promises that any one node may then stop, but too few voters were only a warning.
The help was first narrowed, which fixed nothing.

**Fix.** The promise is restored, and 2 voters are a problem. No cluster forms with 2, so they are always an unfinished change.

**Open.** A sole coordinator is still a warning. The released help calls a cluster healthy if its coordinators have caught up, and
concludes that any one node may then stop. With one voter, no exit code satisfies both sentences.

**Failed attempt.** One voter was made a problem. On `dev --coordinators 1`, `status --wait` then timed out with exit code 1, where dc80f07
exits with 0. The quick start has 3 voters, but the released manual allows 1, and its cold start, rolling upgrade and volume replacement
all wait with that command, so none could finish. Failing only without `--wait` was rejected: that flag is the one that promises a safe
stop, and a monitor would no longer notice a further problem.

**Tests.** `TestClusterWithTwoVotersIsNotHealthy`. `TestClusterWithOneVoterIsNotHealthy` is expected to fail.

**Cost.** `status --wait` does not return between the removal of a coordinator and the addition of its successor.
