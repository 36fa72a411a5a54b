package main

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/cmd/zalstore/internal/logging"
	"github.com/zalvora/zalstore/cmd/zalstore/internal/setting"
	"github.com/zalvora/zalstore/internal/base/admission"
	"github.com/zalvora/zalstore/internal/base/scheduling"
	"github.com/zalvora/zalstore/internal/gateway"
)

func newGatewayCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "gateway",
		Short: "Run an S3 gateway",
		Long: `Run an S3 gateway. Gateways are stateless, so any number may serve one cluster.

Every request needs an access key from 'zalstore key create', except for the gets
that 'zalstore bucket policy' allows.`,
		Example: `  zalstore gateway --cluster /etc/zalstore/cluster.json --listen 0.0.0.0:443 \
    --tls-cert fullchain.pem --tls-key privkey.pem --domain s3.example.com`,
		Args: cobra.NoArgs,
	}
	defaults := computeGatewayMemory(getMemoryBytes())
	node := addNodeFlags(command, "127.0.0.1:9000", defaults.gcHeadroomBytes)
	config := gateway.Config{IdleTimeout: gateway.DefaultIdleTimeout, MaxConnections: defaults.maxConnections}
	clientConfig := client.Config{CacheBytes: defaults.cacheBytes, BufferBytes: defaults.bufferBytes}
	clientConfig.SpoolBytes = client.DefaultSpoolBytes
	flags := command.Flags()
	flags.StringVar(&config.Region, "region", gateway.DefaultRegion, "S3 `region` to report")
	flags.StringVar(&config.Domain, "domain", gateway.DefaultDomain,
		"`domain` for virtual-host addressing, as in BUCKET.domain")
	flags.Var((*setting.FailureDomain)(&clientConfig.FailureDomain), "failure-domain",
		"`name` of this gateway's zone, as on its volumes; gets read a healthy replica there")
	flags.StringVar(&config.TLSCertificateFile, "tls-cert", "", "PEM `file` with the certificate chain; enables HTTPS")
	flags.StringVar(&config.TLSKeyFile, "tls-key", "", "PEM `file` with the private key")
	command.MarkFlagsRequiredTogether("tls-cert", "tls-key")
	flags.Var(setting.NewBoundedDuration(&config.IdleTimeout, time.Second), "idle-timeout",
		"time that a transfer may make no progress")
	flags.Var(setting.NewMemorySize(&clientConfig.CacheBytes), "cache-size",
		"memory for cached object content; 0 disables the cache")
	flags.Lookup("cache-size").DefValue = fmt.Sprintf("1/%d of the memory", defaultCacheDivisor)
	flags.Var(setting.NewMemorySize(&clientConfig.BufferBytes), "buffer-size",
		"memory for uploads in progress, and the same again for downloads")
	flags.Lookup("buffer-size").DefValue = fmt.Sprintf("1/%d of the memory, at most %d GiB",
		defaultBufferDivisor, client.DefaultBufferBytes>>30)
	flags.Var((*setting.ByteSize)(&clientConfig.SpoolBytes), "spool-size", "disk space for slow uploads in progress")
	flags.StringVar(&config.SpoolDirectory, "spool-dir", "",
		"`directory` for the encrypted, unlinked file of slow uploads")
	flags.Lookup("spool-dir").DefValue = "$TMPDIR or /var/tmp"
	flags.Lookup("gc-headroom").DefValue = fmt.Sprintf("1/%d of the memory, at most %d MiB",
		defaultGCHeadroomDivisor, maxDefaultGCHeadroomBytes>>20)
	flags.BoolVar(&config.LogsAllRequests, "log-all-requests", false,
		"log every request, not only writes, denials and slow ones")
	config.SlowRequestThreshold = gateway.DefaultSlowRequestThreshold
	flags.Var(setting.NewBoundedDuration(&config.SlowRequestThreshold, time.Millisecond), "slow-request-threshold",
		"duration from which a read is logged")
	var cellAddresses []string
	flags.StringSliceVar(&cellAddresses, "cell-addresses", nil,
		"comma-separated `CELL=host:port` list of other cells' coordinators, to start while the first cell is down; "+
			"overrides the manifest")
	var shutdownDelay time.Duration
	flags.Var(setting.NewBoundedDuration(&shutdownDelay, 0), "shutdown-delay",
		"time to keep serving after SIGTERM while /readyz fails, for a load balancer to notice")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if strings.ContainsAny(config.Domain, "/* ") {
			return newUsageError("--domain is %q, expected a name such as s3.example.com", config.Domain)
		}
		var err error
		if clientConfig.OtherCells, err = parseCellAddresses(cellAddresses); err != nil {
			return err
		}
		return node.runNode(command.Context(), func(ctx context.Context, environment nodeEnvironment) (err error) {
			requestLogger, logWriter := node.log.startRequestLogger(environment)
			defer logWriter.Close()
			// Warnings precede the response to a failed request, so they must not block either.
			logger := slog.New(logging.NewRateLimitedHandler(requestLogger.Handler()))
			clientConfig.CacheBytes = cmp.Or(clientConfig.CacheBytes, client.CacheDisabled)
			clientConfig = environment.configureClient(clientConfig)
			clientConfig.Logger, clientConfig.Registerer = logger, environment.monitor.Registry
			clientConfig.SpoolDirectory = config.SpoolDirectory
			clientConfig.SpoolBytes = max(clientConfig.SpoolBytes, 1) // 0 would select the default.
			probe, err := admission.NewSchedulingProbe()
			if err != nil {
				return err
			}
			defer probe.Close()
			poller, err := scheduling.NewPoller()
			if err != nil {
				return err
			}
			defer poller.Close()
			defer scheduling.EnableYielding(poller)()
			clientConfig.GetSchedulingDelay = probe.GetDelay
			installClientFaults(&clientConfig, environment.network)
			if config.Client, err = client.New(clientConfig); err != nil {
				return err
			}
			defer config.Client.Close()
			config.ListenAddress, config.Logger = node.listenAddress, logger
			config.Registerer, config.SetReadiness = environment.monitor.Registry, environment.monitor.SetReadiness
			config.IsDraining = environment.monitor.IsStopping
			config.RequestLogger, config.WriteThroughLog = requestLogger, logWriter.WriteThrough
			seeds, err := listGatewaySeeds(clientConfig.OtherCells, environment)
			if err != nil {
				return err
			}
			defer startGatewayReports(ctx, &config, seeds, clientConfig.FailureDomain, environment)()
			defer startNotifier(ctx, &config, seeds, environment)()
			return gateway.Run(environment.monitor.DelayShutdown(ctx, shutdownDelay), config)
		})
	}
	return command
}
