package main

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"runtime"
	"strconv"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/cmd/zalstore/internal/goheap"
	"github.com/zalvora/zalstore/cmd/zalstore/internal/setting"
	"github.com/zalvora/zalstore/internal/base/gomaxprocs"
	"github.com/zalvora/zalstore/internal/base/manifest"
	"github.com/zalvora/zalstore/internal/base/monitor"
	"github.com/zalvora/zalstore/internal/base/tcp"
	"github.com/zalvora/zalstore/internal/rpc"
)

// heapSettings tunes the roles whose heap is mostly caches of a fixed size, which Go's default of 100 percent would
// double.
var heapSettings = map[manifest.Role]goheap.Settings{
	manifest.RoleCoordinator: {GCPercent: 25},
	manifest.RoleVolume:      {GCPercent: 25},
	manifest.RoleGateway:     {GCPercent: 50, HugePageBytes: 512 << 20},
}

// nodeFlags are the flags that all roles share.
type nodeFlags struct {
	role            manifest.Role
	flagSet         *pflag.FlagSet
	cluster         *clusterFlags
	log             *logFlags
	listenAddress   string
	metricsAddress  string
	heap            goheap.Settings
	gcHeadroomBytes int64
	minCoreCount    uint16
	maxCoreCount    uint16

	// The remaining fields are set by addStorageFlags.
	dataDirectory    string
	advertiseAddress string
}

func addNodeFlags(command *cobra.Command, defaultListenAddress string, defaultGCHeadroomBytes int64) *nodeFlags {
	f := &nodeFlags{
		role: manifest.Role(command.Name()), cluster: addClusterFlags(command), log: addLogFlags(command),
		gcHeadroomBytes: defaultGCHeadroomBytes,
	}
	f.heap = heapSettings[f.role]
	flags := command.Flags()
	f.flagSet = flags
	flags.StringVar(&f.listenAddress, "listen", defaultListenAddress, "`host:port` to serve on")
	flags.StringVar(&f.metricsAddress, "metrics-listen", "",
		"`host:port` of /metrics, /healthz, /readyz and /debug/pprof/ (default 127.0.0.1 and the port after --listen)")
	flags.Var(setting.NewMemorySize(&f.gcHeadroomBytes), "gc-headroom",
		"memory to allocate between garbage collections, on top of what GOGC allows")
	flags.Uint16Var(&f.maxCoreCount, "max-cores", 0,
		"`number` of cores that run Go code at once, as in GOMAXPROCS (default all)")
	flags.Uint16Var(&f.minCoreCount, "min-cores", 1,
		"lowest `number` to which a node with little load reduces --max-cores, which saves CPU time")
	return f
}

func (f *nodeFlags) addStorageFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.dataDirectory, "data-dir", "", "`directory` for this node's data, created if missing (required)")
	flags.StringVar(&f.advertiseAddress, "advertise", "",
		"`host:port` at which other nodes reach this one (default --listen)")
	cobra.CheckErr(command.MarkFlagRequired("data-dir"))
}

func (f *nodeFlags) getAdvertiseAddress() (string, error) {
	address := cmp.Or(f.advertiseAddress, f.listenAddress)
	if host, _, err := net.SplitHostPort(address); err == nil && (host == "" || net.ParseIP(host).IsUnspecified()) {
		return "", newUsageError("other nodes cannot dial %q: set --advertise to this machine's host:port", address)
	}
	return parseAddress(address)
}

// listenForMetrics first checks that --listen is usable, so that a node that cannot start creates no data directory.
func (f *nodeFlags) listenForMetrics() (net.Listener, error) {
	_, portText, _ := net.SplitHostPort(f.listenAddress)
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil || port == 0 {
		return nil, newUsageError("--listen is %q, expected host:port with a port from 1 to 65535", f.listenAddress)
	}
	probe, err := net.Listen("tcp", f.listenAddress)
	if err != nil {
		return nil, fmt.Errorf("--listen: %w", err)
	}
	defer probe.Close()
	listener, err := net.Listen("tcp", cmp.Or(f.metricsAddress, fmt.Sprintf("127.0.0.1:%d", port+1)))
	if err != nil {
		return nil, fmt.Errorf("--metrics-listen: %w", err)
	}
	return listener, nil
}

// nodeEnvironment holds the dependencies that runNode constructs for a role.
type nodeEnvironment struct {
	clusterAccess
	network rpc.Network
	logger  *slog.Logger
	monitor *monitor.Server
	// metricsAddress is the address on which monitor listens.
	metricsAddress string
}

// nodeError marks an error of runNode.
type nodeError struct{ error }

func (e nodeError) Unwrap() error { return e.error }

// runNode calls runRole beside the monitoring server, which also answers during the role's graceful shutdown.
func (f *nodeFlags) runNode(ctx context.Context, runRole func(context.Context, nodeEnvironment) error) (err error) {
	defer func() {
		if err != nil {
			err = nodeError{err}
		}
	}()
	// Both would end a node: SIGHUP, which asks other daemons to reload, and SIGPIPE, when the log's reader restarts.
	signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE)
	if err := setting.CheckTextFlags(f.flagSet, func(*pflag.Flag) bool { return true }); err != nil {
		return usageError{err}
	}
	logWriter := startNodeLogWriter()
	defer logWriter.Close()
	logger, err := f.log.installLogger(logWriter)
	if err != nil {
		return err
	}
	access, err := f.cluster.loadAccess()
	if err != nil {
		return err
	}
	if err := checkNodeSecret(access.secret, f.role, logger); err != nil {
		return err
	}
	network, err := rpc.NewTLSNetwork(access.secret)
	if err != nil {
		return err
	}
	network = installNodeFaults(network, f.listenAddress)
	listener, err := f.listenForMetrics()
	if err != nil {
		return err
	}
	tcp.GrowDescriptorTable()
	runtime.GOMAXPROCS(int(f.maxCoreCount)) // 0 changes nothing.
	defer runtime.KeepAlive(goheap.Configure(f.heap, f.gcHeadroomBytes))

	logger.Info("node starting", "role", f.role, "version", getVersion(), "pid", os.Getpid(),
		"listen", f.listenAddress, "metrics_listen", listener.Addr().String(),
		"secret_generations", access.secret.ListGenerations())
	f.warnAboutSettings(ctx, logger, net.DefaultResolver.LookupHost)
	server := monitor.NewServer(access.secret, string(f.role), getVersion())
	monitorContext, stopMonitor := context.WithCancel(context.WithoutCancel(ctx))
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		gomaxprocs.Run(monitorContext, int(f.minCoreCount))
		return nil
	})
	group.Go(func() error { return server.Serve(monitorContext, listener) })
	group.Go(func() error {
		defer stopMonitor()
		return runRole(ctx, nodeEnvironment{
			clusterAccess: access, network: network, logger: logger, monitor: server, metricsAddress: listener.Addr().String(),
		})
	})
	if err := group.Wait(); err != nil {
		return err
	}
	logger.Info("node stopped")
	return nil
}
