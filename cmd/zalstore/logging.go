package main

import (
	"io"
	"log/slog"
	"os"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"

	"github.com/zalvora/zalstore/cmd/zalstore/internal/logging"
)

type logFlags struct {
	level  slog.Level
	format string
}

func addLogFlags(command *cobra.Command) *logFlags {
	var f logFlags
	command.Flags().TextVar(&f.level, "log-level", slog.LevelInfo, "lowest `level` to log: debug, info, warn or error")
	command.Flags().StringVar(&f.format, "log-format", "text",
		"`format` of the log on standard error: text (key=value) or json")
	return &f
}

// installLogger returns the configured logger and makes it the default, which the log package also writes to.
func (f *logFlags) installLogger(output io.Writer) (*slog.Logger, error) {
	if format := strings.ToLower(f.format); format != "text" && format != "json" {
		return nil, newUsageError("--log-format is %q, expected text or json", f.format)
	}
	slog.SetDefault(slog.New(logging.NewRateLimitedHandler(f.newHandler(output))))
	return slog.Default(), nil
}

func (f *logFlags) newHandler(output io.Writer) slog.Handler {
	options := &slog.HandlerOptions{Level: f.level}
	if strings.EqualFold(f.format, "json") {
		return slog.NewJSONHandler(output, options)
	}
	return slog.NewTextHandler(output, options)
}

// startNodeLogWriter returns an output that a slow reader blocks only briefly. The caller must close it.
func startNodeLogWriter() logging.SyncWriter {
	return logging.SyncWriter{Writer: logging.NewWriter(os.Stderr, func(recordCount uint64) {
		slog.Warn("records were dropped, because the log was read too slowly", "count", recordCount)
	})}
}

// startRequestLogger returns a logger with the same output that never blocks. The caller must close its writer.
func (f *logFlags) startRequestLogger(environment nodeEnvironment) (*slog.Logger, *logging.Writer) {
	output := logging.NewWriter(os.Stderr, func(recordCount uint64) {
		environment.logger.Warn("records of requests were dropped, because the log was read too slowly", "count", recordCount)
	})
	environment.monitor.Registry.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{
		Name: "zalstore_log_dropped_records_total",
		Help: "Records of requests that the log's reader or disk did not accept in time.",
	}, func() float64 { return float64(output.CountDropped()) }))
	return slog.New(f.newHandler(output)), output
}
