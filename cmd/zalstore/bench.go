package main

import (
	"cmp"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"github.com/zalvora/zalstore/cmd/zalstore/internal/console"
	"github.com/zalvora/zalstore/cmd/zalstore/internal/goheap"
	"github.com/zalvora/zalstore/cmd/zalstore/internal/setting"
	"github.com/zalvora/zalstore/internal/admin/bench"
	"github.com/zalvora/zalstore/internal/base/tcp"
)

const (
	defaultClosedLoopConcurrency = 256
	defaultOpenLoopConcurrency   = 4096
	defaultInitialSearchRate     = 1000
	// The default key count is defaultPreloadBytes of objects, up to maxDefaultKeyCount.
	defaultPreloadBytes = 1e9
	maxDefaultKeyCount  = 50_000
	benchGCHeadroom     = 1536 << 20
)

type benchFlags struct {
	workload   bench.Workload
	plan       bench.Plan
	search     bench.SearchOptions
	meanBytes  setting.ByteSize
	rangeBytes setting.ByteSize
	isSearch   bool
}

func newBenchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "bench",
		Short: "Measure a cluster or any S3 endpoint, verifying every answer",
		Long: `Writes initial keys, applies a mix of puts, gets and deletes to them, reports rates
and latencies, and deletes its keys. Every get is compared with what was written.

Without --rate the loop is closed: --concurrency requests are always in flight.
With --rate it is open, and latency counts from each request's scheduled time.
The exit code is 0 only if no request failed and no answer was wrong.

If all S3 endpoints are on loopback, it uses a fifth of the cores, at least 2.
Set GOMAXPROCS to change that.`,
		Example: `  zalstore bench --size 400KB --duration 10s
  zalstore bench --size 4KB --interface client --rate 50000
  zalstore bench --size 4KB --search

  # One workload from several machines: run this on each, then merge the files.
  zalstore bench --rate 20000 --start-at 2027-01-08T12:00:00Z --json >part-1.json
  zalstore bench merge part-*.json`,
		Args: expectArguments(0, 0),
	}
	target, output, options := addBenchTargetFlags(command), console.AddJSONFlag(command), addBenchFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		defer runtime.KeepAlive(make([]byte, benchGCHeadroom))
		goheap.RequestHugePages(2 * benchGCHeadroom)
		tcp.GrowDescriptorTable()
		if err := options.resolveDefaults(); err != nil {
			return err
		}
		if target.interfaceName == "echo" {
			return measureEcho(command.Context(), options, target.endpoints, output)
		}
		plan := options.plan
		stores, err := target.openStores(&plan)
		for _, store := range stores {
			defer store.Close()
		}
		if err != nil {
			return err
		}
		if plan.RequiresOriginReads && target.interfaceName == "s3" && len(plan.Load.GatewayMetricsURLs) == 0 {
			command.PrintErrln("warning: no manifest names Zalstore gateways, so --origin cannot count cache hits")
		}
		generator, err := bench.NewGenerator(options.workload, stores)
		if err != nil {
			return err
		}
		plan.OnProgress = func(message string) { command.PrintErrln(message) }
		plan.OnResult = func(result bench.Result) error { return output.PrintResult(result, result.WriteTable) }
		options.search.OnStep = func(step bench.SearchStep) { command.PrintErrln(step) }
		return generator.Run(command.Context(), plan)
	}
	command.AddCommand(newBenchMergeCommand(output), newBenchEchoCommand())
	return command
}

