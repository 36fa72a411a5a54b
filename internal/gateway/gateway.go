// Package gateway serves the S3 API on top of package client. It keeps no state of its own, so any gateway can serve
// any request.
package gateway

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"math"
	"net"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/base/tcp"
	"github.com/zalvora/zalstore/internal/gateway/http1"
	"github.com/zalvora/zalstore/internal/gateway/socket"
	"github.com/zalvora/zalstore/internal/protocol"
)

// Defaults of Config.
const (
	DefaultRegion               = "us-east-1"
	DefaultDomain               = "localhost"
	DefaultIdleTimeout          = time.Minute
	DefaultSlowRequestThreshold = time.Second
)

const maxRequestHeaderBytes = 32 << 10

// Config configures Run. Only Client and ListenAddress are required.
type Config struct {
	Client        *client.Client
	ListenAddress string
	// Listen opens ListenAddress. The default uses TCP.
	Listen func(address string) (net.Listener, error)
	// Region is reported as the location of every bucket. Requests may be signed for any region.
	Region string
	// Domain makes a request for the host BUCKET.Domain address that bucket.
	Domain string
	// TLSCertificateFile and TLSKeyFile name PEM files. If they are set, the gateway serves HTTPS instead of HTTP.
	// It reloads them when they change.
	TLSCertificateFile string
	TLSKeyFile         string
	// SetCertificateExpiry, if it is set, is told about each certificate that is loaded.
	SetCertificateExpiry func(time.Time)
	// IdleTimeout is how long a transfer may make no progress. The duration of a transfer has no limit.
	IdleTimeout time.Duration
	// SetReadiness is told why the gateway cannot serve requests, or nil if it can.
	SetReadiness func(cause error)
	// GetClockOffset, if it is set, returns how far this machine's clock is ahead of the cluster's.
	GetClockOffset func() time.Duration
	// MaxConnections bounds the S3 connections. The default and the maximum leave 1/8 of the process's file descriptors,
	// or up to 3/4 if the connections to the cluster need them.
	MaxConnections int64
	// SpoolDirectory receives large XML bodies, with the default of client.Config.SpoolDirectory.
	SpoolDirectory string
	Logger         *slog.Logger
	Registerer     prometheus.Registerer
	// RequestLogger receives a record of each write, denial and slow request, or with LogsAllRequests of each request.
	// It must not block.
	RequestLogger        *slog.Logger
	LogsAllRequests      bool
	SlowRequestThreshold time.Duration
	// WriteThroughLog, if not nil, calls writeRecords and waits until the output of RequestLogger has those records.
	WriteThroughLog func(writeRecords func()) error
	// IsDraining reports whether the context of Run is about to end. Connections are then not kept alive.
	IsDraining func() bool
}

func (c *Config) setDefaults() {
	c.Region = cmp.Or(c.Region, DefaultRegion)
	c.Domain = cmp.Or(c.Domain, DefaultDomain)
	c.IdleTimeout = cmp.Or(c.IdleTimeout, DefaultIdleTimeout)
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	c.RequestLogger = cmp.Or(c.RequestLogger, slog.New(slog.DiscardHandler))
	c.SlowRequestThreshold = cmp.Or(c.SlowRequestThreshold, DefaultSlowRequestThreshold)
	c.MaxConnections = cmp.Or(c.MaxConnections, math.MaxInt32)
	descriptorLimit := getDescriptorLimit()
	c.MaxConnections = min(c.MaxConnections, descriptorLimit-descriptorLimit/8)
	if c.GetClockOffset == nil {
		c.GetClockOffset = func() time.Duration { return 0 }
	}
	if c.Listen == nil {
		c.Listen = tcp.ListenForClients
	}
	if c.SetReadiness == nil {
		c.SetReadiness = func(error) {}
	}
}

// Run serves S3 requests until ctx ends, and then gives the requests in progress one minute to finish.
func Run(ctx context.Context, config Config) error {
	config.setDefaults()
	certificate, err := loadCertificate(&config)
	if err != nil {
		return err
	}
	listener, err := openListener(&config, certificate)
	if err != nil {
		return err
	}
	keyMirror := config.Client.NewAccessKeyMirror()
	defer keyMirror.GuardCells(maxKeyAge)()
	handler := newHandler(&config, keyMirror)
	if err := handler.accessKeys.largeDocuments.spool.CheckDirectory(); err != nil {
		config.Logger.Warn("slow uploads are refused once they fill the memory, because the spool is unusable", "error", err)
	}
	defer handler.corsCache.StopAllGoroutines()
	defer handler.seenBuckets.StopAllGoroutines()
	descriptorLimit := getDescriptorLimit()
	server := &http1.Server{
		Handler: handler,
		GetConnectionLimit: func() int64 {
			return computeConnectionLimit(descriptorLimit, config.Client.EstimateConnectionCount())
		},
		// Longer than the idle timeouts of common connection pools, so that the client is the side that closes.
		IdleTimeout:         2 * config.IdleTimeout,
		HeaderTimeout:       config.IdleTimeout,
		BodyIdleTimeout:     config.IdleTimeout,
		ShutdownTimeout:     protocol.GatewayShutdownTimeout,
		MaxConnections:      config.MaxConnections,
		MaxHeaderBytes:      maxRequestHeaderBytes,
		Logger:              config.Logger,
		FormatRefusalHeader: func() string { return requestIDHeader + ": " + newRequestID() },
		IsDraining:          config.IsDraining,
	}

	var background sync.WaitGroup
	defer background.Wait()
	// Requests that are finishing may still need access keys.
	refreshCtx, stopRefresh := context.WithCancel(context.WithoutCancel(ctx))
	defer stopRefresh()
	if certificate != nil {
		background.Go(func() { certificate.runReloads(refreshCtx) })
	}
	checks := &readiness{config: &config}
	background.Go(func() { checks.runVolumeChecks(refreshCtx) })
	background.Go(func() {
		handler.accessKeys.runRefresher(refreshCtx, config.Logger, func(err error) { checks.publish(ctx, err) })
	})
	defer context.AfterFunc(ctx, func() { config.SetReadiness(errStopping) })()
	config.Logger.Info("serving S3", "address", listener.Addr().String(), "tls", config.TLSKeyFile != "",
		"max_connections", config.MaxConnections)

	server.Serve(ctx, listener)
	return nil
}

// openListener offers only HTTP/1.1, as S3 does, so a request has its socket to itself. certificate is nil for HTTP.
func openListener(config *Config, certificate *reloadingCertificate) (net.Listener, error) {
	listener, err := config.Listen(config.ListenAddress)
	if err != nil {
		return nil, fmt.Errorf("listen for S3 requests: %w", err)
	}
	listener = &socket.Listener{Listener: listener, IdleTimeout: config.IdleTimeout}
	if certificate != nil {
		listener = tls.NewListener(listener,
			&tls.Config{GetCertificate: certificate.getCurrent, NextProtos: []string{"http/1.1"}})
	}
	return listener, nil
}
