package upgrade_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/test/history"
	"github.com/zalvora/zalstore/test/testcluster"
)

const (
	workersPerEndpoint = 2
	// minServedCount is the number of requests that each endpoint must answer between two steps of a test.
	minServedCount = 20
	// maxAbandonmentTimeout separates the puts that history.Workload abandons on purpose from all other requests.
	maxAbandonmentTimeout = time.Second
	abandonedPut          = "abandoned put"
)

// endpoint is a history.Store that reports every failed request, also one that a retry hides from the history.
type endpoint struct {
	history.Store
	name      string
	onFailure func(error)
	// mayRefuse turns every failure into an unknown outcome.
	mayRefuse atomic.Bool
	// workers holds the goroutines that send requests. cancelWorkers is nil while there are none.
	workers       sync.WaitGroup
	cancelWorkers context.CancelFunc
}

func (e *endpoint) GetName() string { return e.name }

func (e *endpoint) checkError(request, key string, err error) error {
	isAnswer := slices.ContainsFunc([]error{
		nil, client.ErrKeyNotFound, client.ErrPreconditionFailed, client.ErrInvalidRange, client.ErrUploadNotFound,
		client.ErrVersionNotFound, client.ErrVersionIsDeleteMarker,
	}, func(class error) bool { return errors.Is(err, class) })
	switch {
	case isAnswer:
	case e.mayRefuse.Load():
		return fmt.Errorf("%w: %w", client.ErrOutcomeUnknown, err)
	case request != abandonedPut:
		now := time.Now().Format(time.StampMilli)
		e.onFailure(fmt.Errorf("at %s, %s of %q through %s: %w", now, request, key, e.name, err))
	}
	return err
}

func (e *endpoint) Put(ctx context.Context, write history.Write, data []byte) (string, error) {
	request := "put"
	if deadline, ok := ctx.Deadline(); ok && time.Until(deadline) < maxAbandonmentTimeout {
		request = abandonedPut
	}
	versionID, err := e.Store.Put(ctx, write, data)
	return versionID, e.checkError(request, write.Key, err)
}

func (e *endpoint) Delete(ctx context.Context, write history.Write) (string, error) {
	markerID, err := e.Store.Delete(ctx, write)
	return markerID, e.checkError("delete", write.Key, err)
}

func (e *endpoint) Get(ctx context.Context, read history.Read, body io.Writer) (history.Version, error) {
	version, err := e.Store.Get(ctx, read, body)
	return version, e.checkError("get", read.Key, err)
}

func (e *endpoint) List(ctx context.Context, prefix string) ([]history.Entry, error) {
	entries, err := e.Store.List(ctx, prefix)
	return entries, e.checkError("listing", prefix, err)
}

func (e *endpoint) CreateUpload(ctx context.Context, key string) (client.Upload, error) {
	upload, err := e.Store.CreateUpload(ctx, key)
	return upload, e.checkError("new upload", key, err)
}

func (e *endpoint) PutPart(ctx context.Context, upload client.Upload, number int, data []byte) error {
	return e.checkError("part", upload.Key, e.Store.PutPart(ctx, upload, number, data))
}

func (e *endpoint) CompleteUpload(
	ctx context.Context, write history.Write, upload client.Upload, parts []client.Part,
) (string, error) {
	versionID, err := e.Store.CompleteUpload(ctx, write, upload, parts)
	return versionID, e.checkError("completion", upload.Key, err)
}

func (e *endpoint) AbortUpload(ctx context.Context, upload client.Upload) error {
	return e.checkError("abort", upload.Key, e.Store.AbortUpload(ctx, upload))
}

// workload is one recorded history of requests through several endpoints.
type workload struct {
	history.Workload
	t         *testing.T
	endpoints []*endpoint
	// waitForLastChange, if set, precedes the final reads of a history with expiry or a feed.
	waitForLastChange func()

	mutex    sync.Mutex
	failures []error
}

