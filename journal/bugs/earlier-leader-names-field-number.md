# A leader of 33daf671 refused new features with a field number

**Symptom.** A request for Object Lock through an upgraded gateway or command got `field 170 of Mutation is unknown to cluster version 2`.

**Fix.** That release cannot change, and its refusal has only the code `INVALID_ARGUMENT`. The client recognizes the message for any field, and adds the cause and the upgrade step.
A check of the cluster version in each method was rejected, because the client's copy of the version can lag behind a raise, and every new field would need one.

**Test.** `TestUpgradeRollbackAndRaise`.
