package volume

import (
	"iter"
	"time"

	"github.com/zalvora/zalstore/internal/chunkstore"
	"github.com/zalvora/zalstore/internal/chunkstore/index"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/volume/statefile"
)

// The scrubber is paced by cost: a replica's payload, plus replicaOverheadBytes for its disk read and its lookup.
const (
	replicaOverheadBytes = 16 << 10
	scrubBatchBytes      = 4 << 20
	// A pass takes scrubPassDuration, or less on a small volume. The rest of the period allows for downtime.
	scrubPassDuration      = protocol.ScrubPeriod * 6 / 7
	minScrubBytesPerSecond = 512 << 10
	// A disk is most likely to change while its volume is down, so scrubbing is faster after a start.
	fastScrubBytesPerSecond = 16 << 20
	maxStartupScrubBytes    = 1 << 30

	scrubPassPause = 30 * time.Second

	// Resolving a replica costs a coordinator a cold lookup, and only finds what every other way of freeing it has
	// missed. A volume with more than maxAlwaysResolvedReplicas does it in one of passesPerResolution passes.
	passesPerResolution       = 10
	maxAlwaysResolvedReplicas = 100_000
)

// scrubFile holds the pass in progress. Losing it only starts a new pass.
var scrubFile = statefile.File[scrubPass]{Name: "scrub", FormatVersion: 1}

// scrubPass covers the replicas that existed at its start. Later ones belong to the next pass, so it ends at any rate
// of puts.
type scrubPass struct {
	NextID, LastID protocol.TransactionID
	// StartUnixSeconds is 0 between two passes.
	StartUnixSeconds int64
	// CostBytes is the highest cost of the whole store since the start.
	CostBytes   int64
	IsResolving bool
	// PassesUntilResolution is the number of following passes that do not resolve.
	PassesUntilResolution uint8
}

// replicaSource is the part of chunkstore.Store that scrubSchedule needs.
type replicaSource interface {
	IterateReplicas(firstID protocol.TransactionID) iter.Seq[index.Entry]
	GetLastID() protocol.TransactionID
	GetUsage() chunkstore.Usage
}

// scrubSchedule decides which replicas are verified when.
type scrubSchedule struct {
	source replicaSource
	pass   scrubPass
	// startupBytes is the cost that remains to be scrubbed at the fast rate.
	startupBytes int64
}

func computeScrubCost(usage chunkstore.Usage) int64 {
	return usage.LiveBytes + usage.StagedBytes + usage.ReplicaCount*replicaOverheadBytes
}

func computeReplicaCost(entry index.Entry) int64 {
	return int64(entry.PayloadBytes) + replicaOverheadBytes
}

func computeScrubDelay(costBytes, bytesPerSecond int64) time.Duration {
	return time.Duration(costBytes * int64(time.Second) / bytesPerSecond)
}

// requestResolution makes the next pass resolve.
func (s *scrubSchedule) requestResolution() {
	s.pass.PassesUntilResolution = 0
}

// takeBatch returns the next replicas, and the time from now at which the following batch is due.
func (s *scrubSchedule) takeBatch(now time.Time) (ids []protocol.TransactionID, interval time.Duration) {
	if s.pass.StartUnixSeconds == 0 {
		s.pass = scrubPass{
			LastID: s.source.GetLastID(), StartUnixSeconds: now.Unix(),
			IsResolving: s.pass.PassesUntilResolution == 0 ||
				s.source.GetUsage().ReplicaCount <= maxAlwaysResolvedReplicas,
			PassesUntilResolution: (s.pass.PassesUntilResolution + passesPerResolution - 1) % passesPerResolution,
		}
	}
	var costBytes int64
	for entry := range s.source.IterateReplicas(s.pass.NextID) {
		if entry.TransactionID > s.pass.LastID || costBytes >= scrubBatchBytes {
			break
		}
		ids, costBytes = append(ids, entry.TransactionID), costBytes+computeReplicaCost(entry)
	}
	if len(ids) == 0 {
		if s.pass.NextID == 0 || s.startupBytes <= 0 {
			interval, s.startupBytes = scrubPassPause, 0
		}
		s.pass = scrubPass{PassesUntilResolution: s.pass.PassesUntilResolution}
		return nil, interval
	}
	s.pass.NextID = ids[len(ids)-1] + 1
	s.pass.CostBytes = max(s.pass.CostBytes, computeScrubCost(s.source.GetUsage()))
	bytesPerSecond := max(s.pass.CostBytes/int64(scrubPassDuration/time.Second), minScrubBytesPerSecond)
	if s.startupBytes > 0 {
		bytesPerSecond, s.startupBytes = max(bytesPerSecond, fastScrubBytesPerSecond), s.startupBytes-costBytes
	}
	return ids, computeScrubDelay(costBytes, bytesPerSecond)
}
