package faults_test

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/test/history"
	"github.com/zalvora/zalstore/test/testcluster"
)

const (
	// minServedCount is the number of puts, and of gets, that each store must complete to count as being served.
	minServedCount = 25
	// maxEmptyVolumeBytes covers a volume's state files, index and reserve file.
	maxEmptyVolumeBytes = 512 << 10
)

var (
	errNotRefused = errors.New("request succeeded without the nodes that it needs")
	errNotDurable = errors.New("volume lost a replica that it had voted for")
)

type operationFilter func(history.Operation) bool

func isRequest(history.Operation) bool { return true }

func isGet(operation history.Operation) bool { return operation.Kind == history.KindGet }

func isPutOrDelete(operation history.Operation) bool {
	return operation.Kind == history.KindPut || operation.Kind == history.KindDelete
}

func isPayloadPut(operation history.Operation) bool {
	return operation.Kind == history.KindPut && operation.Content.Size > 0
}

// selectOperations returns the operations that were called after startTime, have returned and pass filter.
func (s *scenario) selectOperations(startTime time.Duration, filter operationFilter) (selected []history.Operation) {
	for _, operation := range s.recorder.GetOperations() {
		if operation.CallTime > startTime && filter(operation) {
			selected = append(selected, operation)
		}
	}
	return selected
}

// waitForOperations waits until selectOperations has expectedCount results from each of stores.
func (s *scenario) waitForOperations(
	stores []history.Store, startTime time.Duration, expectedCount int, filter operationFilter,
) {
	s.t.Helper()
	for _, store := range stores {
		isFromStore := func(operation history.Operation) bool { return operation.Store == store.GetName() }
		testcluster.WaitUntil(s.t, func() error {
			operations := s.selectOperations(startTime, isFromStore)
			summary := history.Summarize(operations)
			count := len(slices.DeleteFunc(operations,
				func(o history.Operation) bool { return !filter(o) }))
			if count < expectedCount {
				return fmt.Errorf("store %s has %d of %d expected results among %s", store.GetName(), count, expectedCount, summary)
			}
			return nil
		})
	}
}

func selectSuccesses(filter operationFilter) operationFilter {
	return func(operation history.Operation) bool {
		return operation.Outcome == history.OutcomeOK && filter(operation)
	}
}

// waitForService waits until new puts and gets have succeeded through S3 and through the Go client.
func (s *scenario) waitForService() {
	s.t.Helper()
	startTime := s.recorder.GetTime()
	s.waitForOperations(s.stores, startTime, minServedCount, selectSuccesses(isPayloadPut))
	s.waitForOperations(s.stores, startTime, minServedCount, selectSuccesses(isGet))
}

// expectRefusals waits until new requests that pass filter have returned, and records a violation if one succeeded.
func (s *scenario) expectRefusals(filter operationFilter) {
	s.t.Helper()
	startTime := s.recorder.GetTime()
	s.waitForOperations(s.stores, startTime, workersPerStore, filter)
	if successes := s.selectOperations(startTime, selectSuccesses(filter)); len(successes) > 0 {
		s.violations = append(s.violations, fmt.Errorf("%w: %v", errNotRefused, successes[0]))
	}
}

func (s *scenario) readAllKeys() error {
	if s.feed != nil {
		testcluster.WaitUntil(s.t, func() error { return s.recorder.CheckExpiry(s.t.Context(), s.directStore, "") })
		require.NoError(s.t, s.feed.ReadToEnd(s.t.Context(), s.directStore))
	}
	return s.recorder.ReadAllKeys(s.t.Context(), s.directStore, "")
}

// findViolations reads every key and checks the history. The workload must have stopped.
func (s *scenario) findViolations() error {
	readErr := s.readAllKeys()
	return errors.Join(errors.Join(s.violations...), readErr, history.Check(s.recorder.GetOperations()))
}

