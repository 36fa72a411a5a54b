package mirror

import (
	"context"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/testutil/knownbug"
)

// sharedLinkDestination divides a link equally among its puts, each of which needs it for transferSeconds.
type sharedLinkDestination struct {
	Destination
	transferSeconds        float64
	runningCount, putCount atomic.Int32
}

func (d *sharedLinkDestination) Put(ctx context.Context, source client.ObjectInfo, content io.Reader) error {
	d.putCount.Add(1)
	d.runningCount.Add(1)
	defer d.runningCount.Add(-1)
	for remaining := d.transferSeconds; remaining > 0; remaining -= 1 / float64(d.runningCount.Load()) {
		if !async.Sleep(ctx, time.Second) {
			return ctx.Err()
		}
	}
	return d.Destination.Put(ctx, source, content)
}

func TestBacklogIsCopiedOverASlowLink(t *testing.T) {
	for name, test := range map[string]struct {
		keyCount        int
		transferSeconds float64
	}{"many keys": {40, 4}, "one key that outlasts the timeout": {1, 90}} {
		t.Run(name, func(t *testing.T) {
			runWithBuckets(t, func(f *fixture) {
				require.LessOrEqual(f, f.countPutsOfBacklog(test.keyCount, test.transferSeconds), 2*test.keyCount)
			})
		})
	}
}

func TestNoCopyOfABacklogIsRepeatedOnASlowLink(t *testing.T) {
	const failure, keyCount = "copies were repeated", 40
	knownbug.ExpectFailure(t, knownbug.Bug{Title: "A mirror repeats its first copies on a slow link", Failure: failure})
	runWithBuckets(t, func(f *fixture) { require.Equal(f, keyCount, f.countPutsOfBacklog(keyCount, 4), failure) })
}

// countPutsOfBacklog mirrors keyCount keys at once over a sharedLinkDestination.
func (f *fixture) countPutsOfBacklog(keyCount int, transferSeconds float64) int {
	for index := range keyCount {
		f.put(fmt.Sprint("photo", index), strings.NewReader("photo"))
	}
	link := &sharedLinkDestination{Destination: f.config.Destination, transferSeconds: transferSeconds}
	f.config.Destination, f.config.Concurrency = link, keyCount
	require.NoError(f, Run(f.Context(), f.config))
	require.Len(f, f.listETags("copy"), keyCount)
	return int(link.putCount.Load())
}

func TestLimitFallsOncePerOutageAndRecovers(t *testing.T) {
	limit := newAdaptiveLimit(1, 64)
	runRound := func(stallTime time.Duration, hasSucceeded bool) int {
		var releases []releaseFunc
		for release := limit.tryAcquire(1); release != nil; release = limit.tryAcquire(1) {
			releases = append(releases, release)
		}
		for _, release := range releases {
			release(stallTime, hasSucceeded)
		}
		return len(releases)
	}
	for _, expected := range []int{64, 8, 8} {
		require.Equal(t, expected, runRound(stallTimeout, false))
	}
	for range 10 {
		runRound(time.Second, true)
	}
	require.Equal(t, 64, runRound(time.Second, true))
}

func TestHungRequestsOfAPastOutageDelayNoOtherKey(t *testing.T) {
	const failure = "the later key was not copied"
	knownbug.ExpectFailure(t,
		knownbug.Bug{Title: "Hung requests delay a mirror after its destination has recovered", Failure: failure})
	runWithBuckets(t, func(f *fixture) {
		for index := range 8 {
			f.put(fmt.Sprint("photo", index), strings.NewReader("photo"))
		}
		f.config.Destination = hangingDestination{f.config.Destination, time.Now().Add(70 * time.Second)}
		f.config.Concurrency = 16
		defer f.start(func(client.ObjectInfo) {})()
		time.Sleep(75 * time.Second)
		f.put("later", strings.NewReader("photo"))
		time.Sleep(10 * time.Second)
		require.Contains(f, f.listETags("copy"), "later", failure)
	})
}

// hangingDestination never answers the puts that begin before recoveryTime.
type hangingDestination struct {
	Destination
	recoveryTime time.Time
}

func (d hangingDestination) Put(ctx context.Context, source client.ObjectInfo, content io.Reader) error {
	if time.Now().Before(d.recoveryTime) {
		<-ctx.Done()
		return ctx.Err()
	}
	return d.Destination.Put(ctx, source, content)
}
