//go:build scale

package scale

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/backup"
	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/base/monitor"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/slot"
	"github.com/zalvora/zalstore/test/testcluster"
)

const peerCell = 1

var (
	cellPutRate      = flag.Int("cell-put-rate", 6250, "puts per second of TestFullCell and TestWholeScans")
	cellLookupRate   = flag.Int("cell-lookup-rate", 45_000, "lookups per second of TestFullCell and TestWholeScans")
	droppedSlotCount = flag.Int("dropped-slots", 2048, "number of slots that those tests drop, up to 2048")
)

// loadedCell is the first of two cells. Its rows are of all slots, but it owns only the lower half.
type loadedCell struct {
	*group
	load    *metadataLoad
	results resultTable
}

func startLoadedCell(t *testing.T, fileName string) *loadedCell {
	d := newDeployment(t)
	g, peer := d.addCell(*coordinatorCount), d.addCell(1)
	for cell, count := range map[*group]int{g: volumeCount, peer: protocol.ReplicaCount} {
		cell.restartCold()
		cell.startStubVolumes(count)
		cell.waitForVolumes()
	}
	d.joinCells()
	g.createBucket()
	g.unownedSlots, g.hasUniformLookups = slot.DivideEqually(peerCell, len(d.cells)), true
	return &loadedCell{group: g, results: resultTable{t: t, fileName: fileName}}
}

// TestFullCell measures a cell of -repeated-million-keys: its start, its highest rates, and its share of the target's
// load, alone and during the first -phase of an audit, an export and a drop.
func TestFullCell(t *testing.T) {
	c := startLoadedCell(t, "full-cell.csv")
	startDuration := c.fillWithRepeatedTables(*repeatedMillions * 1_000_000)
	startTime := time.Now()
	for _, node := range c.coordinators {
		testcluster.WaitUntil(t, func() error {
			if readMetric(t, node, "zalstore_metadata_filter_cache_ratio") == 0 {
				return fmt.Errorf("%s has not loaded its filters", node.Name)
			}
			return nil
		})
	}
	t.Logf("start_s=%.1f filter_load_s=%.1f bytes_per_key=%.1f filter_cache_ratio=%.2f", startDuration.Seconds(),
		time.Since(startTime).Seconds(), c.readMaxMetric("zalstore_metadata_live_bytes")/float64(c.photoCount),
		c.readMaxMetric("zalstore_metadata_filter_cache_ratio"))
	waitForPhase := func() { time.Sleep(*phaseDuration) }

	c.restartLoad(unlimitedRate, 0)
	c.measurePhase("put_peak", func() float64 { waitForPhase(); return 0 })
	c.restartLoad(*cellPutRate, unlimitedRate)
	c.measurePhase("lookup_peak", func() float64 { waitForPhase(); return 0 })
	c.restartLoad(*cellPutRate, *cellLookupRate)
	defer func() { c.load.stop() }()
	c.measurePhase("alone", func() float64 { waitForPhase(); return 0 })
	c.measurePhase("export", func() float64 { c.beginExport(); waitForPhase(); return 0 })
	c.changeMove(&protocol.MoveCommand{MoveId: exportMoveID, Step: &protocol.MoveCommand_Cancel{Cancel: true}})
	// The sum of the exported rows ends with the term.
	require.NoError(t, c.admin.TransferLeadership(t.Context(), ""))
	c.load.takeInterval(time.Second)
	c.measurePhase("audit", func() float64 {
		v := c.startAudit()
		waitForPhase()
		v.isStopped.Store(true)
		return float64(c.photoCount) * float64(v.auditedCount.Load()) / float64(v.committedCount.Load())
	})
	c.load.takeInterval(protocol.HeartbeatTimeout + time.Second)
	c.measurePhase("alone_again", func() float64 { time.Sleep(*phaseDuration / 2); return 0 })
	c.measurePhase("drop", func() float64 {
		initialCount := c.countDroppedRows()
		c.beginDrop()
		time.Sleep(2 * *phaseDuration)
		return c.countDroppedRows() - initialCount
	})
}

