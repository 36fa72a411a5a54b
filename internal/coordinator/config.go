package coordinator

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/zalvora/zalstore/internal/base/chunkcipher"
	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/coordinator/handover"
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

// Config configures a coordinator. DataDirectory, Network, ListenAddress and Peers are required.
type Config struct {
	// FS must be a disk.FS, and defaults to the operating system's file system.
	FS            vfs.FS
	DataDirectory string
	Network       rpc.Network
	ListenAddress string
	// AdvertiseAddress is the address that other nodes dial. It defaults to ListenAddress.
	AdvertiseAddress string
	// Peers are the advertised addresses of the initial coordinators, this one included.
	Peers []string
	// DeploymentID, which may be empty, is only reported in views.
	DeploymentID string
	// ConfiguredClusterID, unless 0, is a cluster that has existed, so no new one is formed.
	ConfiguredClusterID protocol.ClusterID
	// FailureDomain, which may be empty, is only reported in the status and the metrics.
	FailureDomain string
	// RootKey becomes the root key of a new cluster. It defaults to a random one.
	RootKey *chunkcipher.RootKey
	// CacheBytes is the size of the metadata cache.
	CacheBytes int64
	// LogRetentionBytes is that of consensus.Config.
	LogRetentionBytes int64
	// DeletionGrace is how long the replicas of a deleted or overwritten version stay readable.
	DeletionGrace time.Duration
	// VolumeLostTimeout is how long a volume may be down before its replicas are copied elsewhere.
	VolumeLostTimeout time.Duration
	Logger            *slog.Logger
	Registerer        prometheus.Registerer
	// RequestLogger receives administrative changes and the deletes that no gateway logs. It must not block.
	RequestLogger *slog.Logger
	// WriteThroughLog, if not nil, calls writeRecords and waits until the output of RequestLogger has those records.
	WriteThroughLog func(writeRecords func()) error
	// SetReadiness is told why the coordinator cannot serve linearizable reads, or nil if it can.
	SetReadiness func(cause error)
	// Versions, GetWallTime and GetMonotonicTime are for tests.
	Versions                      consensus.VersionLimits
	GetWallTime, GetMonotonicTime func() time.Time
	// MaxBackupAge is that of transition.Config. It is for tests.
	MaxBackupAge time.Duration
	// ExportLimits is for tests.
	ExportLimits handover.ExportLimits
	// ServesBeforeRaise lets a test store the data of an earlier release: at a low cluster version, and as plaintext.
	ServesBeforeRaise bool
	// InspectStore, if not nil, is called after each change of the metadata and before the next. It is for tests.
	InspectStore func(*metadata.Store)

	getRestoredFileCount func() uint64
	countRestoredFile    func()
	diskSpace            *diskSpace
	// checkIsListedCell is peercells.Announcements.CheckIsListedCell.
	checkIsListedCell func() error
	// Release is the version of the program, for the status.
	Release string
}

func (c Config) withDefaults() Config {
	if c.FS == nil {
		c.FS = disk.OS
	}
	if c.SetReadiness == nil {
		c.SetReadiness = func(error) {}
	}
	c.AdvertiseAddress = cmp.Or(c.AdvertiseAddress, c.ListenAddress)
	c.DeletionGrace = cmp.Or(c.DeletionGrace, protocol.DefaultDeletionGrace)
	c.VolumeLostTimeout = cmp.Or(c.VolumeLostTimeout, protocol.DefaultVolumeLostTimeout)
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	c.RequestLogger = cmp.Or(c.RequestLogger, slog.New(slog.DiscardHandler))
	return c
}
