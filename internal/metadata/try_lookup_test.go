package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
)

func TestTryLookupAnswersOnlyFromCachedRows(t *testing.T) {
	for _, isPublicOnly := range []bool{false, true} {
		f := newFixture(t, testLimits)
		setPolicy := func(policy *protocol.BucketPolicy) {
			change := &protocol.SetBucketPolicy{Bucket: testBucket, Policy: policy}
			f.mustSucceed(f.mutate(&protocol.Mutation{Operation: &protocol.Mutation_SetBucketPolicy{SetBucketPolicy: change}}))
		}
		setPolicy(&protocol.BucketPolicy{PublicPrefixes: []string{"a"}})
		f.putObject("a")
		f.restart()
		request := &protocol.LookupRequest{Bucket: testBucket, Key: "a", IsPublicOnly: isPublicOnly}
		require.Nil(t, f.TryLookup(request), "the cache is empty")

		_, err := f.Lookup(request) // A public lookup first caches only the policy.
		require.NoError(t, err)
		expected, err := f.Lookup(request)
		require.NoError(t, err)
		require.True(t, expected.EqualVT(f.TryLookup(request)))

		version := f.putObject("a").TransactionId
		require.EqualValues(t, version, f.TryLookup(request).Object.Version)

		if isPublicOnly {
			setPolicy(nil)
		} else {
			f.mustSucceed(f.mutate(newDelete("a")))
		}
		require.Nil(t, f.TryLookup(request))
	}
}
