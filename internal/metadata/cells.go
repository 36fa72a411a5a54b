package metadata

import (
	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/metadata/state"
	"github.com/zalvora/zalstore/internal/protocol"
)

// GetCellState returns the cell's number and the cell list as of the last Apply. It takes no lock and never returns
// nil. The result must not be modified.
func (s *Store) GetCellState() *protocol.CellState {
	return s.current.Load().summary.cells.Load()
}

// ReportCell returns a report without its record.
func (s *Store) ReportCell(request *protocol.CellReportRequest) (*protocol.CellReport, error) {
	return readStore(s, func(_ *database, r *reader) (*protocol.CellReport, error) {
		row, cells := schema.GetState(r), schema.GetCellState(r)
		report := &protocol.CellReport{
			State: cells, SlotTable: schema.GetSlotTable(r), ClusterVersion: row.ClusterVersion,
			RootKeyHash: row.RootKeyHash, EarliestUnixMs: row.EarliestUnixMs, LastPlaintextId: row.LastPlaintextId,
			SuspendedLifecycleCount: row.SuspendedLifecycleCount,
			IsListBackedUp:          state.IsBackedUp(row, cells.ListIndex), LastBackupIndex: row.LastBackupIndex,
			HasBucketRows: schema.GetBucket(r, request.Bucket) != nil && schema.GetUsage(r, request.Bucket).HasVersions(),
		}
		if request.IncludesRevokedIds && request.KnownRevokedDigest != cells.RevokedDigest {
			report.RevokedIds = state.ListRevokedIDs(r)
		}
		return report, nil
	})
}

// ListRevokedIDs returns the sorted IDs of the access keys that have a tombstone.
func (s *Store) ListRevokedIDs() ([]string, error) {
	return readStore(s, func(_ *database, r *reader) ([]string, error) { return state.ListRevokedIDs(r), nil })
}

// ReadSettings returns the first page of the settings in keys.
func (s *Store) ReadSettings(keys *protocol.SettingRange) (*protocol.SettingsPage, error) {
	return readStore(s, func(_ *database, r *reader) (*protocol.SettingsPage, error) {
		return state.ReadSettings(r, keys), nil
	})
}

// ReadUndeliveredSetting returns the change that the other cells may lack, or nil.
func (s *Store) ReadUndeliveredSetting() (*protocol.DeliverSetting, error) {
	return readStore(s, func(_ *database, r *reader) (*protocol.DeliverSetting, error) {
		cells := schema.GetCellState(r)
		if err := cells.CheckNotReconciling(); err != nil || cells.Undelivered == nil {
			return nil, err
		}
		page := state.ReadSettings(r, protocol.NewSettingRange(cells.Undelivered.Key))
		return &protocol.DeliverSetting{Revision: cells.SettingsRevision, Page: page}, nil
	})
}

// checkQueryIsDelivered refuses to show a bucket's configuration while a cell may lack it (R32).
func checkQueryIsDelivered(r *reader, query *protocol.Query) error {
	list := query.GetListBuckets()
	if query.GetAcceptsUndelivered() || query.GetGetBucket() == nil && (list == nil || list.IsBarrier) {
		return nil
	}
	return state.CheckBucketIsDelivered(r, query.GetGetBucket().GetBucket())
}
