package fsck

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestScopeSelectsKeysAndVolumes(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		for _, key := range []string{"a1", "a2", "b1"} {
			f.putObject(key, 1)
		}
		replica := f.getReplicas("b1")[0]
		f.dropReplica(replica)

		actual := f.checkCluster(Options{Scope: Scope{Prefixes: []Prefix{{Bucket: "photos", KeyPrefix: "a"}}}})
		require.Equal(t, &Result{KeyCount: 2, ChunkCount: 2, ObjectBytes: 2, Problems: []Problem{}}, actual)
		actual = f.checkCluster(Options{Scope: Scope{Prefixes: []Prefix{{Bucket: "photos", KeyPrefix: "b"}}}})
		require.Equal(t, 1, actual.ProblemCount)
		actual = f.checkCluster(Options{Scope: Scope{FailureDomains: []string{replica.FailureDomain}}})
		require.Equal(t, &Result{StoredReplicaCount: 2, Problems: []Problem{}}, actual)
	})
}

func TestScopeWithUnknownNameIsRejected(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		for _, scope := range []Scope{{Prefixes: []Prefix{{Bucket: "unknown"}}}, {FailureDomains: []string{"unknown"}}} {
			_, err := CheckCluster(t.Context(), f.admin, Options{Scope: scope})
			require.ErrorContains(t, err, `"unknown"`)
		}
	})
}
