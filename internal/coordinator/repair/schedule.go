package repair

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	minRetryDelay = time.Second
	maxRetryDelay = 30 * time.Second
)

// repeatedScanPacer keeps the scans that count, or whose work cannot progress, to about 5% of the time.
var repeatedScanPacer = async.Pacer{PauseRatio: 20}

// passInputs are the facts whose change may let stalled work progress.
type passInputs struct {
	volumes *liveness.Snapshot
	backlog uint64
}

// backoff spaces out passes that achieve nothing, such as scans that find only chunks without a readable replica. Its
// zero value allows a pass.
type backoff struct {
	inputs       passInputs
	endTime      time.Time
	passDuration time.Duration
	delay        time.Duration
}

func (b *backoff) recordFailure(inputs passInputs, passDuration time.Duration) {
	maxDelay := max(maxRetryDelay, repeatedScanPacer.ComputePause(passDuration))
	delay := min(max(2*b.delay, minRetryDelay, passDuration), maxDelay)
	*b = backoff{inputs: inputs, endTime: time.Now(), passDuration: passDuration, delay: delay}
}

func (b *backoff) allowsPass(inputs passInputs) bool {
	idleDuration := time.Since(b.endTime)
	return idleDuration >= b.delay || inputs != b.inputs && idleDuration >= b.passDuration
}

// repeatPass calls runPass while countBacklog is not 0, until ctx is done.
func (m *Manager) repeatPass(ctx context.Context, countBacklog func() uint64, runPass func(context.Context) (hasProgressed bool)) {
	var retry backoff
	async.RunPeriodically(ctx, pollInterval, func() {
		inputs := passInputs{volumes: m.config.Liveness.GetSnapshot(), backlog: countBacklog()}
		if !retry.allowsPass(inputs) {
			return
		}
		if startTime := time.Now(); inputs.backlog == 0 || runPass(ctx) {
			retry = backoff{}
		} else {
			retry.recordFailure(inputs, time.Since(startTime))
		}
	})
}

// copyGoal is the logged state that determines which replicas must move, in which order and how fast.
type copyGoal struct {
	settings     *protocol.RepairSettings
	volumeStates map[protocol.VolumeID]protocol.VolumeState
}

func (m *Manager) getCopyGoal() copyGoal {
	volumes := m.config.Liveness.GetSnapshot().Volumes
	states := make(map[protocol.VolumeID]protocol.VolumeState, len(volumes))
	for _, volume := range volumes {
		states[volume.VolumeId] = volume.State
	}
	return copyGoal{settings: m.config.Store.GetRepairSettings(), volumeStates: states}
}

// superviseCopies starts the copying over whenever its goal changes. A second lost volume therefore never waits
// behind the scan for the first one, or behind a drain or a rebalance.
func (m *Manager) superviseCopies(ctx context.Context) {
	for ctx.Err() == nil {
		m.copyUntilGoalChanges(ctx, m.getCopyGoal())
	}
}

func (m *Manager) copyUntilGoalChanges(ctx context.Context, goal copyGoal) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	copier := &copier{Manager: m, throttle: newThrottle(getVolumeBytesPerSecond(goal.settings), m.config.Store.GetCongestion)}
	var passes sync.WaitGroup
	passes.Go(func() { m.repeatPass(ctx, copier.countScanBacklog, copier.runScanPass) })
	passes.Go(func() { m.repeatPass(ctx, m.config.Store.CountDamaged, copier.runDamagePass) })
	async.RunPeriodically(ctx, pollInterval, func() {
		if current := m.getCopyGoal(); !current.settings.EqualVT(goal.settings) || !maps.Equal(current.volumeStates, goal.volumeStates) {
			cancel()
		}
	})
	passes.Wait()
}
