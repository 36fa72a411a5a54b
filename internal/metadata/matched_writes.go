package metadata

import (
	"github.com/zalvora/zalstore/internal/metadata/metadatapb"
	"github.com/zalvora/zalstore/internal/protocol"
)

// GetMatchedWrites returns the writes for which this unverified store has matched every leader that can have decided
// them (R20), or nil. The result must not be modified.
func (s *Store) GetMatchedWrites() *metadatapb.MatchedWrites {
	return s.current.Load().matchedWrites.Load()
}

// AddMatchedTerm records that report has matched the leader of term, unless its store has been replaced since. The log
// has no entry of a term between precedingTerm and term.
func (s *Store) AddMatchedTerm(report *protocol.StateReport, precedingTerm, term uint64) error {
	return s.useReportedDatabase(report, func(d *database) error {
		matched := d.matchedWrites.Load().CloneVT()
		if matched == nil || matched.LastTerm < precedingTerm {
			matched = &metadatapb.MatchedWrites{Watermark: d.summary.loadedWatermark, FirstTerm: term}
		}
		matched.LastTerm = term
		return d.setMatchedWrites(matched)
	})
}

// ClearMatchedWrites undoes every AddMatchedTerm, unless the store of report has been replaced since.
func (s *Store) ClearMatchedWrites(report *protocol.StateReport) error {
	return s.useReportedDatabase(report, func(d *database) error { return d.setMatchedWrites(nil) })
}

// setMatchedWrites is durable from cluster version 2 (R18).
func (d *database) setMatchedWrites(matched *metadatapb.MatchedWrites) error {
	if d.matchedWrites.Swap(matched).EqualVT(matched) ||
		protocol.ClusterVersion(d.clusterVersion.Load()) < protocol.ClusterVersion2 {
		return nil
	}
	return d.updateRecord(func(record *metadatapb.StoreRecord) { record.MatchedWrites = matched })
}
