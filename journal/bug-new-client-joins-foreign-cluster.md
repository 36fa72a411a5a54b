# A new client can join another cluster that has the same secret

Found by earlier reviews and checks ([peer-identity.md](peer-identity.md)). **Open.** It needs a configuration in which most addresses
lead to the other cluster, while all addresses of the own one are silent.

**Cause.** A client's configuration has only addresses and a secret. The client sees exactly the same when its addresses are aliases
of its own coordinators, one of which is down. Refusing there would let one failed coordinator stop every new client, so no rule
on these inputs is right in both cases. A fix needs the cluster's ID in the configuration, which is written before the cluster forms.
None was built.

**Test.** `routing.TestNewRouterTakesNoForeignClusterAtMostOfItsAddresses`, expected to fail.
