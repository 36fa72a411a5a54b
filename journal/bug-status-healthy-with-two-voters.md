# `status` exited with 0 although no coordinator could stop

Found by earlier reviews and checks. The help promises that any one node may then stop, but too few voters were only a warning.
The help was first narrowed, which fixed nothing.

**Fix.** The promise is restored, and 2 voters are a problem. No cluster forms with 2, so they are always an unfinished change.

**Open.** A sole coordinator is still a warning. A cluster may form with one, and as a problem it would make `status --wait` fail there
for ever, also in the documented steps of an installation, a restart and a recovery. That was not tried.

**Tests.** `TestClusterWithTwoVotersIsNotHealthy`. `TestClusterWithOneVoterIsNotHealthy` is expected to fail.

**Cost.** `status --wait` does not return between the removal of a coordinator and the addition of its successor.
