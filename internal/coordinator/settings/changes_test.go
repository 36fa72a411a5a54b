package settings_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/reconcile"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/slot"
)

const createAccessKey = `create_access_key{access_key{id:"KEY" secret:"secret"}}`

func TestAcknowledgedChangeIsInEveryCell(t *testing.T) {
	runWithCells(t, 3, func(t *testing.T, f *fixture) {
		for _, text := range []string{
			`create_bucket{bucket:"photos"}`,
			`set_bucket_cors{bucket:"photos" cors_configuration:"rules"}`,
			`set_bucket_policy{bucket:"photos" policy{document:"policy" public_prefixes:"public/"}}`,
			`set_bucket_versioning{bucket:"photos" versioning:VERSIONING_ENABLED}`,
			`set_lifecycle{bucket:"photos" lifecycle{rules{id:"old" current_age_seconds:86400}}}`,
			createAccessKey,
			`delete_bucket{bucket:"photos"}`,
		} {
			previous := f.readSettings(2)
			require.NoError(t, f.mutate(0, text))
			require.NotEqual(t, previous, f.readSettings(2), text)
			f.requireEqualSettings()
		}
		previous := f.readSettings(2)
		_, err := routing.CallLeader(t.Context(), f.admins[0].Router, protocol.MethodRotateDataKey,
			&protocol.RotateDataKey{Generation: 2})
		require.NoError(t, err)
		require.NotEqual(t, previous, f.readSettings(2))
		f.requireEqualSettings()
	})
}

func TestOnlyTheHomeCellChangesSettings(t *testing.T) {
	runWithCells(t, 2, func(t *testing.T, f *fixture) {
		requireCode(t, protocol.Code_WRONG_CELL, f.mutate(1, `create_bucket{bucket:"photos"}`))
		require.NoError(t, f.mutate(0, `create_bucket{bucket:"photos"}`))
		requireCode(t, protocol.Code_WRONG_CELL, f.mutate(1, `enable_feed{bucket:"photos"}`))
	})
}

func TestChangeIsRefusedWhileACellIsDown(t *testing.T) {
	runWithCells(t, 3, func(t *testing.T, f *fixture) {
		require.NoError(t, f.mutate(0, `create_bucket{bucket:"photos"}`))
		f.Cells.Cells[2].KillNodes()
		startTime := time.Now()
		requireCode(t, protocol.Code_UNAVAILABLE, f.mutate(0, `create_bucket{bucket:"later"}`))
		require.LessOrEqual(t, time.Since(startTime), protocol.RefusalDeadline)
		for cell := range 2 {
			result, err := f.query(cell, `list_buckets{}`)
			require.NoError(t, err)
			require.Len(t, result.Buckets, 1)
		}
		require.NoError(t, f.Cells.Cells[2].RestartNodes())
		require.NoError(t, f.mutate(0, `create_bucket{bucket:"later"}`))
		f.requireEqualSettings()
	})
}

func TestRevocationNeedsNoHomeCell(t *testing.T) {
	runWithCells(t, 2, func(t *testing.T, f *fixture) {
		require.NoError(t, f.mutate(0, createAccessKey))
		f.Cells.Cells[0].KillNodes()
		require.NoError(t, f.mutate(1, `revoke_access_key{id:"KEY"}`))
		require.NoError(t, f.mutate(1, `revoke_access_key{id:"KEY"}`), "a repetition must be able to reach further cells")
		requireCode(t, protocol.Code_ACCESS_KEY_NOT_FOUND, f.mutate(1, `revoke_access_key{id:"OTHER"}`))
		require.NoError(t, f.Cells.Cells[0].RestartNodes())
		time.Sleep(pollDelay)
		for cell := range 2 {
			result, err := f.query(cell, `list_access_keys{prefers_index:true}`)
			require.NoError(t, err)
			require.Empty(t, result.AccessKeyIndex.Entries)
			require.Equal(t, []string{"KEY", "OTHER"}, result.AccessKeyIndex.RevokedIds)
		}
		require.ErrorContains(t, f.mutate(0, createAccessKey), "revoked")
	})
}

