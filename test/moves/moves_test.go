// Package moves checks the history of clients while slots move between in-process cells, with a fault at each step.
package moves

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/cell"
	"github.com/zalvora/zalstore/internal/admin/fsck"
	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/slot"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/history"
)

const (
	bucket, prefix = "photos", "keys/"
	faultDuration  = 2 * time.Second
	// copyingEvent stands for a time at which the command is copying. The other events are lines of the leaders' logs.
	copyingEvent = "copying"
)

// eventHandler calls onEvent with the message of each log record, on the goroutine that writes it.
type eventHandler struct {
	onEvent func(message string)
}

func (eventHandler) Enabled(_ context.Context, level slog.Level) bool { return level == slog.LevelInfo }
func (h eventHandler) WithAttrs([]slog.Attr) slog.Handler             { return h }
func (h eventHandler) WithGroup(string) slog.Handler                  { return h }

func (h eventHandler) Handle(_ context.Context, record slog.Record) error {
	h.onEvent(record.Message)
	return nil
}

// run is one move of three quarters of the slots from cell 0 to cell 1.
type run struct {
	t     *testing.T
	cells *clustertest.Cells
	// leaders holds those of the cells at the last poll.
	leaders     [2]*clustertest.Node
	stopCommand context.CancelFunc
	mutex       sync.Mutex
}

// fault takes effect before it returns, and then ends with the call of its result, which may block.
type fault func(*run) (end func())

func isolateLeader(cellNumber int) fault {
	return func(r *run) func() {
		leader := r.leaders[cellNumber]
		r.cells.Fabric.Isolate(leader.Name)
		return func() {
			leader.Kill()
			time.Sleep(faultDuration)
			r.cells.Fabric.Heal()
			leader.Start()
		}
	}
}

func cutPower(cellNumber int) fault {
	return func(r *run) func() {
		cluster := r.cells.Cells[cellNumber]
		for _, node := range cluster.Coordinators {
			r.cells.Fabric.Isolate(node.Name)
		}
		return func() {
			cluster.KillNodes()
			time.Sleep(faultDuration)
			r.cells.Fabric.Heal()
			assert.NoError(r.t, cluster.RestartNodes())
		}
	}
}

func partitionCells(r *run) func() {
	for _, source := range r.cells.Cells[0].Coordinators {
		for _, destination := range r.cells.Cells[1].Coordinators {
			r.cells.Fabric.Block(source.Name, destination.Name)
			r.cells.Fabric.Block(destination.Name, source.Name)
		}
	}
	return func() {
		time.Sleep(faultDuration)
		r.cells.Fabric.Heal()
	}
}

func stopCommand(r *run) func() {
	r.stopCommand()
	return func() { time.Sleep(faultDuration) }
}

func TestHistoryOfMoveWithFaultAtEachStep(t *testing.T) {
	faults := []struct {
		name  string
		begin fault
	}{
		{"source leader", isolateLeader(0)}, {"destination leader", isolateLeader(1)},
		{"source power", cutPower(0)}, {"destination power", cutPower(1)},
		{"partition", partitionCells}, {"command", stopCommand},
	}
	for eventIndex, event := range []string{copyingEvent, "sealed slots", "accepted slots", "released slots"} {
		for faultIndex, f := range faults {
			t.Run(event+"/"+f.name, func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					runMove(
						t, scenario{seed: uint64(eventIndex*len(faults) + faultIndex), event: event, fault: f.begin, commandCount: 1},
					)
				})
			})
		}
	}
}

func TestHistoryOfMoveWithTwoCommands(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { runMove(t, scenario{seed: 100, commandCount: 2}) })
}

func TestNoRequestFailsDuringMove(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		for _, operation := range runMove(t, scenario{seed: 102, commandCount: 1}) {
			// The workload abandons some puts itself.
			if duration := operation.ReturnTime - operation.CallTime; duration > 11*time.Millisecond {
				require.True(t, operation.Outcome.IsAnswer(), operation)
				require.Less(t, duration, time.Second, operation)
			}
		}
	})
}

type scenario struct {
	seed uint64
	// fault begins at the first event, unless it is nil.
	event        string
	fault        fault
	commandCount int
}

