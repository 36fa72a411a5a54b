package volume

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/zalvora/zalstore/internal/base/chunkcipher"
	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/volume/statefile"
)

// Config configures a volume. DataDirectory, Network, ListenAddress and Coordinators are required.
type Config struct {
	// FS defaults to disk.OS.
	FS            disk.FS
	DataDirectory string
	Network       rpc.Network
	ListenAddress string
	// AdvertiseAddress is the address at which other nodes reach the volume. It defaults to ListenAddress.
	AdvertiseAddress string
	// Coordinators holds the addresses of the first coordinators to contact. The volume learns the others from them.
	Coordinators []string
	// Name is shown to operators. It defaults to AdvertiseAddress.
	Name string
	// FailureDomain defaults to Name, which makes the volume a domain of its own.
	FailureDomain string
	// CapacityBytes limits the disk space that the volume uses. 0 means the capacity of the file system.
	CapacityBytes int64
	// MoveToClusterID, if not 0, moves a volume of another cluster to this one. See cluster/retention.go.
	MoveToClusterID protocol.ClusterID
	// SegmentBytes, WriteCacheBytes and ReadCacheBytes are those of chunkstore.Options.
	SegmentBytes    int64
	WriteCacheBytes int64
	ReadCacheBytes  int64
	Logger          *slog.Logger
	Registerer      prometheus.Registerer
	// SetReadiness is told why the volume cannot serve client requests, or nil if it can.
	SetReadiness func(cause error)

	reserve *disk.Reserve
	// LostRootKey lets the volume join a cluster that lacks this root key. The replicas that need it stay unreadable.
	LostRootKey chunkcipher.RootKeyHash
	// Release is the version of the program, for the status.
	Release string
	// GetWallTime replaces time.Now as the scrubber's wall clock, in tests.
	GetWallTime func() time.Time
}

func (c *Config) applyDefaults() {
	if c.FS == nil {
		c.FS = disk.OS
	}
	if c.GetWallTime == nil {
		c.GetWallTime = time.Now
	}
	if c.SetReadiness == nil {
		c.SetReadiness = func(error) {}
	}
	c.AdvertiseAddress = cmp.Or(c.AdvertiseAddress, c.ListenAddress)
	c.Name = cmp.Or(c.Name, c.AdvertiseAddress)
	c.FailureDomain = cmp.Or(c.FailureDomain, c.Name)
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
}

func (c *Config) validate() error {
	switch {
	case c.Network == nil:
		return errors.New("volume's Network is nil")
	case c.ListenAddress == "":
		return errors.New("volume's ListenAddress is empty, expected host:port")
	case len(c.Coordinators) == 0:
		return errors.New("volume's Coordinators is empty, expected at least one address")
	case c.CapacityBytes < 0:
		return fmt.Errorf("volume capacity is %d bytes, expected 0 or more", c.CapacityBytes)
	}
	return nil
}

func (c *Config) getDirectory() statefile.Directory {
	return statefile.Directory{FS: c.FS, Path: c.DataDirectory}
}
