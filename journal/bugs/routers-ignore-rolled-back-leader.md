# Running nodes ignored the leader after a rollback across elections

Found by independent testing of dc80f07.

**Symptom.** The coordinators were reverted to a snapshot from 8 elections earlier. Running volumes and gateways found no
leader, also after `volume dismiss`. `TestRollbackSuspendsARuleThatWasRemovedSince` was seen to fail once with the same message.

**Cause.** A router discarded every view below the highest term that it had seen, and a rollback lowers the term.

**Fix.** A router forgets its term once a majority of the voters names a leader below it. One such view is not enough, because
a deposed leader sends it too. A volume takes the list of coordinators from any leader's own reply.

**Test.** `TestRunningNodesFollowRollbackAcrossElections`.

**Cost.** None.
