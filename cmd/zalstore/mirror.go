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
	"strings"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/cmd/zalstore/internal/console"
	"github.com/zalvora/zalstore/cmd/zalstore/internal/goheap"
	"github.com/zalvora/zalstore/cmd/zalstore/internal/setting"
	"github.com/zalvora/zalstore/internal/admin/mirror"
	"github.com/zalvora/zalstore/internal/base/monitor"
	"github.com/zalvora/zalstore/internal/base/redact"
)

const (
	maxMirrorConcurrency = 10_000
	// mirrorGCHeadroom makes collections rare, because each scans the deep stacks of all workers.
	mirrorGCHeadroom = 512 << 20
)

type mirrorFlags struct {
	source                  *clusterFlags
	destinationManifestPath string
	destinationURL          string
	metricsAddress          string
	isDryRun                bool
	output                  *console.Printer
	config                  mirror.Config
}

func newMirrorCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "mirror BUCKET DESTINATION_BUCKET",
		Short: "Keep a copy of a bucket in another cluster or S3 store",
		Long: `Copy a bucket, and then each of its changes, until the command is stopped. The
next run resumes from --state-file. The source needs 'zalstore bucket feed
enable'. The destination must exist, and nothing else may write to it. Without
--to-cluster or --to-endpoint it is in the source's cluster.

--resync, and a mirror that has fallen behind its feed, compare all keys. An object
that the source lacks or has in another state is a conflict. A destination with
versioning keeps it as a version. Otherwise the mirror lists the conflicts and exits.`,
		Example: `  zalstore mirror photos photos --to-cluster site-b/cluster.json --state-file photos.mirror
  zalstore mirror photos backup --to-endpoint https://s3.example.com --state-file backup.mirror --skip-deletes`,
		Args: expectArguments(2, 2),
	}
	f, log := &mirrorFlags{source: addClusterFlags(command), output: console.AddJSONFlag(command)}, addLogFlags(command)
	flags, config := command.Flags(), &f.config
	flags.StringVar(&f.destinationManifestPath, "to-cluster", "", "cluster manifest `file` of the destination")
	flags.StringVar(&f.destinationURL, "to-endpoint", "",
		"S3 `URL` of the destination, with AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_REGION")
	flags.StringVar(&config.StatePath, "state-file", "", "`file` that stores the position between runs (required)")
	flags.BoolVar(&config.SkipsDeletes, "skip-deletes", false, "keep the objects that the source deletes")
	flags.BoolVar(&config.SkipsLocks, "skip-locks", false, "accept a source with Object Lock, whose locks are not copied")
	flags.BoolVar(&config.Resyncs, "resync", false, "ignore the state file, and compare all keys")
	flags.BoolVar(&config.DiscardsConflicts, "discard-conflicts", false,
		"overwrite or delete the conflicts in a destination without versioning")
	flags.BoolVar(&f.isDryRun, "dry-run", false, "list the conflicts and the missing keys, and change nothing")
	flags.BoolVar(&config.IsOnce, "once", false, "exit when the destination has caught up")
	flags.IntVar(&config.Concurrency, "concurrency", 512, "`number` of keys to copy at a time")
	config.StatusInterval = 10 * time.Second
	flags.Var(setting.NewBoundedDuration(&config.StatusInterval, 10*time.Millisecond), "status-interval",
		"how often to print the lag")
	flags.StringVar(&f.metricsAddress, "metrics-listen", "", "`host:port` of /metrics (default none)")
	command.MarkFlagsMutuallyExclusive("to-cluster", "to-endpoint")
	cobra.CheckErr(command.MarkFlagRequired("state-file"))

	config.OnStatus = func(status mirror.Status) { printMirrorStatus(f.output, status) }
	config.OnDifference = f.printDifference
	command.RunE = f.source.withStore(func(ctx context.Context, store *client.Client, arguments []string) (err error) {
		if config.Logger, err = log.installLogger(os.Stderr); err != nil {
			return err
		}
		defer runtime.KeepAlive(goheap.AllocateUntouched(mirrorGCHeadroom))
		signal.Ignore(syscall.SIGPIPE) // The reader of the status or the log may restart.
		config.Source = store
		return f.runMirror(ctx, command, arguments)
	})
	return command
}

