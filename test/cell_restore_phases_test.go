package test

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/cell"
	"github.com/zalvora/zalstore/internal/admin/recovery"
	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/test/testcluster"
)

var restoresAtEveryPhase = flag.Bool("cell-restores", false,
	"restore cells at every phase of a move, which takes about 10 minutes")

// moveEvents are the log messages of the coordinators at which a test destroys a cell, in the order of a move.
var moveEvents = []string{
	"copying", "sealed slots", "accepted slots", "released slots", "activated slots", "Command_BeginDrop",
	"dropped a copy",
}

// The test follows "Restore one of several cells" in docs/disaster-recovery.md, with the fence.
func TestCellsAreRestoredAtEveryPhaseOfAMove(t *testing.T) {
	if !*restoresAtEveryPhase {
		t.Skip("it needs -cell-restores")
	}
	for _, event := range moveEvents {
		for _, cells := range [][]int{{0}, {1}, {0, 1}} {
			t.Run(fmt.Sprint(event, cells), func(t *testing.T) { checkRestoreDuringMove(t, event, cells) })
		}
	}
}

func checkRestoreDuringMove(t *testing.T, event string, cells []int) {
	cluster := startCluster(t, testcluster.Options{
		CellCount: 2, CoordinatorCount: 3, VolumeCount: 3, Environment: []string{"ZALSTORE_DELETION_GRACE=2s"},
	})
	contents, directory := putObjects(t, cluster, 200), filepath.Join(t.TempDir(), "backups")
	cluster.MustRun("backup", "--dir", directory)
	stopPuts := startPuts(t, cluster, contents)
	moveArguments := []string{"cell", "move", "--slots", "0-1023", "--to", "1", "--backup-dir", directory, "--yes"}
	command := cluster.NewCommand()
	command.Timeout = 7 * time.Minute
	var move sync.WaitGroup
	move.Go(func() {
		result := command.Run(t, moveArguments...)
		t.Logf("the move has exited with %d: %.300s", result.ExitCode, result.Stderr[max(len(result.Stderr)-300, 0):])
	})

	waitForMoveEvent(t, cluster, event)
	var lost []*testcluster.Node
	for _, number := range cells {
		lost = append(lost, testcluster.SelectCell(cluster.Coordinators, number)...)
	}
	testcluster.KillNodes(lost...)
	t.Logf("the last event was %q", findLastMoveEvent(cluster))
	for _, number := range cells {
		restoreCell(t, cluster, number, directory)
	}
	t.Log(cluster.MustRun("cell", "reconcile", "--yes", "--json"))
	move.Wait()
	stopPuts()
	cluster.MustRun("backup", "--dir", directory)
	for _, number := range cells {
		selection := fmt.Sprint("--cell=", number)
		lines := cluster.MustRun("retained", "recover", selection)
		if lines != "" {
			cluster.MustRun("retained", "reinstate", selection, writeFile(t, "confirmed.json", []byte(lines)), "--yes")
		}
	}
	cluster.MustRun("cell", "drop", "--backup-dir", directory)
	for _, number := range cells {
		cluster.MustRun("retained", "release", "--cell", strconv.Itoa(number), "--yes")
	}
	requireObjects(t, cluster, contents)

	cluster.MustRun(moveArguments...)
	requireObjects(t, cluster, contents)
	cluster.MustRun("fsck", "--deep")
	cluster.MustRun("status", "--wait", "1m")
	t.Logf("%d acknowledged keys are intact", len(contents))
}

// startPuts writes new keys until stop is called, which adds the acknowledged ones to contents.
func startPuts(t *testing.T, cluster *testcluster.Cluster, contents map[string][]byte) (stop func()) {
	store, acknowledged, index := cluster.NewClient(), map[string][]byte{}, 0
	stopPuts := async.StartPeriodic(t.Context(), 20*time.Millisecond, func(ctx context.Context) {
		index++
		key := fmt.Sprint("later-", index)
		if _, err := store.Put(ctx, "photos", key, bytes.NewReader([]byte(key)), nil); err == nil {
			acknowledged[key] = []byte(key)
		}
	})
	return func() {
		stopPuts()
		maps.Copy(contents, acknowledged)
	}
}

// findLastMoveEvent returns the latest of moveEvents that any coordinator has logged, or "".
func findLastMoveEvent(cluster *testcluster.Cluster) string {
	var logs []byte
	for _, node := range cluster.Coordinators {
		content, _ := os.ReadFile(node.LogFile) // A missing file has no event.
		logs = append(logs, content...)
	}
	for _, event := range slices.Backward(moveEvents) {
		if bytes.Contains(logs, []byte(event)) {
			return event
		}
	}
	return ""
}

func waitForMoveEvent(t *testing.T, cluster *testcluster.Cluster, event string) {
	destination := cluster.NewCellOperator(1)
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(500 * time.Microsecond) {
		if event == moveEvents[0] {
			if state, err := cell.GetMoveState(t.Context(), destination); err == nil && state.Move.GetDigest() != 0 {
				return
			}
		} else if slices.Index(moveEvents, findLastMoveEvent(cluster)) >= slices.Index(moveEvents, event) {
			return
		}
	}
	require.FailNow(t, "the move has not reached the event", event)
}

// restoreCell gives the stopped coordinators of a cell empty disks, and restores its latest backup in directory.
func restoreCell(t *testing.T, cluster *testcluster.Cluster, number int, directory string) {
	coordinators := testcluster.SelectCell(cluster.Coordinators, number)
	for _, node := range coordinators {
		node.WipeData()
	}
	var plan recovery.Plan
	cluster.RunJSON(&plan, getRecoveryArguments("restore", slices.Max(listBackups(t, directory, number)), coordinators[0],
		"--yes", "--cell", strconv.Itoa(number))...)
	for _, node := range coordinators {
		node.Start()
	}
	for _, node := range testcluster.SelectCell(cluster.Volumes, number) {
		node.Kill()
		node.Environment = []string{"ZALSTORE_MOVE_TO_CLUSTER=" + plan.ClusterID}
		node.Start()
	}
	admin := cluster.NewCellOperator(number)
	testcluster.WaitUntil(t, func() error { return admin.CheckWritable(t.Context(), 3) })
}
