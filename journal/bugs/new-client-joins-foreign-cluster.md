# A new client can join another cluster that has the same secret

Found by earlier reviews and checks ([peer-identity.md](../peer-identity.md)). **Without a possible fix if the configuration has no ID.** It needs a configuration in which most addresses
lead to the other cluster, while all addresses of the own one are silent.

**Cause.** A client's configuration has only addresses and a secret. The client sees exactly the same when its addresses are aliases
of its own coordinators, one of which is down. Refusing there would let one failed coordinator stop every new client, so no rule
on these inputs is right in both cases.

**Failed attempt.** Refusing while any configured address is silent and unknown to the cluster passes this bug's test. It fails
`TestNewClientWithAliasesStartsWhileOneCoordinatorIsSilent`, and does not help if all addresses lead to the other cluster.

**Fix.** `cluster.json` can have a `cluster_id`, and `Config` a `ClusterID`. The router then ignores every coordinator whose cluster neither has that ID nor lists it
as a [predecessor](../predecessors.md), so the pin survives restores. `status` and `coordinator resume`, which call coordinators directly, apply the same check.
`zalstore dev` writes the ID.

**The default.** `init` runs before the cluster has an ID, so it writes a random `deployment_id`. A coordinator stores nothing, and reports the one in its own manifest.
That needs no format, survives a restore, and can be added to a running cluster. Coordinators that are started with flags or run 33daf671 report none, and must not lock
out their clients. A client accepts them unless one of its addresses is silent and unknown to them. These options were rejected by reasoning:

| option | obstacle |
|---|---|
| `init` chooses the cluster's ID | Coordinators that form again on empty disks would reuse the ID, and the old volumes would take them for their cluster (R7). |
| `init` chooses an alias that the founder records | `init` already generates a new secret, so clusters share one only through copied files, which have the alias too. A founder that runs 33daf671, or without that file, would lock out every client. |
| remembering the first cluster on disk | A new client has no such record, and a Go client has no directory. |
| refusing every coordinator that reports no deployment ID | It locks out the clients of coordinators that are started with flags, are rolled back to 33daf671, or have not restarted since the ID was added. A foreign cluster without an ID sends the same view. |

**Tests.** `routing.TestPinnedRouterTakesNoForeignClusterAtMostOfItsAddresses`, `TestRouterWithADeploymentIDTakesNoForeignClusterAtMostOfItsAddresses`,
`TestPinnedClientFollowsRestoresButNoOtherCluster` and `TestManifestPinsTheClusterID`.
`routing.TestNewRouterTakesNoForeignClusterAtMostOfItsAddresses` has no pin, and is expected to fail.

**Cost.** A restore by 33daf671 records no predecessors, so pinned clients refuse it until the ID is updated. A test copy that is restored from the pinned cluster's
backup passes the pin, so it still needs its own secret. A new volume does not check the pin.
