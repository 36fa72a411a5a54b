package main

import (
	"context"
	"fmt"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/base/manifest"
	"github.com/zalvora/zalstore/internal/gateway"
	"github.com/zalvora/zalstore/internal/gateway/notify"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
)

// startGatewayReports makes the gateway of config appear in 'zalstore status' until stop is called.
func startGatewayReports(
	ctx context.Context, config *gateway.Config, seeds []routing.Seed, failureDomain string, environment nodeEnvironment,
) (stop func()) {
	var expiryUnixSeconds, clockOffset atomic.Int64
	config.GetClockOffset = func() time.Duration { return time.Duration(clockOffset.Load()) }
	config.SetCertificateExpiry = func(expiry time.Time) { expiryUnixSeconds.Store(expiry.Unix()) }
	name, admin := formatGatewayName(config.ListenAddress), operator.NewCells(environment.network, seeds)
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	var reporter sync.WaitGroup
	reporter.Go(func() {
		metricsAddress := operator.FindRoutableAddress(ctx, environment.metricsAddress, environment.coordinators)
		admin.ReportGateway(ctx, func() *protocol.GatewayReport {
			return &protocol.GatewayReport{
				Name: name, MetricsAddress: metricsAddress, Release: getVersion(), FailureDomain: failureDomain,
				UnreadyReason:                fmt.Sprintf("%.128s", environment.monitor.GetUnreadyReason()),
				CertificateExpiryUnixSeconds: expiryUnixSeconds.Load(),
			}
		}, func(offset time.Duration) { clockOffset.Store(int64(offset)) })
	})
	return func() {
		cancel()
		reporter.Wait()
		admin.Close()
	}
}

// listGatewaySeeds returns the seeds of a gateway whose client knows otherCells.
func listGatewaySeeds(otherCells []client.CellConfig, environment nodeEnvironment) ([]routing.Seed, error) {
	access := environment.clusterAccess
	access.otherCells = nil
	for _, cell := range otherCells {
		access.otherCells = append(access.otherCells, manifest.Cell(cell))
	}
	return access.listSeeds()
}

// startNotifier delivers bucket notifications beside the gateway of config until ctx ends or stop is called.
func startNotifier(
	ctx context.Context, config *gateway.Config, seeds []routing.Seed, environment nodeEnvironment,
) (stop func()) {
	notifierConfig := notify.Config{
		Network: environment.network, Seeds: seeds, Name: formatGatewayName(config.ListenAddress), Region: config.Region,
		Logger: config.Logger, Registerer: config.Registerer,
	}
	ctx, cancel := context.WithCancel(ctx)
	var notifier sync.WaitGroup
	notifier.Go(func() { notify.Run(ctx, notifierConfig) })
	return func() {
		cancel()
		notifier.Wait()
	}
}

// formatGatewayName returns protocol.GatewayReport.Name.
func formatGatewayName(listenAddress string) string {
	name := replaceWildcardHost(listenAddress)
	// Gateways behind a local proxy all listen on the same loopback address.
	if host, _, _ := net.SplitHostPort(name); host == "localhost" || net.ParseIP(host).IsLoopback() {
		return fmt.Sprintf("%s on %s", name, getHostname())
	}
	return name
}

// replaceWildcardHost puts this machine's name into an address that listens on all interfaces.
func replaceWildcardHost(address string) string {
	if _, port, _ := net.SplitHostPort(address); operator.HasWildcardHost(address) {
		return net.JoinHostPort(getHostname(), port)
	}
	return address
}

func getHostname() string {
	name, _ := os.Hostname() // An empty one only makes the status less clear.
	return name
}