func (f *mirrorFlags) runMirror(ctx context.Context, command *cobra.Command, arguments []string) error {
	config := &f.config
	if config.Concurrency < 1 || config.Concurrency > maxMirrorConcurrency {
		return newUsageError("--concurrency is %d, expected 1 to %d", config.Concurrency, maxMirrorConcurrency)
	}
	for _, name := range []string{"state-file", "to-cluster", "to-endpoint"} {
		// An unset shell variable must not select the source's cluster.
		if flag := command.Flag(name); flag.Changed && flag.Value.String() == "" {
			return newUsageError("--%s is empty", name)
		}
	}
	sourceBucket, sourceErr := parseBucketPath(arguments[0])
	destinationBucket, destinationErr := parseBucketPath(arguments[1])
	if err := cmp.Or(sourceErr, destinationErr); err != nil {
		return err
	}
	config.SourceBucket = sourceBucket
	if f.metricsAddress != "" {
		if err := f.startMetricsServer(ctx); err != nil {
			return err
		}
	}
	if f.destinationURL != "" {
		var err error
		if config.Destination, err = f.openS3Destination(destinationBucket); err != nil {
			return err
		}
		return f.runOrCompare(ctx)
	}
	destination := f.source
	if f.destinationManifestPath != "" {
		destination = &clusterFlags{manifestPath: f.destinationManifestPath}
	}
	return destination.withStore(func(ctx context.Context, store *client.Client, _ []string) error {
		config.Destination = mirror.NewClusterDestination(store, destinationBucket)
		return f.runOrCompare(ctx)
	})(command, arguments)
}

func (f *mirrorFlags) runOrCompare(ctx context.Context) error {
	if !f.isDryRun {
		return explainFeedError(mirror.Run(ctx, f.config), f.config.SourceBucket)
	}
	result, err := mirror.Compare(ctx, f.config)
	if err != nil {
		return err
	}
	copying := "copy " + english.Plural(result.MissingCount, "missing key", "")
	switch conflicts := english.Plural(result.ConflictCount, "conflict", ""); {
	case result.ConflictCount == 0:
		return f.output.PrintLine(result, "A resync would %s, and has no conflict", copying)
	case result.KeepsVersions:
		return f.output.PrintLine(result, "A resync would %s, and keep %s as versions", copying, conflicts)
	case f.config.DiscardsConflicts:
		return f.output.PrintLine(result, "A resync would %s, and discard %s", copying, conflicts)
	default:
		return f.output.PrintLine(result, "A resync would stop at %s, before it could %s", conflicts, copying)
	}
}

func (f *mirrorFlags) printDifference(difference mirror.Difference) {
	// The totals or the run's error follow, and report a closed output.
	_ = f.output.PrintLine(difference, "%-19s  %s", difference.Kind, console.QuoteIfUnprintable(difference.Key))
}

func (f *mirrorFlags) openS3Destination(bucket string) (mirror.Destination, error) {
	getVariable := func(name string) string { return strings.TrimSpace(os.Getenv(name)) }
	config := mirror.S3Config{
		Endpoint:        f.destinationURL,
		Region:          cmp.Or(getVariable("AWS_REGION"), "us-east-1"),
		Bucket:          bucket,
		AccessKeyID:     getVariable("AWS_ACCESS_KEY_ID"),
		SecretAccessKey: redact.Secret(getVariable("AWS_SECRET_ACCESS_KEY")),
		SessionToken:    redact.Secret(getVariable("AWS_SESSION_TOKEN")),
		ConnectionCount: f.config.Concurrency,
	}
	if config.AccessKeyID == "" || config.SecretAccessKey == "" {
		return nil, newUsageError("--to-endpoint requires AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	destination, err := mirror.NewS3Destination(config)
	if err != nil {
		return nil, newUsageError("--to-endpoint: %w", err)
	}
	return destination, nil
}

func (f *mirrorFlags) startMetricsServer(ctx context.Context) error {
	access, err := f.source.loadAccess()
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", f.metricsAddress)
	if err != nil {
		return fmt.Errorf("--metrics-listen: %w", err)
	}
	server := monitor.NewServer(access.secret, "mirror", getVersion())
	server.SetReadiness(nil)
	f.config.Registerer = server.Registry
	go func() {
		if err := server.Serve(ctx, listener); err != nil {
			slog.Error("metrics are unavailable", "error", err)
		}
	}()
	return nil
}

func printMirrorStatus(output *console.Printer, status mirror.Status) {
	phase := "following the feed"
	if status.IsListing {
		phase = "comparing all keys"
	}
	// A closed output must not stop the copying.
	_ = output.PrintLine(status, "%s  lag %.1fs, %s; %d keys pending, %d failing; %d copied (%s), %d deleted",
		console.FormatTime(time.Now()), status.LagSeconds, phase, status.PendingCount, status.FailingCount,
		status.CopiedCount, humanize.IBytes(uint64(status.CopiedBytes)), status.DeletedCount)
}
