package test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPublishingAWholeBucketNeedsConfirmation(t *testing.T) {
	cluster := startCluster(t, smallCluster)
	mustPutText(t, cluster, "private", "photo")
	arguments := []string{"bucket", "policy", "set", "photos", "--all-public"}
	requireFailure(t, cluster.Run(arguments...), exitFailure, "its 1 object")
	require.Contains(t, cluster.MustRun("bucket", "policy", "show", "photos"), "no public keys")
	require.Equal(t, "Anyone may get photos/*\n", cluster.MustRun(append(arguments, "--yes")...))
	require.Equal(t, "Anyone may get photos/*\n", cluster.MustRun(arguments...), "a repetition changes nothing")
}