func newWorkload(t *testing.T) *workload {
	w := &workload{t: t, Workload: history.Workload{
		Recorder: history.NewRecorder(), ThinkTime: 25 * time.Millisecond,
		LargeWriteInterval: time.Second, MinOperationsPerLargeWrite: 300,
	}}
	t.Cleanup(func() { w.stopWorkers(w.endpoints...) })
	return w
}

func (w *workload) addEndpoint(name string, store history.Store) *endpoint {
	added := &endpoint{Store: store, name: name, onFailure: func(err error) {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.failures = append(w.failures, err)
	}}
	w.endpoints = append(w.endpoints, added)
	return added
}

func (w *workload) startWorkers(endpoints ...*endpoint) {
	for _, e := range endpoints {
		ctx, cancel := context.WithCancel(w.t.Context())
		e.cancelWorkers = cancel
		for range workersPerEndpoint {
			e.workers.Go(func() { w.RunWorker(ctx, e) })
		}
	}
}

// stopWorkers lets the requests in progress finish, as a load balancer does.
func (w *workload) stopWorkers(endpoints ...*endpoint) {
	for _, e := range endpoints {
		if e.cancelWorkers != nil {
			e.cancelWorkers()
			e.cancelWorkers = nil
		}
	}
	for _, e := range endpoints {
		e.workers.Wait()
	}
}

func (w *workload) requireNoFailure() {
	w.t.Helper()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	require.NoError(w.t, errors.Join(w.failures...), "failed requests")
}

// waitForRequests waits until further requests have succeeded through every endpoint that has workers.
func (w *workload) waitForRequests() {
	w.t.Helper()
	startTime := w.Recorder.GetTime()
	testcluster.WaitUntil(w.t, func() error {
		w.requireNoFailure()
		counts := map[string]int{}
		for _, operation := range w.Recorder.GetOperations() {
			if operation.CallTime > startTime && operation.Outcome == history.OutcomeOK {
				counts[operation.Store]++
			}
		}
		for _, e := range w.endpoints {
			if counts[e.name] < minServedCount && e.cancelWorkers != nil {
				return fmt.Errorf("%s has served %d requests, expected %d", e.name, counts[e.name], minServedCount)
			}
		}
		return nil
	})
}

// writeLargeObjects writes an object of several chunks and one of several parts through each endpoint, and reads them
// through the next one.
func (w *workload) writeLargeObjects() {
	w.t.Helper()
	ctx := w.t.Context()
	for index, writer := range w.endpoints {
		seed := uint64(w.Recorder.GetTime())
		chunked := history.Write{Key: fmt.Sprint("chunks/", seed)}
		uploaded := history.Write{Key: fmt.Sprint("parts/", seed)}
		w.Recorder.Put(ctx, writer, chunked, history.Content{Seed: seed, Size: protocol.MaxChunkBytes + 1})
		content := history.Content{Seed: seed, Size: client.MinPartBytes + 1}
		upload, err := history.UploadParts(ctx, writer, uploaded.Key, content)
		require.NoError(w.t, err)
		reader := w.endpoints[(index+1)%len(w.endpoints)]
		w.Recorder.CompleteUpload(ctx, reader, uploaded, upload)
		for _, key := range []string{chunked.Key, uploaded.Key} {
			require.Equal(w.t, history.OutcomeOK, w.Recorder.Get(ctx, reader, key, history.Range{}).Outcome, key)
		}
		// The other objects suffice for the later steps, which read every key several times.
		if index > 0 {
			w.Recorder.Delete(ctx, writer, chunked)
			w.Recorder.Delete(ctx, writer, uploaded)
		}
	}
	w.requireNoFailure()
}

// verifyHistory reads every key through each of readers, and checks all requests so far. The workers must have stopped.
func (w *workload) verifyHistory(readers ...*endpoint) {
	w.t.Helper()
	if w.waitForLastChange != nil {
		w.waitForLastChange()
	}
	for _, reader := range readers {
		require.NoError(w.t, w.Recorder.ReadAllKeys(w.t.Context(), reader, ""))
	}
	w.requireNoFailure()
	require.NoError(w.t, history.Check(w.Recorder.GetOperations()))
	w.t.Log(history.Summarize(w.Recorder.GetOperations()))
}
