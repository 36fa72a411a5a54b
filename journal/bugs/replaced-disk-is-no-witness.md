# A replaced disk was no witness while another of 3 volumes was down

**Symptom.** One of 3 volumes is down for over 30 s, and another restarts on an empty disk. When the leader then dies, gets fail, although
2 coordinators and 2 volumes run.

**Cause.** The empty disk has a new volume ID, so its register does not count for the logged witness at its address. The selection had only
2 candidates, fewer than the smallest set, and changed nothing. One of 3 witnesses answered.

**Fix.** If there are 2 candidates and one is not a witness yet, a failed witness completes the set of 3.

| Option | Result |
|---|---|
| Keep down witnesses as candidates while under 3 volumes are live | The prototype. It fixes the report, but by reading not once the down volume has been declared lost. |
| Always complete 2 candidates | It would shrink a larger set whenever only 2 volumes run for 30 s, as in a slow start after a power loss. |
| A set of 2 | It needs its own quorums and models, and another change when the third volume returns. |

**Test.** `TestReplacedDiskBecomesWitnessWhileAnotherOfThreeVolumesIsDown` fails without the fix, both after 30 s and after the lost timeout.

**Cost.** One more change of the set. While a coordinator and that third witness are both gone, a restart still needs an operator.