// verifyPromises ends a scenario. All nodes except destroyed must be running, and no fault may be active.
func (s *scenario) verifyPromises(destroyed ...*node) {
	s.t.Helper()
	s.waitForService()
	s.waitForLargeWrites()
	s.stopWorkload()
	s.logStep("workload stopped after %s", history.Summarize(s.recorder.GetOperations()))
	require.NoError(s.t, s.findViolations())

	// Repair and reclamation must not change what clients see.
	s.waitForEndState()
	require.NoError(s.t, s.findViolations())

	s.deleteAllKeys()
	for _, volume := range excludeNodes(s.Volumes, destroyed...) {
		testcluster.WaitUntil(s.t, func() error { return checkVolumeIsEmpty(volume) })
	}
	s.logStep("all disk blocks are reclaimed")
	require.NoError(s.t, s.findViolations())
	for _, node := range s.GetNodes() {
		require.Equal(s.t, !slices.Contains(destroyed, node), node.IsRunning(), "whether %s is running", node.Name)
		require.NotRegexp(s.t, `(?m)^(panic|fatal error): `, node.ReadLog(), "log of %s", node.Name)
	}
}

// waitForLargeWrites waits until the history has a successful multi-chunk put and a successful multipart upload.
func (s *scenario) waitForLargeWrites() {
	s.t.Helper()
	for kind, maxSingleBytes := range map[history.Kind]int64{history.KindPut: protocol.MaxChunkBytes,
		history.KindComplete: client.MinPartBytes} {
		isLarge := func(o history.Operation) bool { return o.Kind == kind && o.Content.Size > maxSingleBytes }
		testcluster.WaitUntil(s.t, func() error {
			if len(s.selectOperations(0, selectSuccesses(isLarge))) == 0 {
				return fmt.Errorf("no large %s has succeeded", kind)
			}
			return nil
		})
	}
}

func (s *scenario) waitForEndState() {
	s.t.Helper()
	ctx := s.t.Context()
	testcluster.WaitUntil(s.t, func() error {
		err := history.AbortOpenUploads(ctx, s.directClient, bucket)
		for _, admin := range s.cellAdmins {
			err = errors.Join(err, history.CheckEndState(ctx, admin))
		}
		if err != nil {
			time.Sleep(time.Second) // Each check looks up every key.
		}
		return err
	})
	s.logStep("end state reached")
}

// listDeletes returns the deletes that empty the bucket.
func (s *scenario) listDeletes() (deletes []history.Write) {
	if s.usesVersions {
		for _, version := range s.recorder.ListVersions(s.t.Context(), s.directStore, "").Versions {
			deletes = append(deletes, history.Write{Key: version.Key, VersionID: version.ID})
		}
		return deletes
	}
	for _, entry := range s.recorder.List(s.t.Context(), s.directStore, "").Entries {
		deletes = append(deletes, history.Write{Key: entry.Key})
	}
	return deletes
}

func (s *scenario) deleteAllKeys() {
	s.t.Helper()
	var group errgroup.Group
	group.SetLimit(32)
	for _, write := range s.listDeletes() {
		group.Go(func() error {
			if operation := s.recorder.Delete(s.t.Context(), s.directStore, write); operation.Outcome != history.OutcomeOK {
				return errors.New(operation.String())
			}
			return nil
		})
	}
	require.NoError(s.t, group.Wait())
}

// checkVolumeIsEmpty measures allocated disk blocks, so it does not depend on the volume's own accounting.
func checkVolumeIsEmpty(volume *node) error {
	const statBlockBytes = 512
	var allocatedBytes int64
	err := filepath.Walk(volume.DataDirectory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			allocatedBytes += info.Sys().(*syscall.Stat_t).Blocks * statBlockBytes
		}
		return ignoreMissingFile(err)
	})
	if err == nil && allocatedBytes > maxEmptyVolumeBytes {
		return fmt.Errorf("%s occupies %d bytes, expected at most %d", volume.Name, allocatedBytes, maxEmptyVolumeBytes)
	}
	return err
}
