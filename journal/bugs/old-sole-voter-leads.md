# A copy from the time of one voter led alone

Found by independent testing of dc80f07.

**Symptom.** One of 3 coordinators started on a copy from when it was the only voter, after the volumes' disks had been replaced. It
served old keys and acknowledged writes.

**Cause.** By its old log, every voter had answered. The replaced disks did not have the logged registers, so they raised no floor, yet
they counted as proof that no restore had fenced the cluster.

**Fix.** The leader records the voters and the witnesses on every volume. A coordinator that starts without a running majority reads
that record from its witnesses, and waits for any voter that was added after its log. If it has the only log, most witnesses must
answer, and one of them must know the cluster unless all answer.

The first version accepted a later voter that the old log had as a learner, which independent testing showed to be wrong. A copy from
before the first witnesses, which has no objects, [still elects itself](fork-before-first-witnesses.md).

**Tests.** `TestCopyFromTheTimeOfOneVoterDoesNotLeadAlone`, `TestCopyThatListsTheLaterVotersAsNonVotingDoesNotLeadAlone` and `spec/membership`.

**Cost.** Each volume syncs one small file per election and change of members. The record follows a change of voters by up to 0.25 s,
and volumes of the previous release keep none.
