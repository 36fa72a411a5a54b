package settings_test

import (
	"crypto/rand"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"

	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/coordinator/proposer"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

// pollDelay exceeds the time in which the leaders poll each other twice.
const pollDelay = 4 * time.Second

var smallCell = clustertest.Config{CoordinatorCount: 1, VolumeCount: 3}

type fixture struct {
	*clustertest.Cells
	t      *testing.T
	admins []*operator.Client
}

func runWithSeparateCells(t *testing.T, cellCount int, config clustertest.Config, test func(*testing.T, *fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{Cells: clustertest.StartSeparateCells(t, cellCount, config), t: t}
		for _, cell := range f.Cells.Cells {
			admin := cell.NewOperator()
			defer admin.Close()
			f.admins = append(f.admins, admin)
		}
		test(t, f)
	})
}

func runWithCells(t *testing.T, cellCount int, test func(*testing.T, *fixture)) {
	runWithSeparateCells(t, cellCount, smallCell, func(t *testing.T, f *fixture) {
		for number := 1; number < cellCount; number++ {
			require.NoError(t, f.AddCell(t, number))
		}
		test(t, f)
	})
}

// mutate sends a mutation in text format to one cell.
func (f *fixture) mutate(cell int, text string) error {
	mutation := &protocol.Mutation{}
	require.NoError(f.t, prototext.Unmarshal([]byte(text), mutation))
	mutation.Request = &protocol.Request{
		Id: []byte(rand.Text()[:protocol.RequestIDBytes]), SupportedVersion: protocol.SupportedClusterVersion,
		DeadlineLogTime: time.Hour.Milliseconds(),
	}
	return proposer.RequireSuccess(
		routing.CallLeader(f.t.Context(), f.admins[cell].Router, protocol.MethodMutate, mutation))
}

func (f *fixture) query(cell int, text string) (*protocol.QueryResult, error) {
	query := &protocol.Query{}
	require.NoError(f.t, prototext.Unmarshal([]byte(text), query))
	query.SupportedVersion = protocol.SupportedClusterVersion
	return routing.CallAny(f.t.Context(), f.admins[cell].Router, protocol.MethodQuery, query)
}

func (f *fixture) getReport(cell int) *protocol.CellReport {
	report, err := routing.CallLeader(f.t.Context(), f.admins[cell].Router, protocol.MethodGetCellReport,
		&protocol.CellReportRequest{IncludesRevokedIds: true})
	require.NoError(f.t, err)
	return report
}

// readSettings returns the values of all records of a cell, by key.
func (f *fixture) readSettings(cell int) map[string]string {
	values := map[string]string{}
	for keys := new(protocol.SettingRange); keys != nil; {
		page, err := routing.CallLeader(f.t.Context(), f.admins[cell].Router, protocol.MethodReadSettings, keys)
		require.NoError(f.t, err)
		for _, record := range page.Records {
			values[string(record.Key)] = string(record.Value)
		}
		if keys = nil; len(page.Range.End) > 0 {
			keys = &protocol.SettingRange{Start: page.Range.End}
		}
	}
	return values
}

func (f *fixture) requireEqualSettings() {
	f.t.Helper()
	for cell := 1; cell < len(f.admins); cell++ {
		require.Equal(f.t, f.readSettings(0), f.readSettings(cell), "cell %d", cell)
	}
}

func requireCode(t *testing.T, expected protocol.Code, err error) {
	t.Helper()
	require.Equal(t, expected, protocol.GetCode(err), "error: %v", err)
}