func addBenchFlags(command *cobra.Command) *benchFlags {
	f := &benchFlags{meanBytes: 400_000}
	f.plan.Load.Duration, f.plan.Load.MaxLateness = 10*time.Second, bench.DefaultMaxLateness
	f.search = bench.SearchOptions{
		Limits: bench.Limits{PutP99: 100 * time.Millisecond, GetP99: 25 * time.Millisecond}, MaxWrittenBytes: 15e9,
	}
	flags := command.Flags()
	flags.Var(&f.meanBytes, "size", "mean object size")
	flags.Float64Var(&f.workload.SizeSigma, "size-sigma", 1,
		"spread of the log-normal sizes, which are capped at 20 times the mean; 0 fixes the size")
	flags.Var(&f.rangeBytes, "range", "bytes that a get reads, at a random offset (default the whole object)")
	flags.Float64Var(&f.workload.PutPercent, "put-percent", 12, "share of puts among all requests")
	flags.Float64Var(&f.workload.DeletePercent, "delete-percent", 0, "share of deletes among all requests")
	flags.Float64Var(&f.workload.OverwritePercent, "overwrite-percent", 0, "share of the puts that overwrite a key")
	flags.BoolVar(&f.workload.IsUniform, "uniform", false,
		"read all keys equally often, instead of mostly popular and recent ones")
	flags.BoolVar(&f.workload.HasAscendingKeys, "ascending-keys", false,
		"name the keys in the order of their creation, instead of randomly")
	flags.BoolVar(&f.plan.RequiresOriginReads, "origin", false,
		"read as a CDN does: --uniform, without the Go client's cache, and fail if over 5% hit a gateway's")
	flags.IntVar(&f.workload.KeyCount, "keys", 0, "number of initial keys (default 1 GB of objects, at most 50000)")
	flags.StringVar(&f.workload.KeySetName, "key-set", "",
		"`name` of initial keys that later runs with the same --keys and sizes read without writing them; implies --keep")
	flags.Float64Var(&f.plan.Load.Rate, "rate", 0, "requests per second of an open loop, or the first rate of --search")
	flags.IntVar(&f.plan.Load.Concurrency, "concurrency", 0,
		"requests in flight (default 256), or their limit in an open loop (default 4096)")
	flags.Var(setting.NewBoundedDuration(&f.plan.Load.Duration, time.Microsecond), "duration", "length of a measurement")
	flags.Int64Var(&f.plan.Load.OperationCount, "requests", 0,
		"end a closed loop after this many requests, if --duration has not ended it")
	flags.Var(setting.NewBoundedDuration(&f.plan.Load.MaxLateness, time.Millisecond), "max-lateness",
		"time that a request of an open loop may wait for --concurrency before it fails unsent")
	flags.DurationVar(&f.plan.Load.Warmup, "warmup", time.Second, "unmeasured load before a measurement")
	flags.TimeVar(&f.plan.StartTime, "start-at", time.Time{}, []string{time.RFC3339},
		"RFC 3339 time at which the warmup starts")
	flags.BoolVar(&f.isSearch, "search", false,
		"find the highest open-loop rate without errors that meets --put-p99 and --get-p99")
	flags.Var(setting.NewBoundedDuration(&f.search.Limits.PutP99, time.Microsecond), "put-p99",
		"limit of --search for puts and deletes")
	flags.Var(setting.NewBoundedDuration(&f.search.Limits.GetP99, time.Microsecond), "get-p99",
		"limit of --search for gets")
	flags.Var((*setting.ByteSize)(&f.search.MaxWrittenBytes), "max-written",
		"payload, before replication, at which --search stops")
	flags.BoolVar(&f.plan.VerifiesKeys, "verify-all", false, "read back every key after the measurement")
	flags.BoolVar(&f.plan.KeepsKeys, "keep", false, "do not delete the keys afterwards")
	return f
}

func (f *benchFlags) resolveDefaults() error {
	load := &f.plan.Load
	if !(load.Rate >= 0 && load.Rate <= 1e8) || load.Concurrency < 0 || load.Warmup < 0 {
		return newUsageError("--rate (%g, at most 1e8), --concurrency (%d) and --warmup (%v) must not be negative",
			load.Rate, load.Concurrency, load.Warmup)
	}
	if load.OperationCount < 0 || load.OperationCount > 0 && (load.Rate > 0 || f.isSearch) {
		return newUsageError("--requests (%d) must be positive, and excludes --rate and --search", load.OperationCount)
	}
	if f.isSearch {
		f.plan.Search, load.Rate = &f.search, cmp.Or(load.Rate, defaultInitialSearchRate)
	}
	if load.Rate > 0 {
		load.Concurrency = cmp.Or(load.Concurrency, defaultOpenLoopConcurrency)
	}
	load.Concurrency = cmp.Or(load.Concurrency, defaultClosedLoopConcurrency)
	f.workload.MeanBytes, f.workload.RangeBytes = int(f.meanBytes), int(f.rangeBytes)
	f.plan.KeepsKeys = f.plan.KeepsKeys || f.workload.KeySetName != ""
	f.workload.IsUniform = f.workload.IsUniform || f.plan.RequiresOriginReads
	f.workload.KeyCount = cmp.Or(f.workload.KeyCount,
		min(defaultPreloadBytes/max(f.workload.MeanBytes, 1), maxDefaultKeyCount))
	if err := f.workload.Validate(); err != nil {
		return usageError{err}
	}
	return nil
}

func newBenchMergeCommand(output *console.Printer) *cobra.Command {
	return &cobra.Command{
		Use:   "merge FILE...",
		Short: "Combine the --json reports of generators that ran at the same time",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, paths []string) error {
			merged, err := bench.MergeReportFiles(paths)
			if err != nil {
				return err
			}
			return output.PrintResult(merged, merged.WriteTable)
		},
	}
}
