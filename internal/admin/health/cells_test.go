package health

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/slot"
)

// newCellReport returns a cell in which the lower half of the slots has lowerPhase, and the upper one upperPhase.
func newCellReport(number uint32, lowerPhase, upperPhase protocol.SlotPhase, moveTime time.Time) CellReport {
	return NewCellReport(number, &protocol.View{SlotTable: &protocol.SlotTable{Ranges: []*protocol.SlotRange{
		{Last: 2047, Phase: lowerPhase}, {First: 2048, Last: 4095, Phase: upperPhase, OfferedUnixMs: moveTime.UnixMilli()},
	}}}, nil)
}

func TestMergedReportChecksTheSlots(t *testing.T) {
	const owned, absent = protocol.SlotPhase_SLOT_OWNED, protocol.SlotPhase_SLOT_ABSENT
	now, yesterday := time.Now(), time.Now().Add(-copyWarningAge)
	source := newCellReport(0, owned, protocol.SlotPhase_SLOT_RELEASED, now)
	for expected, other := range map[string]CellReport{
		"":                                    newCellReport(1, absent, owned, now),
		"cell 0 keeps a copy of 2,048 slots":  newCellReport(1, absent, owned, yesterday),
		"no cell owns the slots 2048-4095":    newCellReport(1, absent, protocol.SlotPhase_SLOT_ACCEPTED, now),
		"several cells own the slots 0-2047:": newCellReport(1, owned, owned, now),
		"cell 1 is down: no leader":           NewCellReport(1, nil, errors.New("no leader\ndetails")),
	} {
		reports := []*Report{{IsHealthy: true}, {IsHealthy: true}}
		if other.State == StateDown {
			reports[1] = nil
		}
		total := MergeReports([]CellReport{source, other}, reports)
		lines := strings.Join(append(total.Problems, total.Warnings...), "\n")
		require.True(t, strings.HasPrefix(lines, expected) && (lines == "") == (expected == ""), "%q: %q", expected, lines)
	}
}

func TestMergedReportAddsUpTheCells(t *testing.T) {
	const owned, absent = protocol.SlotPhase_SLOT_OWNED, protocol.SlotPhase_SLOT_ABSENT
	newReport := func(objectCount uint64, problems ...string) *Report {
		return &Report{
			IsHealthy: len(problems) == 0, Problems: problems, Usage: Usage{LiveBytes: 10}, Volumes: []VolumeReport{{ID: 1}},
			Buckets: NewBucketsReport([]*protocol.Bucket{
				{Name: "photos", Usage: &protocol.BucketUsage{ObjectCount: objectCount}},
			}),
		}
	}
	total := MergeReports(
		[]CellReport{newCellReport(0, owned, absent, time.Now()), newCellReport(5, absent, owned, time.Now())},
		[]*Report{newReport(2), newReport(3, "1 volume is down")})
	require.False(t, total.IsHealthy)
	require.Equal(t, []string{"cell 5: 1 volume is down"}, total.Problems)
	require.EqualValues(t, 20, total.Usage.LiveBytes)
	require.EqualValues(t, 5, total.Buckets.Largest[0].ObjectCount)
	require.EqualValues(t, 5, *total.Volumes[1].Cell)
	var text strings.Builder
	total.WriteText(&text)
	require.Contains(t, text.String(), "\n5\tdegraded\t2048\t0\t")
}

func TestGatewayIsListedOnceAndDownOnlyIfNoCellHearsIt(t *testing.T) {
	newReport := func(firstState State) *Report {
		report := &Report{Gateways: []GatewayReport{{Name: "a", State: firstState}, {Name: "b", State: StateDown}}}
		report.AssessHealth()
		return report
	}
	merged := MergeReports([]CellReport{{Number: 0}, {Number: 1}}, []*Report{newReport(StateDown), newReport(StateReady)})
	require.Equal(t, []GatewayReport{{Name: "a", State: StateReady}, {Name: "b", State: StateDown}}, merged.Gateways)
	require.Equal(t, 1, strings.Count(strings.Join(merged.Warnings, "\n"), "has stopped reporting"), merged.Warnings)
}

func TestMoveIsShownAndCausesAWarningOnceAbandoned(t *testing.T) {
	view := &protocol.View{SlotTable: new(protocol.SlotTable).Update(slot.NewRange(0, 9), func(r *protocol.SlotRange) {
		r.Phase, r.PeerCell = protocol.SlotPhase_SLOT_EXPORTING, 2
	})}
	report := &Report{Cells: []CellReport{NewCellReport(1, view, nil)}}
	require.Equal(t, []string{"slots 0-9 from cell 1 to cell 2"}, report.DescribeMoves())
	require.Empty(t, describeAbandonedMoves(report))

	view.ExportIdleMillis = time.Hour.Milliseconds()
	report.Cells[0] = NewCellReport(1, view, nil)
	require.Contains(t, describeAbandonedMoves(report), "from cell 1 to cell 2 for 1h0m0s")
}