// TestWholeScans runs an export's sum, a backup and a rebuild to their ends, on -distinct-million-keys under load.
func TestWholeScans(t *testing.T) {
	if *distinctMillions == 0 {
		t.Skip("-distinct-million-keys is not set")
	}
	c := startLoadedCell(t, "whole-scans.csv")
	c.flushFirstStore()
	c.growTo(*distinctMillions * 1_000_000)
	t.Logf("bytes_per_key=%.1f", c.readMaxMetric("zalstore_metadata_live_bytes")/float64(c.photoCount))
	c.restartLoad(*cellPutRate, *cellLookupRate)
	defer func() { c.load.stop() }()
	rowCount := float64(c.photoCount)
	c.measurePhase("alone", func() float64 { time.Sleep(*phaseDuration); return 0 })
	c.measurePhase("export", func() float64 {
		c.beginExport()
		c.waitUntil(func() bool {
			state, err := routing.CallLeader(t.Context(), c.admin.Router, protocol.MethodGetMoveState,
				&protocol.MoveStateRequest{})
			require.NoError(t, err)
			return state.Move.InitialRows != nil
		})
		return rowCount
	})
	c.measurePhase("backup", func() float64 {
		_, err := backup.Create(t.Context(), c.admin, filepath.Join(t.TempDir(), "backup"), func(string) {})
		require.NoError(t, err)
		return rowCount
	})
	c.commitUntilLogIsCompacted()
	c.restartLoad(*cellPutRate, *cellLookupRate)
	rowCount += float64(c.photoCount-uint64(rowCount)) / 2 // The load skips half of the numbers.
	c.measurePhase("rebuild", func() float64 {
		follower := c.coordinators[(c.findLeaderIndex()+1)%len(c.coordinators)]
		follower.WipeData()
		follower.Start()
		c.waitUntil(func() bool { return monitor.IsReady(follower.GetMetricsAddress()) })
		require.Equal(t, 1.0, readMetric(t, follower, "zalstore_raft_checkpoints_restored_total"), "restored checkpoints")
		return rowCount
	})
}

// commitUntilLogIsCompacted keeps an empty follower from replaying the whole log, which lacks the ingested rows.
func (c *loadedCell) commitUntilLogIsCompacted() {
	c.restartLoad(unlimitedRate, 0)
	leader, highestBytes := c.coordinators[c.findLeaderIndex()], 0.0
	c.waitUntil(func() bool {
		logBytes := readMetric(c.t, leader, "zalstore_raft_log_bytes")
		highestBytes = max(highestBytes, logBytes)
		return logBytes < highestBytes
	})
}

// waitUntil has only the test's timeout, because the duration grows with the store.
func (c *loadedCell) waitUntil(isDone func() bool) {
	require.NoError(c.t, operator.WaitUntil(c.t.Context(), func() error {
		if err := context.Cause(c.load.ctx); err != nil || isDone() {
			return nil // takeInterval reports a failure of the load.
		}
		return errors.New("phase is still running")
	}))
}

// restartLoad returns after a warm-up.
func (c *loadedCell) restartLoad(commitRate, lookupRate int) {
	if c.load != nil {
		c.load.stop()
	}
	c.load = c.startLoad(commitRate, lookupRate)
	c.load.takeInterval(*phaseDuration / 3)
}

// measurePhase reports the load during run, which returns the number of rows that it has processed.
func (c *loadedCell) measurePhase(name string, run func() float64) {
	leader := []*testcluster.Node{c.coordinators[c.findLeaderIndex()]}
	before := readUsage(c.t, leader)
	c.load.takeInterval(0)
	rowCount := run()
	sample, after := c.load.takeInterval(0), readUsage(c.t, leader)
	seconds := sample.duration.Seconds()
	c.results.addNamedRow(name, []column{
		{"seconds", seconds},
		{"rows_per_s", rowCount / seconds},
		{"puts_per_s", sample.getCommitRate()},
		{"lookups_per_s", float64(sample.lookups.TotalCount()) / seconds},
		{"put_p99_ms", sample.commits.getPercentileMillis(99)},
		{"lookup_p99_ms", sample.lookups.getPercentileMillis(99)},
		{"leader_cores", (after.cpuSeconds - before.cpuSeconds) / seconds},
		{"leader_rss_mib", after.residentBytes / mebibyte},
	})
}

const exportMoveID, importMoveID = 1, 2

func (c *loadedCell) changeMove(command *protocol.MoveCommand) {
	_, err := routing.CallLeader(c.t.Context(), c.admin.Router, protocol.MethodChangeMove, command)
	require.NoError(c.t, err)
}

// beginExport exports half of the owned slots. The leader then sums their rows.
func (c *loadedCell) beginExport() {
	c.changeMove(&protocol.MoveCommand{MoveId: exportMoveID, Step: &protocol.MoveCommand_BeginExport{
		BeginExport: &protocol.BeginMove{Slots: slot.DivideEqually(0, 4).Encode(), PeerCell: peerCell},
	}})
}

// beginDrop cancels an import into unowned slots, which makes the leader drop their rows as it drops a released copy.
func (c *loadedCell) beginDrop() {
	var slots slot.Set
	for number := range c.unownedSlots.All() {
		if slots.Len() < *droppedSlotCount {
			slots.Add(number)
		}
	}
	c.changeMove(&protocol.MoveCommand{MoveId: importMoveID, Step: &protocol.MoveCommand_BeginImport{
		BeginImport: &protocol.BeginMove{Slots: slots.Encode(), PeerCell: peerCell},
	}})
	c.changeMove(&protocol.MoveCommand{MoveId: importMoveID, Step: &protocol.MoveCommand_Cancel{Cancel: true}})
}

// countDroppedRows counts the chunks whose replicas are in the deletion queues, or have been deleted.
func (c *loadedCell) countDroppedRows() float64 {
	replicaCount := c.readMaxMetric("zalstore_metadata_queued_deletions")
	for _, v := range c.volumes {
		replicaCount += float64(v.deletedCount.Load())
	}
	return replicaCount / protocol.ReplicaCount
}