func runMove(t *testing.T, s scenario) []history.Operation {
	r := &run{t: t}
	var faults sync.WaitGroup
	hasFault := false
	onEvent := func(event string) {
		if event != s.event {
			return
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if !hasFault {
			hasFault = true
			faults.Go(s.fault(r))
		}
	}
	r.cells = clustertest.StartJoinedCells(
		t, 2, clustertest.Config{VolumeCount: 4, Logger: slog.New(eventHandler{onEvent})},
	)
	for _, node := range slices.Concat(r.cells.Cells[0].Volumes, r.cells.Cells[1].Volumes) {
		r.cells.Fabric.SetDelay("operator", node.Name, time.Millisecond)
	}
	stores := []history.ClientStore{r.newStore("first-client"), r.newStore("second-client")}
	workload := &history.Workload{
		Recorder: history.NewRecorder(), Prefix: prefix, Seed: s.seed, ThinkTime: 60 * time.Millisecond,
		UsesVersions:       s.seed%2 == 1,
		LargeWriteInterval: 3 * time.Second,
	}
	ctx, stopWorkers := context.WithCancel(t.Context())
	var workers, commands sync.WaitGroup
	for index := range 6 {
		workers.Go(func() { workload.RunWorker(ctx, stores[index%len(stores)]) })
	}
	time.Sleep(time.Second)
	for range s.commandCount {
		commands.Go(func() { r.moveSlots(&faults, onEvent) })
		time.Sleep(100 * time.Millisecond)
	}
	commands.Wait()
	faults.Wait()
	time.Sleep(time.Second)
	stopWorkers()
	workers.Wait()
	require.Equal(t, s.fault != nil, hasFault)

	require.NoError(t, workload.Recorder.ReadAllKeys(t.Context(), r.newStore("reader"), prefix))
	require.NoError(t, history.Check(workload.Recorder.GetOperations()))
	for _, cluster := range r.cells.Cells {
		admin := cluster.NewOperator()
		defer admin.Close()
		result, err := fsck.CheckCluster(t.Context(), admin, fsck.Options{IsDeep: true, OnProgress: func(string) {}})
		require.NoError(t, err)
		require.Zero(t, result.UnreadableChunkCount, result.Problems)
	}
	return workload.Recorder.GetOperations()
}

func (r *run) newStore(hostName string) history.ClientStore {
	store, err := client.New(client.Config{
		Coordinators: r.cells.Cells[0].CoordinatorAddresses, Dialer: r.cells.NewNetwork(hostName),
		CacheBytes: client.CacheDisabled,
	})
	require.NoError(r.t, err)
	r.t.Cleanup(func() { require.NoError(r.t, store.Close()) })
	if hostName == "first-client" {
		require.NoError(r.t, store.CreateBucket(r.t.Context(), bucket))
	}
	return history.NewClientStore(store, bucket)
}

// moveSlots repeats the command only if the fault has stopped it.
func (r *run) moveSlots(faults *sync.WaitGroup, onEvent func(string)) {
	source, destination := r.cells.Cells[0].NewOperator(), r.cells.Cells[1].NewOperator()
	defer source.Close()
	defer destination.Close()
	slots := slot.NewRange(1024, slot.Count-1)
	ctx, cancel := context.WithCancel(r.t.Context())
	r.mutex.Lock()
	r.stopCommand = cancel
	r.mutex.Unlock()
	var watcher sync.WaitGroup
	watcher.Go(func() { r.watchMove(ctx, []*operator.Client{source, destination}, onEvent) })
	err := cell.Move(ctx, source, destination, slots, cell.MoveOptions{})
	if ctx.Err() != nil {
		faults.Wait()
		err = cell.Move(r.t.Context(), source, destination, slots, cell.MoveOptions{})
	}
	cancel()
	watcher.Wait()
	assert.NoError(r.t, err)
}

// watchMove finds the leaders once the destination has raised its term, and then reports copyingEvent.
func (r *run) watchMove(ctx context.Context, admins []*operator.Client, onEvent func(string)) {
	for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
		source, _ := cell.GetMoveState(ctx, admins[0])
		destination, _ := cell.GetMoveState(ctx, admins[1])
		if destination.GetMove().GetPhase() != protocol.SlotPhase_SLOT_IMPORTING || destination.Term <= source.GetTerm() {
			continue
		}
		for number, cluster := range r.cells.Cells {
			leader, err := cluster.FindLeader(r.t.Context())
			assert.NoError(r.t, err, fmt.Sprint("cell ", number))
			r.mutex.Lock()
			r.leaders[number] = leader
			r.mutex.Unlock()
		}
		for ctx.Err() == nil && destination.GetMove().GetDigest() == 0 {
			time.Sleep(time.Millisecond)
			destination, _ = cell.GetMoveState(ctx, admins[1])
		}
		onEvent(copyingEvent)
		return
	}
}
