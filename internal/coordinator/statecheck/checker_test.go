package statecheck

import (
	"context"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
)

func TestOnlyMemberWithTheMajoritysHistoryIsOutvoted(t *testing.T) {
	logger := slog.New(slog.DiscardHandler)
	for _, hasMajorityHistory := range []bool{false, true} {
		options := metadata.Options{FS: disktest.New(), Directory: "/metadata", Logger: logger}
		store, err := metadata.Open(options)
		require.NoError(t, err)
		checker := &Checker{
			Store: store, Logger: logger, HasMajorityHistory: func(context.Context) bool { return hasMajorityHistory },
		}
		latest := parseRound("10 00 00")
		latest.hasCurrentVoters, latest.own.StoreId = true, store.GetStateReport().StoreId

		require.NoError(t, checker.actOnRound(t.Context(), latest))
		_ = store.Close() // An outvoted store has failed.
		if store, err = metadata.Open(options); hasMajorityHistory {
			require.ErrorIs(t, err, metadata.ErrDamaged)
		} else {
			require.NoError(t, err)
			require.NoError(t, store.Close())
		}
	}
}
