package metadata

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/testutil/disktest"
)

func TestMatchedWritesExcludeTermsBeforeAnUnmatchedLeader(t *testing.T) {
	store, err := Open(Options{FS: disktest.New(), Directory: "/metadata", Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer func() { require.NoError(t, store.Close()) }()
	report := store.GetStateReport()
	for _, step := range []struct{ precedingTerm, term, expectedFirstTerm uint64 }{
		{2, 3, 3}, {2, 3, 3}, {3, 4, 3}, {4, 7, 3}, {8, 9, 9},
	} {
		require.NoError(t, store.AddMatchedTerm(report, step.precedingTerm, step.term))
		require.Equal(t, step.expectedFirstTerm, store.GetMatchedWrites().FirstTerm, "%+v", step)
		require.Equal(t, step.term, store.GetMatchedWrites().LastTerm)
	}
	require.NoError(t, store.ClearMatchedWrites(report))
	require.Nil(t, store.GetMatchedWrites())

	report.StoreId++
	require.NoError(t, store.AddMatchedTerm(report, 9, 10))
	require.Nil(t, store.GetMatchedWrites())
}
