package metadata

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/metadata/state"
	"github.com/zalvora/zalstore/internal/protocol"
)

// newCreateLargestAccessKey reaches every limit of an access key.
func newCreateLargestAccessKey(id string) *protocol.Mutation {
	text := strings.Repeat("x", 512)
	key := &protocol.AccessKey{Id: id + text[len(id):], Secret: text, Name: text}
	for index := range 1000 {
		key.Grants = append(key.Grants,
			&protocol.Grant{Bucket: fmt.Sprintf("b%062d", index), CanWrite: true, Actions: uint32(protocol.AllActions)})
	}
	creation := &protocol.CreateAccessKey{AccessKey: key}
	return &protocol.Mutation{Operation: &protocol.Mutation_CreateAccessKey{CreateAccessKey: creation}}
}

func (f *fixture) queryAccessKeys(request *protocol.ListAccessKeys) *protocol.QueryResult {
	result, err := f.Query(&protocol.Query{Operation: &protocol.Query_ListAccessKeys{ListAccessKeys: request}})
	require.NoError(f.t, err)
	return result
}

func TestPagesOfAccessKeysSuitSlowLinks(t *testing.T) {
	const keyCount, linkBytesPerSecond = 20, 1_000_000 / 8
	f := newFixture(t, state.DefaultLimits)
	f.mutateAll(makeKeys("ZK", keyCount), newCreateLargestAccessKey)

	listedCount, page := 0, &protocol.Page{}
	for isTruncated := true; isTruncated; {
		result := f.queryAccessKeys(&protocol.ListAccessKeys{Page: page})
		require.NotEmpty(t, result.AccessKeys)
		require.Less(t, float64(result.SizeVT()), linkBytesPerSecond*protocol.AccessKeyRefreshTimeout.Seconds())
		listedCount += len(result.AccessKeys)
		page.StartAfter, isTruncated = result.AccessKeys[len(result.AccessKeys)-1].Id, result.IsTruncated
	}
	require.Equal(t, keyCount, listedCount)
}

func TestAccessKeyIndexReadsOnlyChangedKeys(t *testing.T) {
	f := newFixture(t, state.DefaultLimits)
	getIndex := func() *protocol.AccessKeyIndex {
		return f.queryAccessKeys(&protocol.ListAccessKeys{PrefersIndex: true}).AccessKeyIndex
	}
	ids := makeKeys("ZK", 4)
	f.mutateAll(ids[1:], newCreateLargestAccessKey)
	before := getIndex()

	f.mutateAll(ids[:1], newCreateLargestAccessKey)
	f.mustSucceed(f.mutate(newRevokeAccessKey(before.Entries[1].Id)))
	updated := getIndex()

	require.Len(t, updated.Entries, 3)
	require.Same(t, before.Entries[0], updated.Entries[1], "the digest of an unchanged key must not be computed again")
	f.restart()
	require.True(t, updated.EqualVT(getIndex()), "the updated index must equal one that is built from all rows")
}

func newCreateAccessKey(id string) *protocol.Mutation {
	creation := &protocol.CreateAccessKey{AccessKey: &protocol.AccessKey{Id: id, Secret: "s"}}
	return &protocol.Mutation{Operation: &protocol.Mutation_CreateAccessKey{CreateAccessKey: creation}}
}

func newRevokeAccessKey(id string) *protocol.Mutation {
	revocation := &protocol.RevokeAccessKey{Id: id}
	return &protocol.Mutation{Operation: &protocol.Mutation_RevokeAccessKey{RevokeAccessKey: revocation}}
}

func TestRevocationsPastTheTombstoneLimitDoNotStopCreations(t *testing.T) {
	const tombstoneLimit = 10_000
	f := newFixture(t, state.DefaultLimits)
	for _, ids := range [][]string{makeKeys("ZK", tombstoneLimit), {"LATE"}} {
		f.mutateAll(ids, newCreateAccessKey)
		f.mutateAll(ids, newRevokeAccessKey)
	}
	index := f.queryAccessKeys(&protocol.ListAccessKeys{PrefersIndex: true}).AccessKeyIndex
	require.Empty(t, index.Entries)
	require.Len(t, index.RevokedIds, tombstoneLimit)
	f.mustSucceed(f.mutate(newCreateAccessKey("NEW")))
}

func TestJoiningCellContributesNoTombstones(t *testing.T) {
	f := newEmptyFixture(t, testLimits)
	f.mustSucceed(f.applyText(t, `set_root_key{root_key:"0123456789abcdef0123456789abcdef"}`))
	f.mutateAll([]string{"A", "B"}, newCreateAccessKey)
	f.mutateAll([]string{"A", "B"}, newRevokeAccessKey)
	listRevokedIDs := func() []string {
		return f.queryAccessKeys(&protocol.ListAccessKeys{PrefersIndex: true}).AccessKeyIndex.RevokedIds
	}
	require.Equal(t, []string{"A", "B"}, listRevokedIDs())

	f.mustSucceed(f.applyText(t, fmt.Sprintf(
		`join_cells{record{cell:1 cluster_id:1 coordinator_addresses:"a"} root_key_hash:%d}`,
		f.GetCurrentKeyID().RootKeyHash)))
	require.Empty(t, listRevokedIDs())
	require.Zero(t, f.GetCellState().RevokedCount)
	require.Zero(t, f.GetCellState().RevokedDigest)
}
