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
)

// faultyDestination fails a put with the result of injectError, and alters tags as an XML encoder does.
type faultyDestination struct {
	Destination
	injectError func(key string) error
}

func (d faultyDestination) Put(ctx context.Context, source client.ObjectInfo, content io.Reader) error {
	if err := d.injectError(source.Key); err != nil {
		return err
	}
	return d.Destination.Put(ctx, source, content)
}

func (d faultyDestination) SetTags(ctx context.Context, key string, tags map[string]string) error {
	for name, value := range tags {
		tags[name] = strings.ReplaceAll(value, "\uffff", "\ufffd")
	}
	return d.Destination.SetTags(ctx, key, tags)
}

func TestRunWithFailingKeyDoesNotClaimToHaveHadNoEffect(t *testing.T) {
	runWithBuckets(t, func(f *fixture) {
		f.put("copied", strings.NewReader("photo"))
		f.put("refused", strings.NewReader("photo"))
		f.config.Destination = faultyDestination{f.config.Destination, func(key string) error {
			return map[string]error{"refused": client.ErrUnavailable}[key]
		}}
		err := Run(f.Context(), f.config)
		require.ErrorContains(f, err, `such as "refused"`)
		require.NotErrorIs(f, err, client.ErrUnavailable)
	})
}

func TestFailingKeysDoNotStarveAComparison(t *testing.T) {
	runWithBuckets(t, func(f *fixture) {
		require.NoError(f, Run(f.Context(), f.config))
		f.config.Concurrency = 1
		f.config.Destination = faultyDestination{f.config.Destination, func(key string) error {
			if strings.HasPrefix(key, "refused") {
				return client.ErrTooLarge
			}
			return nil
		}}
		stop := f.start(func(client.ObjectInfo) {})
		for index := range 30 {
			f.put(fmt.Sprint("refused", index), strings.NewReader(""))
		}
		time.Sleep(time.Minute)
		f.cluster.Fabric.Isolate("source")
		f.expireCursors()
		f.cluster.Fabric.Heal()
		time.Sleep(time.Minute)
		stop()
		require.Len(f, f.listETags("copy"), 5)
	})
}

func TestSlowCopiesFinishAfterOneFailureEach(t *testing.T) {
	runWithBuckets(t, func(f *fixture) {
		f.put("first", strings.NewReader("video"))
		f.put("second", strings.NewReader("video"))
		var attemptCount atomic.Int32
		f.config.Concurrency = 1
		f.config.Destination = faultyDestination{f.config.Destination, func(string) error {
			if attemptCount.Add(1) <= 2 {
				return client.ErrUnavailable
			}
			time.Sleep(failureTimeout * 3 / 2)
			return nil
		}}
		require.NoError(f, Run(f.Context(), f.config))
		require.Len(f, f.listETags("copy"), 2)
	})
}

func TestResumedMirrorWaitsThroughAnOutage(t *testing.T) {
	runWithBuckets(t, func(f *fixture) {
		require.NoError(f, Run(f.Context(), f.config))
		for _, hostName := range []string{"source", "copy"} {
			f.put(hostName, strings.NewReader("photo"))
			f.cluster.Fabric.Isolate(hostName)
			stop := f.start(func(client.ObjectInfo) {})
			time.Sleep(2 * stallTimeout)
			f.cluster.Fabric.Heal()
			time.Sleep(stallTimeout)
			stop()
			require.Contains(f, f.listETags("copy"), hostName)
		}
	})
}

func TestTagThatXMLCannotHoldIsCopiedUnchanged(t *testing.T) {
	runWithBuckets(t, func(f *fixture) {
		f.config.Destination = faultyDestination{f.config.Destination, func(string) error { return nil }}
		f.put("photo", strings.NewReader("photo"))
		require.NoError(f, Run(f.Context(), f.config))
		expected := map[string]string{"album": "\uffff"}
		require.NoError(f, f.store.SetTags(f.Context(), "source", "photo", expected))
		require.NoError(f, Run(f.Context(), f.config))
		actual, err := f.store.Head(f.Context(), "copy", "photo")
		require.NoError(f, err)
		require.Equal(f, expected, actual.GetTags())
	})
}