func TestAddedCellGetsAllSettings(t *testing.T) {
	runWithSeparateCells(t, 2, smallCell, func(t *testing.T, f *fixture) {
		require.NoError(t, f.mutate(1, `create_access_key{access_key{id:"INITIAL" secret:"secret"}}`))
		require.NoError(t, f.mutate(0, createAccessKey))
		for index := range 5 {
			require.NoError(t, f.mutate(0, fmt.Sprintf(`create_bucket{bucket:"bucket-%d"}`, index)))
			require.NoError(t, f.mutate(0, fmt.Sprintf(`set_bucket_cors{bucket:"bucket-%d" cors_configuration:%q}`,
				index, strings.Repeat("x", 60<<10))))
		}
		expected := f.readSettings(0)
		for range 2 {
			require.NoError(t, f.AddCell(t, 1))
			require.Equal(t, expected, f.readSettings(1))
			f.requireEqualSettings()
		}
		require.True(t, f.getReport(1).SlotTable.SelectSlots(protocol.SlotPhase.IsComplete).IsEmpty())
		require.True(t, f.getReport(0).SlotTable.SelectSlots(protocol.SlotPhase.IsWritable).Complement().IsEmpty())
		require.Equal(t, f.getReport(0).EarliestUnixMs, f.getReport(1).EarliestUnixMs)
		require.Zero(t, f.getReport(0).State.ResumeRevision)
	})
}

func TestAdditionIsRefusedWithoutAChange(t *testing.T) {
	runWithSeparateCells(t, 2, smallCell, func(t *testing.T, f *fixture) {
		require.NoError(t, f.mutate(0, `create_bucket{bucket:"photos"}`))
		require.NoError(t, f.mutate(1, `create_bucket{bucket:"other"}`))
		require.ErrorContains(t, f.AddCell(t, 1), "has 1 buckets")
		for cell := range 2 {
			require.False(t, f.getReport(cell).State.HasCellList())
		}
	})
}

func TestCellListFollowsTheMembers(t *testing.T) {
	config := smallCell
	config.CoordinatorCount = 3
	runWithSeparateCells(t, 2, config, func(t *testing.T, f *fixture) {
		require.NoError(t, f.AddCell(t, 1))
		leader, err := f.Cells.Cells[1].FindLeader(t.Context())
		require.NoError(t, err)
		removed := f.Cells.Cells[1].Coordinators[0]
		if removed == leader {
			removed = f.Cells.Cells[1].Coordinators[1]
		}
		_, err = routing.CallLeader(t.Context(), f.admins[1].Router, protocol.MethodRemoveCoordinator,
			&protocol.CoordinatorRequest{Address: removed.Address})
		require.NoError(t, err)
		removed.Kill()
		time.Sleep(pollDelay)
		for cell := range 2 {
			addresses := f.getReport(cell).State.List.FindCell(1).CoordinatorAddresses
			require.Len(t, addresses, 2)
			require.NotContains(t, addresses, removed.Address)
		}
	})
}

func TestOnlyAClusterWithoutBucketsDividesItsSlots(t *testing.T) {
	runWithCells(t, 3, func(t *testing.T, f *fixture) {
		require.NoError(t, reconcile.DivideSlots(t.Context(), f.NewReconcileConfig(0)))
		for cell := range 3 {
			require.Equal(t, slot.DivideEqually(cell, 3),
				f.getReport(cell).SlotTable.SelectSlots(protocol.SlotPhase.IsComplete))
		}
		require.NoError(t, f.mutate(0, `create_bucket{bucket:"photos"}`))
		require.ErrorContains(t, reconcile.DivideSlots(t.Context(), f.NewReconcileConfig(0)), "has 1 buckets")
	})
}
