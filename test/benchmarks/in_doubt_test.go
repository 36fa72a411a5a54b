package benchmarks_test

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/bench"
	"github.com/zalvora/zalstore/test/testcluster"
)

const (
	inDoubtCount        = 5000
	inDoubtObjectBytes  = 4000
	verifierConcurrency = 32
	// inDoubtClientCount Go clients share the puts, because admission control limits an idle one to 64.
	inDoubtClientCount = 100
	// warmupPutCount puts connect a client to every volume, so that payload is under way when it is closed.
	warmupPutCount = 10
)

func BenchmarkInDoubt(b *testing.B) {
	options := scenarioOptions{}
	b.Run("clients-alive", func(b *testing.B) {
		runForOutageFaults(b, options, func(s *scenario, fault outageFault) {
			visibleCount, err := s.measureResolution(fault, func(*client.Client) {})
			require.NoError(s.b, err)
			require.Equal(s.b, inDoubtCount, visibleCount)
		})
	})
	b.Run("clients-closed", func(b *testing.B) {
		runForOutageFaults(b, options, func(s *scenario, fault outageFault) {
			_, err := s.measureResolution(fault, func(sender *client.Client) { sender.Close() })
			require.Error(s.b, err)
		})
	})
}

// measureResolution sends inDoubtCount puts through idle Go clients while all volumes are paused, so that each is
// prepared and none can collect its votes. The volumes resume after the faults. putErr is the first error of the puts.
func (s *scenario) measureResolution(
	leaderFault outageFault, injectClientFault func(*client.Client),
) (visibleCount int, putErr error) {
	objects, senders := generateObjects(inDoubtCount, inDoubtObjectBytes), s.startWarmClients()
	load := s.startLoad()
	leader := s.WaitForLeader()
	for _, volume := range s.Volumes {
		volume.Pause()
	}
	var puts errgroup.Group
	for index, key := range slices.Collect(maps.Keys(objects)) {
		store := bench.NewClientStore(senders[index%len(senders)], bucket)
		puts.Go(func() error { return store.Put(s.b.Context(), key, objects[key]) })
	}
	s.waitUntil(fmt.Sprint(inDoubtCount, " transactions are in doubt"), func() bool {
		count := s.readMetric(leader, "zalstore_txns_in_doubt")
		s.b.ReportMetric(count, "in-doubt")
		return count >= inDoubtCount
	})

	faultTime := time.Now()
	leaderFault.inject(leader)
	var faults sync.WaitGroup
	for _, sender := range senders {
		faults.Go(func() { injectClientFault(sender) })
	}
	faults.Wait()
	for _, volume := range s.Volumes {
		volume.Resume()
	}
	s.waitForService()
	s.reportMillis(time.Since(faultTime), "served")
	successor := s.WaitForLeader()
	s.waitUntil("all inherited transactions are decided", func() bool {
		return s.readMetric(successor, "zalstore_txns_inherited") == 0
	})
	s.reportMillis(time.Since(faultTime), "decided")

	putErr = puts.Wait()
	time.Sleep(time.Until(faultTime.Add(observationDuration)))
	s.requireNoErrors(load.finish())
	liveStore := s.openStore(0)
	visibleCount = s.countVisibleObjects(liveStore, objects)
	s.b.ReportMetric(float64(visibleCount), "visible")
	// Every key must be writable again.
	s.visitObjects(objects, func(key string, content []byte) error { return liveStore.Put(s.b.Context(), key, content) })
	return visibleCount, putErr
}

func (s *scenario) startWarmClients() (senders []*client.Client) {
	var puts errgroup.Group
	for clientIndex := range inDoubtClientCount {
		senders = append(senders, s.NewClient())
		store := bench.NewClientStore(senders[clientIndex], bucket)
		for key, content := range generateObjects(warmupPutCount, inDoubtObjectBytes) {
			puts.Go(func() error { return store.Put(s.b.Context(), fmt.Sprint("warmup/", clientIndex, key), content) })
		}
	}
	require.NoError(s.b, puts.Wait())
	return senders
}

// generateObjects returns random contents by key.
func generateObjects(count, size int) map[string][]byte {
	objects := make(map[string][]byte, count)
	for index := range count {
		objects[fmt.Sprint("interrupted/", index)] = testcluster.GenerateContent(size)
	}
	return objects
}

func (s *scenario) visitObjects(objects map[string][]byte, visit func(key string, content []byte) error) {
	s.b.Helper()
	var group errgroup.Group
	group.SetLimit(verifierConcurrency)
	for key, content := range objects {
		group.Go(func() error { return visit(key, content) })
	}
	require.NoError(s.b, group.Wait())
}

// countVisibleObjects requires that each of objects is either absent or whole.
func (s *scenario) countVisibleObjects(store bench.Store, objects map[string][]byte) int {
	s.b.Helper()
	var visibleCount atomic.Int64
	s.visitObjects(objects, func(key string, expected []byte) error {
		var actual bytes.Buffer
		if isFound, err := store.Get(s.b.Context(), key, &actual); err != nil || !isFound {
			return err
		}
		if !bytes.Equal(expected, actual.Bytes()) {
			return fmt.Errorf("key %s has %d bytes that are not the %d bytes of its put", key, actual.Len(), len(expected))
		}
		visibleCount.Add(1)
		return nil
	})
	return int(visibleCount.Load())
}
