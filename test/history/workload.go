package history

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	// The time to check a key grows exponentially with its concurrent operations and unknown outcomes. The hot keys
	// are therefore replaced after hotKeyUseLimit uses, and an unknown outcome counts as unknownOutcomeUses.
	workersPerHotKey   = 5
	hotKeyUseLimit     = 600
	unknownOutcomeUses = 60

	coldKeysPerDirectory = 16
	recentColdKeyCount   = 32

	maxSmallSizeBits   = 17
	minPhotoBytes      = 350_000
	minMultipartBytes  = client.MinPartBytes + 1
	minMultiChunkBytes = protocol.MaxChunkBytes + 1

	requestTimeout     = 30 * time.Second
	maxAbandonmentTime = 10 * time.Millisecond
	failureBackoff     = 100 * time.Millisecond

	minAbortDelayRange   = 2 * time.Millisecond
	abortDelayRangeCount = 6
)

// Workload generates requests for two sets of keys. All workers contend for a few hot keys, which exposes wrong
// ordering. Cold keys are written once and sometimes deleted, so no later write hides a loss.
type Workload struct {
	Recorder *Recorder
	// Prefix starts every key.
	Prefix string
	Seed   uint64
	// ThinkTime is a worker's mean delay between requests. It must be positive.
	ThinkTime time.Duration
	// LargeWriteInterval is the time between writes of 5 to 8 MiB, over all workers. 0 disables them.
	LargeWriteInterval time.Duration
	// MinOperationsPerLargeWrite keeps large writes from displacing all other requests on a slow machine.
	MinOperationsPerLargeWrite int
	// UsesVersions enables and suspends the bucket's versioning repeatedly, and lists, gets and deletes versions. All of
	// the bucket's keys must then start with Prefix.
	UsesVersions bool

	// MinContentBytes is added to the size of every second small object.
	MinContentBytes int64

	usesExpiry bool

	workerCount, hotKeyUseCount, coldKeyCount, expiringKeyCount atomic.Uint64
	largeWriteCount, abortRaceCount, statusChangeCount          atomic.Uint64
	convertibleKeyCount                                         atomic.Uint64
	lastLargeWriteTime, lastStatusChangeTime                    atomic.Int64
}

type worker struct {
	*Workload
	store  Store
	random *rand.Rand
}

// RunWorker sends one request at a time through store until ctx ends. It lets the last request finish.
func (w *Workload) RunWorker(ctx context.Context, store Store) {
	w.repeatRequests(ctx, store, worker.sendRequest)
}

func (w *Workload) repeatRequests(ctx context.Context, store Store, send func(worker, context.Context) Operation) {
	worker := worker{Workload: w, store: store, random: rand.New(rand.NewPCG(w.Seed, w.workerCount.Add(1)))}
	for ctx.Err() == nil {
		requestContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), requestTimeout)
		outcome := send(worker, requestContext).Outcome
		cancel()
		if outcome == OutcomeUnknown {
			w.hotKeyUseCount.Add(unknownOutcomeUses)
		}
		if !outcome.IsAnswer() {
			time.Sleep(failureBackoff)
		}
		time.Sleep(worker.drawDuration(2 * w.ThinkTime))
	}
}

func (w worker) sendRequest(ctx context.Context) Operation {
	switch {
	case w.claimLargeWrite():
		return w.writeLargeObject(ctx)
	case w.usesExpiry && w.random.IntN(4) == 0:
		return w.sendExpiryRequest(ctx)
	case w.UsesVersions && w.random.IntN(5) == 0:
		return w.sendVersionRequest(ctx)
	default:
		return w.sendKeyRequest(ctx)
	}
}

func (w worker) sendKeyRequest(ctx context.Context) Operation {
	recorder, store := w.Recorder, w.store
	switch percentile := w.random.IntN(100); {
	case percentile < 1:
		// Volumes write a photo with direct I/O, between the buffered writes of smaller objects.
		return recorder.Put(ctx, store, w.newWrite(w.drawWritableKey()), w.drawContent(minPhotoBytes))
	case percentile < 21:
		return recorder.Put(ctx, store, w.newWrite(w.allocateColdKey()), w.drawContent(0))
	case percentile < 26:
		return recorder.Delete(ctx, store, w.newWrite(w.drawColdKey()))
	case percentile < 41:
		return recorder.Get(ctx, store, w.drawColdKey(), Range{})
	case percentile < 45:
		return w.readRange(ctx, w.drawColdKey())
	case percentile < 47:
		return recorder.List(ctx, store, path.Dir(w.drawColdKey())+"/")
	case percentile < 59:
		return recorder.Put(ctx, store, w.newWrite(w.drawHotKey()), w.drawContent(0))
	case percentile < 61:
		ctx, cancel := context.WithTimeout(ctx, w.drawDuration(maxAbandonmentTime))
		defer cancel()
		return recorder.Put(ctx, store, Write{Key: w.drawWritableKey()}, w.drawContent(0))
	case percentile < 71:
		return w.writeConditionally(ctx)
	case percentile < 76:
		return recorder.Delete(ctx, store, w.newWrite(w.drawHotKey()))
	case percentile < 79:
		return recorder.List(ctx, store, path.Dir(w.drawHotKey())+"/")
	default:
		return recorder.Get(ctx, store, w.drawHotKey(), Range{})
	}
}

