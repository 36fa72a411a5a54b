package client

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/zalvora/zalstore/internal/base/manifest"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/rpc"
)

// Defaults of [Config].
const (
	DefaultCacheBytes  = 256 << 20
	DefaultBufferBytes = 1 << 30
	DefaultSpoolBytes  = 8 << 30
)

// CacheDisabled is the Config.CacheBytes that disables the cache.
const CacheDisabled = -1

const minBufferBytes = 1 << 20

// Config configures a [Client]. Only Coordinators and Secret are required.
type Config struct {
	// Coordinators holds the host:port of one or more coordinators. The client discovers the others.
	Coordinators []string
	// ClusterID, unless empty, is an ID as 'zalstore status' prints it. The client then uses only that cluster or a
	// restore of it, even if Coordinators leads to another one with the same secret.
	ClusterID string
	// DeploymentID, unless empty, is the deployment_id of cluster.json. Without a ClusterID, the client then refuses
	// coordinators that were started with another one.
	DeploymentID string
	// OtherCells lets the client start while the cell of Coordinators is down. It otherwise discovers all cells.
	OtherCells []CellConfig
	// Secret is the content of the cluster's secret file, from [NewSecret] or [ReadConfig].
	Secret Secret
	// FailureDomain, unless empty, is the --failure-domain of the volumes in this process's zone. Gets read a replica
	// there while it is healthy, which saves latency and traffic between zones.
	FailureDomain string
	// CacheBytes bounds the cache of object content, which never affects consistency. 0 selects DefaultCacheBytes,
	// and CacheDisabled no cache.
	CacheBytes int64
	// BufferBytes bounds the content that uploads in progress hold in memory, and separately that of downloads.
	// 0 selects DefaultBufferBytes. The minimum is 1 MiB.
	BufferBytes int64
	// SpoolBytes bounds the encrypted, unlinked file that takes slow bodies once incomplete ones hold a quarter of
	// BufferBytes. 0 selects DefaultSpoolBytes.
	SpoolBytes int64
	// SpoolDirectory holds that file. The default is $TMPDIR, or else /var/tmp.
	SpoolDirectory string
	// Dialer, if not nil, replaces mutual TLS over TCP, and Secret is then ignored. It is for simulated networks:
	// a node that listens with TLS sends ciphertext beside the TLS session.
	Dialer Dialer
	// GetSchedulingDelay, if not nil, reports how long the process's incoming requests wait for a CPU. The client admits
	// fewer calls at a time while that is high. It is called up to 10 times a second per cell, also concurrently, and must
	// not block.
	GetSchedulingDelay func() time.Duration `json:"-" toml:"-" xml:"-" yaml:"-"`
	// Logger receives warnings about damaged replicas. nil discards them.
	Logger *slog.Logger
	// Registerer, if not nil, receives the client's metrics.
	Registerer prometheus.Registerer
	// OnCall, if not nil, runs at the end of each call for objects or uploads, on its goroutine and with its context. It
	// has what a log line or a span needs.
	OnCall func(context.Context, Call) `json:"-" toml:"-" xml:"-" yaml:"-"`
}

// CellConfig tells how to reach one cell of a cluster that has several.
type CellConfig struct {
	Number int
	// Coordinators and ClusterID are those of the cell, as in [Config].
	Coordinators []string
	ClusterID    string
}

// Dialer opens authenticated connections to nodes.
type Dialer interface {
	Dial(ctx context.Context, address string) (net.Conn, error)
}

// ReadConfig returns the coordinators, the IDs and the secret that the cluster.json at manifestPath names.
func ReadConfig(manifestPath string) (Config, error) {
	cluster, err := manifest.Read(manifestPath)
	if err != nil {
		return Config{}, err
	}
	if len(cluster.Coordinators) == 0 || cluster.SecretFile == "" {
		return Config{}, fmt.Errorf(`cluster manifest %s needs the fields "coordinators" and "secret_file"`,
			manifestPath)
	}
	secret, err := rpc.ReadSecretFile(cluster.SecretFile)
	if err != nil {
		return Config{}, err
	}
	config := Config{
		Coordinators: cluster.Coordinators, ClusterID: cluster.ClusterID, DeploymentID: cluster.DeploymentID,
		Secret: NewSecret(secret.Encode()),
	}
	for _, cell := range cluster.ListOtherCells() {
		config.OtherCells = append(config.OtherCells, CellConfig(cell))
	}
	return config, nil
}

func (c *Config) validate() error {
	if c.FailureDomain != "" {
		if err := protocol.ValidateFailureDomain(c.FailureDomain); err != nil {
			return err
		}
	}
	if c.SpoolBytes < 0 {
		return fmt.Errorf("spool size of %d bytes is negative", c.SpoolBytes)
	}
	if c.BufferBytes != 0 && c.BufferBytes < minBufferBytes {
		return fmt.Errorf("buffer memory of %d bytes is below the minimum of %d", c.BufferBytes, minBufferBytes)
	}
	return nil
}

// listSeeds returns the cell of c.Coordinators, followed by c.OtherCells.
func (c *Config) listSeeds() ([]routing.Seed, error) {
	first, err := routing.ParseSeed(0, c.Coordinators, c.ClusterID)
	first.DeploymentID = c.DeploymentID
	seeds := []routing.Seed{first}
	for _, cell := range c.OtherCells {
		seed, cellErr := routing.ParseSeed(cell.Number, cell.Coordinators, cell.ClusterID)
		if slices.ContainsFunc(seeds[1:], func(other routing.Seed) bool { return other.Number == seed.Number }) {
			cellErr = errors.New("the cell is listed twice")
		}
		if seeds = append(seeds, seed); cellErr != nil {
			return nil, fmt.Errorf("cell %d: %w", cell.Number, cellErr)
		}
	}
	return seeds, err
}

func (c *Config) newNetwork() (rpc.Network, error) {
	if c.Dialer != nil {
		return dialOnlyNetwork{c.Dialer}, nil
	}
	secret, err := rpc.ParseSecret(c.Secret.Reveal())
	if err != nil {
		return nil, err
	}
	return rpc.NewTLSNetwork(secret)
}

type dialOnlyNetwork struct {
	Dialer
}

func (dialOnlyNetwork) Listen(string) (net.Listener, error) {
	return nil, errors.ErrUnsupported
}
