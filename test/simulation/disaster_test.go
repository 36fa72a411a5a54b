package simulation

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/zalvora/zalstore/internal/admin/retained"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/longtest"
)

var disasterCount = flag.Uint64("disaster-count", 11, "number of seeds of TestDisasterRecovery")

// disasterKind names what happens to the coordinators, and the command with which the operator responds.
type disasterKind string

const (
	lossAndRestore     disasterKind = "loss and restore"
	lossAndRecover     disasterKind = "loss and recover"
	rollbackAndRecover disasterKind = "rollback and recover"
	rollbackAndDismiss disasterKind = "rollback and dismiss"
)

// procedureFaultNames are the faults that destroy no durable state and need no operator.
var procedureFaultNames = []string{
	"crash", "crash at a disk operation", "crash of several nodes", "power loss of all nodes", "graceful restart", "pause",
	"isolation", "partition", "blocked links", "connection resets", "flapping", "disk errors", "full disk", "stalled disk",
}

// disasterScenario is what a seed of TestDisasterRecovery determines in advance.
type disasterScenario struct {
	settings
	Kind      disasterKind
	HasMirror bool
	// HasLateVolumes keeps some volumes down until the operator has tried to recover and to release without them.
	HasLateVolumes bool
	// HasLateVersioning enables versioning only after the metadata has been saved.
	HasLateVersioning bool
	// HasOutages keeps all volumes but one down while a volume is added.
	HasOutages bool
	FaultName  string
}

func (s disasterScenario) String() string {
	type fields disasterScenario
	return fmt.Sprintf("%+v", fields(s))
}

func (s disasterScenario) isRollback() bool {
	return s.Kind == rollbackAndRecover || s.Kind == rollbackAndDismiss
}

func generateDisasterScenario(seed uint64, random generator) disasterScenario {
	kinds := []disasterKind{lossAndRestore, lossAndRecover, rollbackAndRecover, rollbackAndDismiss}
	generated := disasterScenario{
		settings: generateSettings(random), Kind: kinds[seed%4], HasMirror: seed%3 == 2,
		HasLateVolumes: random.drawBool(0.5), FaultName: drawElement(random, procedureFaultNames...),
	}
	generated.CoordinatorCount, generated.UsesVersions = 3, seed%5 < 2
	generated.HasLateVersioning, generated.HasOutages = seed%10 == 0, seed%7 == 0
	generated.SegmentBytes = max(generated.SegmentBytes, 256<<10)
	if generated.isRollback() {
		generated.VolumeCount = 8 // 3 are no witnesses, and are not reverted.
	}
	return generated
}

// disaster is one execution of a disasterScenario.
type disaster struct {
	*simulation
	scenario  disasterScenario
	random    generator
	directory string
	// writes holds the acknowledged puts and deletes of each key, oldest first.
	writes map[string][]*acknowledgedWrite
	// snapshots holds the disks to which nodes return.
	snapshots map[*node]diskImage
	// removedIDs holds the volumes that were removed after the backup, and lateVolumes those that are kept down.
	removedIDs  []protocol.VolumeID
	lateVolumes []*node
	// lines and recoveryBucket are the output of the last recovery of the retained writes.
	recoveryBucket string
	lines          []retained.Entry
	// needsForce means that the operator has accepted the failure of that recovery.
	needsForce bool
	faults     sync.WaitGroup
	// mirror is nil if the scenario has none.
	mirror *mirrorProcess
}

func TestDisasterRecovery(t *testing.T) {
	longtest.SkipIfShort(t)
	runSeeds(t, *disasterCount, func(t *testing.T, seed uint64) map[string]int {
		random, directory := newGenerator(seed), t.TempDir()
		scenario := generateDisasterScenario(seed, random)
		return runSimulation(t, scenario, scenario.settings, random, func(s *simulation) error {
			d := &disaster{
				simulation: s, scenario: scenario, random: random.fork(), directory: directory,
				writes: map[string][]*acknowledgedWrite{}, snapshots: map[*node]diskImage{},
			}
			defer d.stopMirror()
			defer d.faults.Wait()
			return d.runSteps()
		})
	}, func(int, map[string]int) {})
}

type disasterStep struct {
	name string
	run  func() error
}

func (d *disaster) runSteps() error {
	preparation := []disasterStep{
		{"form the cluster", d.waitUntilFormed},
		{"create the bucket", d.configureBucket},
		{"start the mirror", d.startMirror},
		{"write before the backup", d.writeObjects},
		{"select the null versions", d.selectNullVersions},
		{"save the metadata", d.saveMetadata},
		{"enable versioning", d.enableVersioning},
		{"write after the backup", d.writeObjects},
		{"wait for the mirror", d.waitForMirror},
		{"change the volumes", d.changeVolumes},
		{"destroy the metadata", d.destroyMetadata},
	}
	procedure := []disasterStep{
		{"replace the metadata", d.replaceMetadata},
		{"move the volumes", d.moveVolumes},
		{"repeat the bucket settings", d.enableVersioning},
		{"repeat the deletes", d.repeatDeletes},
		{"try an early release", d.tryEarlyRelease},
		{"recover the writes", d.recoverWrites},
		{"reinstate the writes", d.reinstateWrites},
		{"release the replicas", d.releaseReplicas},
	}
	procedure = slices.Insert(procedure, d.random.IntN(len(procedure)), disasterStep{"start a fault", d.startFault})
	checks := []disasterStep{{"check the keys", d.checkKeys}, {"check the mirror", d.checkMirror}}
	for _, step := range slices.Concat(preparation, procedure, checks) {
		d.logger.Info("step: " + step.name)
		if err := step.run(); err != nil {
			return fmt.Errorf("%s: %w", step.name, err)
		}
	}
	return nil
}

func (d *disaster) startFault() error {
	index := slices.IndexFunc(faultKinds, func(kind faultKind) bool { return kind.name == d.scenario.FaultName })
	offset := drawLogUniform(d.random, time.Millisecond, 2*time.Second)
	duration := drawLogUniform(d.random, 100*time.Millisecond, 30*time.Second)
	injected := &fault{simulation: d.simulation, name: d.scenario.FaultName, random: d.random.fork()}
	d.faults.Go(func() {
		time.Sleep(offset)
		var cancel context.CancelFunc
		injected.ctx, cancel = context.WithTimeout(context.Background(), duration)
		defer cancel()
		faultKinds[index].inject(injected)
	})
	return nil
}

// repeatCommand runs command with new clients, as a new process would have them, until it succeeds.
func (d *disaster) repeatCommand(command func(context.Context, retained.Cluster) error) error {
	return waitUntil(repairTimeout, func(ctx context.Context) error {
		err := d.runCommand(ctx, command)
		if err != nil {
			d.logger.Info("command failed", "error", err)
			time.Sleep(time.Second)
		}
		return err
	})
}

func (d *disaster) runCommand(ctx context.Context, command func(context.Context, retained.Cluster) error) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	clients := retained.Cluster{Admin: d.newOperator(), Store: d.newCheckingClient(), OnProgress: func(string) {}}
	defer clients.Admin.Close()
	defer clients.Store.Close()
	return command(ctx, clients)
}