// readRange reads all of key to learn its size, and then a range of it.
func (w worker) readRange(ctx context.Context, key string) Operation {
	read := w.Recorder.Get(ctx, w.store, key, Range{})
	size := read.Received.Length
	if size == 0 {
		return read
	}
	return w.Recorder.Get(ctx, w.store, key, Range{Offset: w.random.Int64N(size), Length: 1 + w.random.Int64N(size)})
}

// writeConditionally reads a hot key and writes it on the condition that it has not changed.
func (w worker) writeConditionally(ctx context.Context) Operation {
	write := w.newWrite(w.drawHotKey())
	etag := w.Recorder.Get(ctx, w.store, write.Key, Range{}).ETag
	write.Condition = client.Condition{IfMatch: etag, IfAbsent: etag == ""}
	if etag != "" && w.random.IntN(4) == 0 {
		return w.Recorder.Delete(ctx, w.store, write)
	}
	return w.Recorder.Put(ctx, w.store, write, w.drawContent(0))
}

func (w worker) claimLargeWrite() bool {
	if len(w.Recorder.GetOperations()) < int(w.largeWriteCount.Load())*w.MinOperationsPerLargeWrite {
		return false
	}
	lastTime, now := w.lastLargeWriteTime.Load(), int64(w.Recorder.GetTime())
	return w.LargeWriteInterval > 0 && now-lastTime >= int64(w.LargeWriteInterval) &&
		w.lastLargeWriteTime.CompareAndSwap(lastTime, now)
}

// writeLargeObject alternates between a multipart upload, a multi-chunk put, and an upload whose completion races
// with an abort.
func (w worker) writeLargeObject(ctx context.Context) Operation {
	write, variant := w.newWrite(w.drawWritableKey()), w.largeWriteCount.Add(1)%3
	if variant == 2 {
		w.Recorder.Put(ctx, w.store, write, w.drawContent(minMultiChunkBytes))
	} else if upload, err := UploadParts(ctx, w.store, write.Key, w.drawContent(minMultipartBytes)); err == nil {
		w.finishUpload(ctx, write, upload, variant == 0)
	}
	return w.readRange(ctx, write.Key)
}

func (w worker) finishUpload(ctx context.Context, write Write, upload Upload, racesWithAbort bool) {
	var abort sync.WaitGroup
	defer abort.Wait()
	if racesWithAbort {
		// The races cycle through doubling ranges of the delay, so that a completion can also win on a slower cluster.
		delay := w.drawDuration(minAbortDelayRange << ((w.abortRaceCount.Add(1) - 1) % abortDelayRangeCount))
		abort.Go(func() {
			time.Sleep(delay)
			w.Recorder.AbortUpload(ctx, w.store, upload)
		})
	}
	if w.Recorder.CompleteUpload(ctx, w.store, write, upload).Outcome == OutcomeOK {
		// Whatever these return, later reads show whether they have touched the object.
		_ = w.store.PutPart(ctx, upload.Upload, 1, []byte("late part"))
		_ = w.store.AbortUpload(ctx, upload.Upload)
	}
}

func (w worker) newWrite(key string) Write {
	if w.random.IntN(2) == 0 {
		return Write{Key: key}
	}
	return Write{Key: key, Token: fmt.Sprintf("%016x", w.random.Uint64())}
}

// drawContent adds a roughly log-uniform size, which may be 0, to minBytes.
func (w worker) drawContent(minBytes int64) Content {
	if w.MinContentBytes > 0 && w.random.IntN(2) == 0 {
		minBytes += w.MinContentBytes
	}
	return Content{Seed: w.random.Uint64(), Size: minBytes + w.random.Int64N(4<<w.random.IntN(maxSmallSizeBits-1))}
}

func (w worker) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(limit)))
}

func (w worker) drawHotKey() string {
	useCost := uint64(1)
	if w.UsesVersions {
		useCost = versionedHotKeyUseCost
	}
	generation, keyCount := w.hotKeyUseCount.Add(useCost)/hotKeyUseLimit, 1+w.workerCount.Load()/workersPerHotKey
	return fmt.Sprintf("%shot/%d/%d", w.Prefix, generation, w.random.Uint64N(keyCount))
}

func (w worker) allocateColdKey() string {
	return w.formatColdKey(w.coldKeyCount.Add(1))
}

// drawColdKey prefers recent keys, whose puts may still be in progress.
func (w worker) drawColdKey() string {
	lastIndex := w.coldKeyCount.Load()
	maxDistance := lastIndex
	if w.random.IntN(2) == 0 {
		maxDistance = min(lastIndex, recentColdKeyCount)
	}
	return w.formatColdKey(lastIndex - w.random.Uint64N(maxDistance+1))
}

func (w worker) drawWritableKey() string {
	if w.random.IntN(2) == 0 {
		return w.allocateColdKey()
	}
	return w.drawHotKey()
}

func (w worker) formatColdKey(index uint64) string {
	return fmt.Sprintf("%scold/%d/%d", w.Prefix, index/coldKeysPerDirectory, index)
}
