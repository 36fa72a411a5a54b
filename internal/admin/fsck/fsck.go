// Package fsck checks, on a cluster that stays in service, that every version and every part of an open upload has 3
// replicas and that no volume keeps an orphan. It does not depend on the scans or the bookkeeping of repair.
package fsck

import (
	"cmp"
	"context"
	"encoding/json"
	"io"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/slot"
)

const (
	pageConcurrency   = 8
	volumeConcurrency = 32
)

// Options configures CheckCluster.
type Options struct {
	Scope Scope
	// IsDeep makes the volumes read and verify each replica instead of consulting only their indexes.
	IsDeep bool
	// RequestsRepair reports damaged replicas to the leader, which replaces them.
	RequestsRepair bool
	// LostKeys and UnreachableKeys, if not nil, receive a line of JSON for each key that is lost, and for each other
	// one that cannot be read. Each line is one Write, and writes may be concurrent.
	LostKeys, UnreachableKeys io.Writer
	// OnProgress is not called concurrently.
	OnProgress operator.ProgressFunc
}

type checker struct {
	inspector
	options Options

	mutex  sync.Mutex
	result Result
	// namedWrites is complete before the search for orphans reads it.
	namedWrites    writeSet
	lossCandidates *lossCandidates
	// underreplicatedKeys, unless nil, receives the keys that have a chunk with too few intact replicas.
	underreplicatedKeys map[objectName]bool
}

func newChecker(admin *operator.Client, options Options) *checker {
	return &checker{
		inspector: inspector{volumeSet: volumeSet{admin: admin}, isDeep: options.IsDeep},
		options:   options, result: Result{IsDeep: options.IsDeep, Problems: []Problem{}}, namedWrites: writeSet{},
		lossCandidates: &lossCandidates{byName: map[objectName]*lossCandidate{}},
	}
}

// CheckCluster checks every version that exists throughout the call, and every volume, within options.Scope. Of
// a cell, it checks only the keys that the cell owns. An error
// means that the check is incomplete.
func CheckCluster(ctx context.Context, admin *operator.Client, options Options) (*Result, error) {
	if err := options.Scope.validateFailureDomains(ctx, operator.Cell{Client: admin}); err != nil {
		return nil, err
	}
	return newChecker(admin, options).checkScope(ctx)
}

func (c *checker) checkScope(ctx context.Context) (*Result, error) {
	prefixes, err := c.options.Scope.selectPrefixes(ctx, c.admin)
	if err != nil {
		return nil, err
	}
	if err := c.checkPrefixes(ctx, prefixes); err != nil {
		return nil, err
	}
	if !c.result.SkippedSlots.IsEmpty() {
		copiedSlots, err := findCopiedSlots(ctx, c.admin)
		if err != nil {
			return nil, err
		}
		c.result.CopiedSlotCount = copiedSlots.Len()
	}
	volumes, err := c.listVolumes(ctx)
	if err != nil {
		return nil, err
	}
	err = visitVolumes(ctx, volumes, func(ctx context.Context, volume *volumeHandle) error {
		if !c.options.Scope.selectsVolume(volume) {
			return nil
		}
		return c.scanVolume(ctx, volume)
	})
	if err != nil {
		return &c.result, err
	}
	return &c.result, c.reportLossCandidates(volumes)
}

func (c *checker) updateResult(update func(*Result)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	update(&c.result)
	c.options.OnProgress(c.result.formatSummary())
}

func (c *checker) checkPrefixes(ctx context.Context, prefixes []Prefix) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(pageConcurrency)
	for _, prefix := range prefixes {
		err := c.listEntries(ctx, prefix, func(entries []*protocol.InventoryEntry, readableSlots slot.Set) {
			c.updateResult(func(result *Result) { result.SkippedSlots = result.SkippedSlots.Union(readableSlots.Complement()) })
			entries = slices.DeleteFunc(entries, c.options.Scope.omitsEntry)
			group.Go(func() error { return c.checkEntries(ctx, entries) })
		})
		if err != nil {
			return cmp.Or(group.Wait(), err)
		}
	}
	return group.Wait()
}

func (c *checker) checkEntries(ctx context.Context, entries []*protocol.InventoryEntry) error {
	reports, err := c.inspectEntries(ctx, entries, maxConfirmations)
	if err != nil {
		return err
	}
	var finalReports []*ObjectReport
	c.updateResult(func(result *Result) {
		for _, report := range reports {
			if !c.lossCandidates.deferReport(report) {
				result.addObject(report)
				finalReports = append(finalReports, report)
			}
			if c.underreplicatedKeys != nil && slices.ContainsFunc(report.listContentChunks(), isUnderreplicated) {
				c.underreplicatedKeys[objectName{report.entry.Owner.Bucket, report.entry.Owner.Key}] = true
			}
			for _, chunk := range listEntryChunks(report.entry) {
				c.namedWrites.addChunk(chunk)
			}
		}
	})
	if err := c.writeUnreadableKeys(finalReports); err != nil || !c.options.RequestsRepair {
		return err
	}
	return c.requestRepair(ctx, reports)
}

func isUnderreplicated(chunk ChunkReport) bool {
	return chunk.countIntactVolumes() < chunk.layout.CountShards()
}

func (c *checker) writeUnreadableKeys(reports []*ObjectReport) error {
	outputs := map[Availability]io.Writer{
		AvailabilityLost: c.options.LostKeys, AvailabilityUnreachable: c.options.UnreachableKeys,
		AvailabilityRecoverable: c.options.UnreachableKeys,
	}
	for _, report := range reports {
		output := outputs[report.Availability]
		if output == nil || report.isPart() {
			continue
		}
		report.addDescription()
		line := map[string]any{"bucket": report.Bucket, "key": report.Key, "etag": report.ETag, "size": report.Size}
		if report.VersionID != "" {
			line["version_id"], line["noncurrent"] = report.VersionID, report.IsNoncurrent
		}
		if err := json.NewEncoder(output).Encode(line); err != nil {
			return err
		}
	}
	return nil
}

func (c *checker) requestRepair(ctx context.Context, reports []*ObjectReport) error {
	for volume, replicas := range groupReplicasByVolume(reports, selectEveryChunk) {
		var damaged []*protocol.OwnedReplica
		for _, replica := range replicas {
			if replica.Health == HealthDamaged || replica.Health == HealthReadError {
				damaged = append(damaged, &protocol.OwnedReplica{TransactionId: replica.transactionID, Owner: replica.owner})
			}
		}
		for batch := range slices.Chunk(damaged, maxBatchReplicas) {
			request := &protocol.MarkDamaged{VolumeId: volume.ID, Replicas: batch}
			if _, err := routing.CallLeader(ctx, c.admin.Router, protocol.MethodReportDamage, request); err != nil {
				return err
			}
		}
	}
	return nil
}
