package volume

import (
	"context"
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/chunkstore"
	"github.com/zalvora/zalstore/internal/protocol"
)

const probeInterval = 5 * time.Second

func (v *volume) runProbe(ctx context.Context) error {
	return v.probe.Run(ctx, probeInterval, func(err error) { v.logger.Error("disk probe failed", "error", err) })
}

// getStallDuration includes reads, because a part of a disk can hang while the probe's page works.
func (v *volume) getStallDuration() time.Duration {
	if store := v.store.Load(); store != nil {
		return max(v.probe.GetStallDuration(), store.GetReadStallDuration())
	}
	return v.probe.GetStallDuration()
}

func (v *volume) IsDiskHung() bool {
	return v.getStallDuration() >= protocol.HungDiskTimeout
}

func (v *volume) IsDiskStalled(usage chunkstore.Usage) bool {
	return usage.IsStalled || v.probe.GetStallDuration() >= chunkstore.StallTimeout
}

func (v *volume) HasUnlinkedFiles() bool {
	return v.linkedContext.Err() != nil
}

// runWhileLinked runs a service that writes, until it or another one finds an unlinked file. That is no reason to exit,
// which would free the file: the volume keeps serving reads and copies, and its heartbeats have it repaired (R11).
func (v *volume) runWhileLinked(ctx context.Context, run func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(v.linkedContext, cancel)()
	return v.tolerateUnlinkedFiles(run(ctx))
}

func (v *volume) tolerateUnlinkedFiles(err error) error {
	if !errors.Is(err, disk.ErrUnlinked) {
		return err
	}
	v.logger.Error("files were unlinked; do not stop this volume until its replicas are repaired", "error", err)
	v.markUnlinked()
	v.member.AnnounceStatus()
	return nil
}

func (v *volume) registerDiskMetrics() {
	factory := promauto.With(v.config.Registerer)
	addGauge := func(name, help string, getValue func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help}, getValue)
	}
	addGauge("disk_stall_seconds", "Time for which a read or a step of the probe has been waiting for the disk.",
		func() float64 { return v.getStallDuration().Seconds() })
	addGauge("unlinked_files", "1 if files of the volume were unlinked while it was running.", func() float64 {
		if v.HasUnlinkedFiles() {
			return 1
		}
		return 0
	})
	addGauge("scrub_pass_age_seconds", "Time since the scrubber began its current pass.",
		func() float64 { return v.GetScrubPassAge().Seconds() })
	addGauge("garbage_age_seconds", "Time since the oldest removal of a replica whose bytes are still on the disk.",
		func() float64 { return v.GetUsage().GarbageAge.Seconds() })
}
