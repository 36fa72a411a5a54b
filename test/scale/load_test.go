//go:build scale

package scale

import (
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/internal/base/chunkcipher"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/test/testcluster"
)

const (
	requestDeadlineMillis = 30_000
	// unlimitedRate makes each worker start an operation as soon as its previous one has ended.
	unlimitedRate = math.MaxInt
)

var workerCount = flag.Int("workers", 2048, "limit of the concurrent puts, and of the concurrent lookups")

// latencies is a histogram in microseconds.
type latencies struct {
	*hdrhistogram.Histogram
}

func newLatencies() latencies {
	return latencies{hdrhistogram.New(1, time.Hour.Microseconds(), 2)}
}

func (l latencies) getPercentileMillis(percentile float64) float64 {
	return float64(l.ValueAtPercentile(percentile)) / 1000
}

// interval holds the operations that ended during some time.
type interval struct {
	startTime        time.Time
	duration         time.Duration
	commits, lookups latencies
}

func newInterval() interval {
	return interval{startTime: time.Now(), commits: newLatencies(), lookups: newLatencies()}
}

func (i interval) getCommitRate() float64 {
	return math.Round(float64(i.commits.TotalCount()) / i.duration.Seconds())
}

// metadataLoad commits new photos and looks up stored ones. A latency counts from the operation's scheduled start.
type metadataLoad struct {
	group      *group
	ctx        context.Context
	cancel     context.CancelFunc
	workers    *errgroup.Group
	nextNumber atomic.Uint64
	// dataKey is nil at cluster version 0.
	dataKey *chunkcipher.DataKey
	// lastNumber is a photo whose commit has just been acknowledged.
	lastNumber atomic.Uint64

	mutex   sync.Mutex
	current interval
}

func (g *group) startLoad(commitRate, lookupRate int) *metadataLoad {
	g.waitForVolumes()
	l := &metadataLoad{group: g, dataKey: g.fetchDataKey(), current: newInterval()}
	l.ctx, l.cancel = context.WithCancel(g.t.Context())
	l.workers, l.ctx = errgroup.WithContext(l.ctx)
	l.nextNumber.Store(g.photoCount)
	l.startWorkers(commitRate, &l.current.commits, l.commitNextPhoto)
	if lookupRate > 0 {
		l.startWorkers(lookupRate, &l.current.lookups, l.lookUpPhoto)
	}
	return l
}

func (g *group) fetchDataKey() *chunkcipher.DataKey {
	response, err := routing.CallAny(g.t.Context(), g.admin.Router, protocol.MethodGetDataKey, &protocol.DataKey{})
	require.NoError(g.t, err)
	key, err := chunkcipher.NewDataKey(response.GetKeyID(), response.Material)
	require.NoError(g.t, err)
	return key
}

func (l *metadataLoad) startWorkers(rate int, recorded *latencies, operate func() error) {
	var startedCount atomic.Int64
	startTime := time.Now()
	for range *workerCount {
		l.workers.Go(func() error {
			for l.ctx.Err() == nil {
				dueTime := time.Now()
				if rate != unlimitedRate {
					dueTime = startTime.Add(time.Duration(startedCount.Add(1)) * time.Second / time.Duration(rate))
					time.Sleep(time.Until(dueTime))
				}
				if err := operate(); err != nil {
					return err
				}
				l.mutex.Lock()
				_ = recorded.RecordValue(time.Since(dueTime).Microseconds()) // It fails only above an hour.
				l.mutex.Unlock()
			}
			return nil
		})
	}
}

// takeInterval waits for delay, and returns the operations that have ended since its previous call.
func (l *metadataLoad) takeInterval(delay time.Duration) interval {
	time.Sleep(delay)
	require.NoError(l.group.t, context.Cause(l.ctx))
	l.mutex.Lock()
	defer l.mutex.Unlock()
	taken := l.current
	taken.duration, l.current = time.Since(taken.startTime), newInterval()
	return taken
}

// stop completes the operations in progress, so the stored photos have consecutive numbers.
func (l *metadataLoad) stop() {
	l.cancel()
	require.NoError(l.group.t, l.workers.Wait())
	l.group.photoCount = l.nextNumber.Load()
}

