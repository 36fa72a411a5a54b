package peercells

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/quorum"
	"github.com/zalvora/zalstore/internal/rpc"
)

const (
	announcementFileName      = "announcement"
	announcementFormatVersion = 1
	// clearingDuration lets the operator's command reach all members before one of them relays its record again.
	clearingDuration = 2 * quorum.SyncTimeout
)

// AnnouncementsConfig holds the dependencies of Announcements.
type AnnouncementsConfig struct {
	FS            vfs.FS
	DataDirectory string
	// GetClusterID returns 0 until the coordinator belongs to a cluster.
	GetClusterID func() protocol.ClusterID
	GetCellState func() *protocol.CellState
	// ListOtherMembers returns the addresses of the other coordinators of this cluster.
	ListOtherMembers func() []string
	Client           *rpc.Client
	Logger           *slog.Logger
}

// Announcements holds what other cells have announced to a coordinator. An announcement that contradicts the
// coordinator's own state is stored in a file and relayed to the other members, so that no restart ends its effect.
type Announcements struct {
	config AnnouncementsConfig
	latest atomic.Pointer[protocol.CellRecord]
	// clearTime is that of the operator's last command, or nil.
	clearTime atomic.Pointer[time.Time]
	wakeup    async.Signal
	// stored is the content of the file, or nil. After the construction, only Run uses it.
	stored *protocol.CellRecord
}

// LoadAnnouncements reads the stored announcement, if any. It calls no function of config.
func LoadAnnouncements(config AnnouncementsConfig) *Announcements {
	a := &Announcements{config: config, wakeup: async.NewSignal()}
	content, err := disk.ReadStateFile(config.FS, a.getPath(), announcementFormatVersion)
	if errors.Is(err, os.ErrNotExist) {
		return a
	}
	if a.stored = new(protocol.CellRecord); err != nil || a.stored.UnmarshalVT(content) != nil {
		// The file's existence is the evidence.
		config.Logger.Warn("the stored announcement of a cell is unreadable", "path", a.getPath(), "error", err)
		a.stored = &protocol.CellRecord{ClusterId: math.MaxUint64}
	}
	a.latest.Store(a.stored)
	return a
}

func (a *Announcements) getPath() string {
	return a.config.FS.PathJoin(a.config.DataDirectory, announcementFileName)
}

// RecordAnnouncement serves protocol.MethodAnnounceCell.
func (a *Announcements) RecordAnnouncement(_ context.Context, record *protocol.CellRecord) (*protocol.Empty, error) {
	if clearTime := a.clearTime.Load(); clearTime == nil || time.Since(*clearTime) > clearingDuration {
		if previous := a.latest.Swap(record); !record.EqualVT(previous) {
			a.wakeup.Notify()
		}
	}
	return &protocol.Empty{}, nil
}

// ClearAnnouncement serves protocol.MethodClearAnnouncement.
func (a *Announcements) ClearAnnouncement(context.Context, *protocol.Empty) (*protocol.Empty, error) {
	if a.config.GetCellState().HasCellList() {
		return nil, protocol.Errorf(protocol.Code_PRECONDITION_FAILED, "the coordinator belongs to cell %d",
			a.config.GetCellState().Cell)
	}
	a.config.Logger.Warn("the operator has confirmed that this cluster is no cell")
	a.clearTime.Store(new(time.Now()))
	a.latest.Store(nil)
	a.wakeup.Notify()
	return &protocol.Empty{}, nil
}

// GetClusterID returns the cluster that another cell expects at this coordinator's address, or 0.
func (a *Announcements) GetClusterID() protocol.ClusterID {
	return a.latest.Load().GetClusterId()
}

// findContradiction returns the latest announcement if it names another cluster, and the own one has no cell list.
func (a *Announcements) findContradiction() *protocol.CellRecord {
	record := a.latest.Load()
	if record == nil || record.ClusterId == a.config.GetClusterID() || a.config.GetCellState().HasCellList() {
		return nil
	}
	return record
}

// CheckIsListedCell returns an error if a cell is expected at this coordinator's address, but its cluster is another
// one and has no cell list. That cluster would answer for all slots.
func (a *Announcements) CheckIsListedCell() error {
	record := a.findContradiction()
	if record == nil {
		return nil
	}
	return protocol.Errorf(protocol.Code_UNAVAILABLE,
		"cluster %016x has no cell list, but another cell or a volume expects cell %d (cluster %016x) at its addresses: "+
			"restore that cell's latest backup or, if this cluster is unrelated, run 'zalstore cell detach'",
		a.config.GetClusterID(), record.Cell, record.ClusterId)
}

// Run keeps the file current and relays a contradiction, until ctx is done.
func (a *Announcements) Run(ctx context.Context) {
	for hadFailed := false; ctx.Err() == nil; {
		record := a.findContradiction()
		err := a.storeRecord(record)
		if err != nil && !hadFailed {
			a.config.Logger.Warn("cannot update the stored announcement of a cell", "error", err)
		}
		hadFailed = err != nil
		var timer <-chan time.Time
		if record != nil || err != nil {
			timer = time.After(protocol.HeartbeatInterval)
		}
		if record != nil && a.config.GetClusterID() != 0 {
			a.relayRecord(ctx, record)
		}
		select {
		case <-ctx.Done():
		case <-a.wakeup:
		case <-timer:
		}
	}
}

// storeRecord removes the file if record is nil.
func (a *Announcements) storeRecord(record *protocol.CellRecord) error {
	if record.EqualVT(a.stored) {
		return nil
	}
	fs := a.config.FS
	content, err := record.MarshalVT()
	if record != nil && err == nil {
		err = disk.WriteStateFile(fs, a.getPath(), announcementFormatVersion, content)
	} else if err == nil {
		err = errors.Join(fs.RemoveAll(a.getPath()), disk.SyncDirectory(fs, a.config.DataDirectory))
	}
	if err != nil {
		return fmt.Errorf("%s: %w", a.getPath(), err)
	}
	a.stored = record
	return nil
}

func (a *Announcements) relayRecord(ctx context.Context, record *protocol.CellRecord) {
	clusterID := uint64(a.config.GetClusterID())
	start := func(address string, callback func(*protocol.Empty, *buffer.Buffer, error)) rpc.Call {
		peer := a.config.Client.GetPeer(address).WithCluster(clusterID)
		return protocol.MethodAnnounceCell.Start(peer, record, nil, callback)
	}
	_, _ = quorum.Gather(ctx, quorum.QueryTimeout, a.config.ListOtherMembers(), start, nil) // It is repeated.
}
