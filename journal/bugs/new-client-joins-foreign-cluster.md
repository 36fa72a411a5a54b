# A new client can join another cluster that has the same secret

Found by earlier reviews and checks ([peer-identity.md](../peer-identity.md)). **Open.** It needs a configuration in which most addresses
lead to the other cluster, while all addresses of the own one are silent.

**Cause.** A client's configuration has only addresses and a secret. The client sees exactly the same when its addresses are aliases
of its own coordinators, one of which is down. Refusing there would let one failed coordinator stop every new client, so no rule
on these inputs is right in both cases.

**Failed attempt.** Refusing while any configured address is silent and unknown to the cluster passes this bug's test. It fails
`TestNewClientWithAliasesStartsWhileOneCoordinatorIsSilent`, and does not help if all addresses lead to the other cluster.

**Why an ID in the configuration is no default.** These options were compared by reasoning:

| option | obstacle |
|---|---|
| an ID that `init` generates | `init` already generates a new secret, so clusters share one only through copied files, and a copied configuration has the ID too |
| the cluster's ID, added after formation | it is a manual step on every client, must be repeated after each restore, and no existing configuration has it |
| remembering the first cluster on disk | a new client has no such record, and a Go client has no directory |

**Test.** `routing.TestNewRouterTakesNoForeignClusterAtMostOfItsAddresses`, expected to fail.
