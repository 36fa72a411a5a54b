# All witnesses of a rack were disks of one machine

**Symptom.** A cluster of 3 racks, each with 4 machines of 4 disks, was installed one machine at a time. Its 12 witnesses were on 3 machines.
The loss of 2 of them and of the leader stopped gets and puts, although 40 of 48 volumes ran. During a rack's maintenance, the loss of one
machine stopped puts.

**Cause.** The selection balanced only failure domains, and broke ties by volume ID. The disks of a machine have consecutive IDs.

**Fix.** Candidates are ordered by the witnesses in their domain, then by those on their machine, and only then by whether they already are
witnesses. A machine is the host of the volume's address. An upgraded leader therefore corrects an existing set in one change, and a leader
of the previous release keeps the result. `status` and the maintenance preview apply their check for a domain without a witness to machines too.

| Option | Result |
|---|---|
| Count a host's witnesses across failure domains | Rejected by reasoning. One host can carry several domains, as in a local cluster, and the greedy order then need not reproduce its own result. |
| Spread only new witnesses | Existing clusters would keep the bug. |
| Size the set for the loss of a domain and a whole machine | Rejected. It would change the set of 3 racks of 3 machines from 12 to 9. A start after the loss of a rack and one volume then has 5 of the 6 that it needs. |
| Report a machine without a witness at every cluster version | A leader of the previous release never corrects it, so `status --wait` would block the upgrade. It is reported from version 3. |

**Tests.** `TestLossOfLeaderAndTwoMachinesNeedsNoOperator`, `TestMaintenanceOfMachineWaitsUntilReturnedMachineHasWitness` and
`TestWitnessesSpreadOverMachinesInOneChange` each fail without their part of the fix. The last one checks 2,000 random layouts for balance and stability.
With separate processes and the layout above, a rolling upgrade of the coordinators moved the witnesses from 3 machines to 12 in one change.
A rollback and a second upgrade changed nothing.

**Cost and limits.** A machine that is down for over 30 s causes a second change of the set when it returns. A slow witness stays if no other
disk gives the same spread. With 3 racks of under 4 machines, some machines have 2 or more witnesses, so the loss of a rack with a
coordinator and of such a machine needs an operator. A machine whose volumes advertise different host names counts as several.