func (g *group) newRequest() (*protocol.Request, error) {
	logTime, err := g.admin.Router.GetLogTime(g.t.Context())
	return &protocol.Request{
		SupportedVersion: protocol.SupportedClusterVersion,
		Id:               testcluster.GenerateContent(protocol.RequestIDBytes),
		DeadlineLogTime:  logTime + requestDeadlineMillis, HasIdempotencyToken: true,
	}, err
}

// selectOwnedPhoto returns the first result of selectNumber whose key is not in unownedSlots.
func (g *group) selectOwnedPhoto(selectNumber func() uint64) (uint64, photo) {
	for {
		number := selectNumber()
		if selected := g.library.describePhoto(number); !g.unownedSlots.ContainsKey(bucketName, selected.Write.Owner.Key) {
			return number, selected
		}
	}
}

func (l *metadataLoad) commitNextPhoto() (err error) {
	number, selected := l.group.selectOwnedPhoto(func() uint64 { return l.nextNumber.Add(1) - 1 })
	write := selected.Write
	if write.Request, err = l.group.newRequest(); err != nil {
		return err
	}
	if l.dataKey != nil {
		write.Encryption = l.dataKey.Encrypt(nil, nil).GetHeader()
	}
	// A registration aborts the transactions that have a vote from the volume's previous epoch.
	for isCommitted := false; !isCommitted; {
		if isCommitted, err = l.group.runTransaction(write); err != nil {
			return fmt.Errorf("commit photo %d: %w", number, err)
		}
	}
	l.lastNumber.Store(number)
	return nil
}

func (g *group) runTransaction(write *protocol.ChunkWrite) (isCommitted bool, err error) {
	ctx, router := context.Background(), g.putRouters[rand.IntN(len(g.putRouters))]
	begun, err := router.CallBegin(ctx, protocol.MethodBegin, &protocol.BeginRequest{Write: write})
	if err != nil {
		return false, err
	}
	commit := &protocol.Commit{TransactionId: begun.TransactionId, Request: write.Request}
	for _, route := range begun.Volumes {
		vote := g.volumes[route.VolumeId-1].newSignedVote(begun.ClusterId, begun.TransactionId, write.Checksum)
		commit.Votes = append(commit.Votes, vote)
	}
	outcome, err := router.CallCommit(ctx, commit)
	if err != nil || outcome.Code == protocol.Code_ABORTED {
		return false, err
	} else if outcome.Code != protocol.Code_OK {
		return false, fmt.Errorf("outcome is %v", outcome)
	}
	for _, route := range begun.Volumes {
		g.volumes[route.VolumeId-1].committedCount.Add(1)
	}
	return true, nil
}

// selectPhoto returns any earlier photo half of the time, which defeats the caches. The rest is split between a Zipf
// distribution with exponent 1 and the newest photo.
func (l *metadataLoad) selectPhoto() uint64 {
	switch choice := rand.IntN(10); {
	case choice < 5 || l.group.hasUniformLookups:
		return rand.Uint64N(l.group.photoCount)
	case choice < 9:
		return uint64(math.Pow(float64(l.group.photoCount), rand.Float64())) - 1
	default:
		return l.lastNumber.Load()
	}
}

func (l *metadataLoad) lookUpPhoto() error {
	number, expected := l.group.selectOwnedPhoto(l.selectPhoto)
	request := &protocol.LookupRequest{
		Bucket: bucketName, Key: expected.Write.Owner.Key,
		SupportedVersion: protocol.SupportedClusterVersion,
	}
	// As in a get, a row that the round does not confirm is left to a coordinator's own round.
	ctx, router := context.Background(), l.group.admin.Router
	for round := router.JoinRound(); ; round = nil {
		round.WaitForStart()
		request.AcceptsUnconfirmed = round != nil
		actual, err := router.LookUp(ctx, request)
		if err != nil {
			return fmt.Errorf("look up photo %d: %w", number, err)
		} else if round.Confirm(ctx, actual) {
			return expected.verifyLookup(actual, l.group.volumes)
		}
	}
}
