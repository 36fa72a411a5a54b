package metadata

import (
	"maps"
	"slices"

	"github.com/zalvora/zalstore/internal/metadata/metadatapb"
	"github.com/zalvora/zalstore/internal/metadata/state"
	"github.com/zalvora/zalstore/internal/protocol"
)

// GetStateReport returns what other coordinators compare with their own state (R19), without cluster ID and address.
// Its last sample is at the applied index, which members share when the log is idle.
func (s *Store) GetStateReport() *protocol.StateReport {
	d := s.current.Load()
	record := d.record.get()
	return &protocol.StateReport{
		StoreId: d.id, IsVerified: d.isVerified(), Recount: record.Recount, IsRebuilding: d.damage != nil,
		Samples: d.summary.listSamples(), HasAlteredRows: record.HasAlteredRows,
	}
}

func (s *summary) listSamples() []*protocol.StateSample {
	var fingerprint state.Fingerprint
	s.mutex.RLock()
	row, samples, inDoubt := s.state, slices.Clone(s.samples), slices.Collect(maps.Values(s.inDoubt))
	for id, counters := range s.counters {
		fingerprint.AddCounters(id, &counters)
	}
	s.mutex.RUnlock()
	if row.SumEpoch == 0 {
		return nil
	}
	fingerprint.AddState(row)
	for _, prepare := range inDoubt {
		fingerprint.AddInDoubt(prepare)
	}
	samples = slices.DeleteFunc(samples, func(sample *protocol.StateSample) bool {
		return sample.Index == row.AppliedIndex
	})
	return append(samples, &protocol.StateSample{Index: row.AppliedIndex, Fingerprint: fingerprint.Sum})
}

// IsVerified reports whether the store may count in a majority (R19). It is false from the moment at which the rows of
// a checkpoint become readable until MarkVerified, and after a failure.
func (s *Store) IsVerified() bool {
	return s.current.Load().isVerified()
}

func (d *database) isVerified() bool {
	// Members begin to compare their state at the raise.
	isBeforeRaise := protocol.ClusterVersion(d.clusterVersion.Load()) == protocol.ClusterVersion0
	return d.damage == nil && d.failure.Get() == nil && (isBeforeRaise || d.record.get().IsVerified)
}

// MarkVerified durably records that other voters have matched report, unless its store or recount is outdated.
func (s *Store) MarkVerified(report *protocol.StateReport) error {
	return s.useReportedDatabase(report, func(d *database) error {
		return d.updateRecord(func(record *metadatapb.StoreRecord) {
			if record.Recount.EqualVT(report.Recount) {
				record.IsVerified, record.HasAlteredRows = true, false
			}
		})
	})
}

// MarkAltered durably records that report equals a store with altered rows, unless its store has been replaced since.
func (s *Store) MarkAltered(report *protocol.StateReport) error {
	return s.useReportedDatabase(report, func(d *database) error {
		return d.updateRecord(func(record *metadatapb.StoreRecord) { record.HasAlteredRows = true })
	})
}

// MarkOutvoted is Invalidate, unless the store of report has been replaced since.
func (s *Store) MarkOutvoted(report *protocol.StateReport, cause error) error {
	return s.useReportedDatabase(report, func(d *database) error { return d.invalidate(cause) })
}

func (s *Store) useReportedDatabase(report *protocol.StateReport, use func(*database) error) error {
	return s.useDatabase(func(d *database) error {
		if d.id != report.StoreId {
			return nil
		}
		return use(d)
	})
}
