package simulation

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"time"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/mirror"
	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

// mirrorProcess copies the bucket into a second cluster, at which no fault is aimed.
type mirrorProcess struct {
	site        *clustertest.Cluster
	destination *client.Client
	cancel      context.CancelFunc
	// exited is closed after cancel, or once the mirror has demanded a resync.
	exited chan struct{}
	// expectedETags holds the objects of the destination at the time of the disaster, by key.
	expectedETags map[string]string
}

// startMirror restarts the mirror after a random lifetime, which can exceed the scenario's duration.
func (d *disaster) startMirror() error {
	if !d.scenario.HasMirror {
		return nil
	}
	site, err := clustertest.Start(clustertest.Config{CoordinatorCount: 1, VolumeCount: 3})
	if err != nil {
		return err
	}
	destination, err := client.New(client.Config{
		Coordinators: site.CoordinatorAddresses, Dialer: site.NewNetwork("mirror"), CacheBytes: client.CacheDisabled,
	})
	if err != nil {
		return errors.Join(err, site.Close())
	}
	ctx, cancel := context.WithCancel(context.Background())
	d.mirror = &mirrorProcess{site: site, destination: destination, cancel: cancel, exited: make(chan struct{})}
	err = destination.CreateBucket(ctx, bucket)
	random := d.random.fork()
	go func() {
		defer close(d.mirror.exited)
		for async.Sleep(ctx, drawLogUniform(random, 10*time.Millisecond, 10*time.Second)) {
			runContext, cancel := context.WithTimeout(ctx, drawLogUniform(random, time.Second, 2*time.Minute))
			err := d.runMirror(runContext, false)
			cancel()
			if d.logger.Info("mirror exited", "error", err); errors.Is(err, mirror.ErrNeedsResync) {
				return
			}
		}
	}()
	return err
}

func (d *disaster) runMirror(ctx context.Context, resyncsOnce bool) error {
	source := d.newClient(client.Config{Dialer: d.fabric.NewHost("mirror")})
	defer source.Close()
	return mirror.Run(ctx, mirror.Config{
		Source: source, SourceBucket: bucket, Destination: mirror.NewClusterDestination(d.mirror.destination, bucket),
		StatePath: filepath.Join(d.directory, "mirror"), Concurrency: 4, Resyncs: resyncsOnce, IsOnce: resyncsOnce,
		DiscardsConflicts: resyncsOnce, OnDifference: func(mirror.Difference) {},
		Logger: d.newLogger(ctx, "mirror"), OnStatus: func(mirror.Status) {}, StatusInterval: time.Minute,
	})
}

func (d *disaster) stopMirror() {
	if d.mirror == nil {
		return
	}
	d.mirror.cancel()
	<-d.mirror.exited
	if err := errors.Join(d.mirror.destination.Close(), d.mirror.site.Close()); err != nil {
		d.reportViolation("stop the destination: %w", err)
	}
}

// waitForMirror ensures that the destination has writes that the disaster will undo.
func (d *disaster) waitForMirror() error {
	if d.mirror == nil {
		return nil
	}
	return waitUntil(repairTimeout, func(ctx context.Context) error { return d.compareKeys(ctx, d.mirror.destination) })
}

func (m *mirrorProcess) listETags() (map[string]string, error) {
	page, err := m.destination.List(context.Background(), bucket, nil)
	etags := map[string]string{}
	for _, object := range page.Objects {
		etags[object.Key] = object.ETag
	}
	return etags, err
}

func (d *disaster) recordMirroredObjects() (err error) {
	if d.mirror != nil {
		time.Sleep(time.Second) // The copies in progress end.
		d.mirror.expectedETags, err = d.mirror.listETags()
	}
	return err
}

// checkMirror requires that the mirror has stopped without a change since the disaster, and that a resync works.
func (d *disaster) checkMirror() error {
	if d.mirror == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), repairTimeout)
	defer cancel()
	select {
	case <-d.mirror.exited:
	case <-ctx.Done():
		return errors.New("the mirror has demanded no resync")
	}
	if actual, err := d.mirror.listETags(); err != nil || !maps.Equal(actual, d.mirror.expectedETags) {
		return errors.Join(fmt.Errorf("the destination has %v, expected %v", actual, d.mirror.expectedETags), err)
	}
	return errors.Join(d.runMirror(ctx, true), d.compareKeys(ctx, d.mirror.destination))
}
