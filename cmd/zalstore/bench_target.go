package main

import (
	"cmp"
	"os"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/bench"
	"github.com/zalvora/zalstore/internal/base/manifest"
	"github.com/zalvora/zalstore/internal/base/redact"
)

// benchTargetFlags select the store that "zalstore bench" measures.
type benchTargetFlags struct {
	cluster       *clusterFlags
	interfaceName string
	bucket        string
	endpoints     []string
	signsPayload  bool
	clientCount   int
}

func addBenchTargetFlags(command *cobra.Command) *benchTargetFlags {
	f := &benchTargetFlags{cluster: addClusterFlags(command)}
	flags := command.Flags()
	flags.StringVar(&f.interfaceName, "interface", "s3", "s3, client for the Go client, or echo for 'zalstore bench echo'")
	flags.StringVar(&f.bucket, "bucket", "bench", "bucket to use, which is created if it is missing")
	flags.StringSliceVar(&f.endpoints, "endpoint", nil,
		"S3 `URLs` to use instead of a manifest, with AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_REGION")
	flags.BoolVar(&f.signsPayload, "sign-payload", false,
		"sign the SHA-256 of S3 bodies instead of sending UNSIGNED-PAYLOAD")
	flags.IntVar(&f.clientCount, "clients", 1, "number of Go clients, each with its own connections and cache")
	return f
}

// openStores returns the stores, which the caller closes even after an error, and adds the servers to plan.
func (f *benchTargetFlags) openStores(plan *bench.Plan) ([]bench.Store, error) {
	cluster, err := f.loadManifest()
	if err != nil {
		return nil, err
	}
	load := &plan.Load
	for _, node := range cluster.Nodes {
		load.Processes = append(load.Processes, bench.Process{Role: string(node.Role), PID: node.PID})
		// The manifest of another store lists no coordinator addresses.
		if node.Role == manifest.RoleGateway && len(cluster.Coordinators) > 0 && f.interfaceName == "s3" {
			load.GatewayMetricsURLs = append(load.GatewayMetricsURLs, node.MetricsURL)
		}
	}
	if f.interfaceName == "s3" {
		if os.Getenv("GOMAXPROCS") == "" {
			runtime.GOMAXPROCS(bench.ComputeCoreLimit(cluster.S3.Endpoints, runtime.GOMAXPROCS(0)))
		}
		return f.openS3Stores(cluster.S3)
	}
	if plan.RequiresOriginReads {
		return f.openClientStores(client.CacheDisabled)
	}
	return f.openClientStores(0)
}

func (f *benchTargetFlags) loadManifest() (*manifest.Manifest, error) {
	switch {
	case f.interfaceName != "s3" && f.interfaceName != "client":
		return nil, newUsageError("--interface is %q, expected s3, client or echo", f.interfaceName)
	case len(f.endpoints) == 0:
		return f.cluster.loadManifest()
	case f.interfaceName != "s3":
		return nil, newUsageError("--endpoint requires --interface s3")
	}
	s3 := manifest.S3{
		Endpoints: f.endpoints, Region: cmp.Or(os.Getenv("AWS_REGION"), "us-east-1"),
		AccessKeyID: os.Getenv("AWS_ACCESS_KEY_ID"), SecretAccessKey: os.Getenv("AWS_SECRET_ACCESS_KEY"),
	}
	if s3.AccessKeyID == "" || s3.SecretAccessKey == "" {
		return nil, newUsageError("--endpoint requires AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	return &manifest.Manifest{S3: s3}, nil
}

func (f *benchTargetFlags) openS3Stores(s3 manifest.S3) (stores []bench.Store, err error) {
	if len(s3.Endpoints) == 0 {
		return nil, newUsageError("the manifest lists no S3 endpoint: pass --endpoint or --interface client")
	}
	for _, endpoint := range s3.Endpoints {
		store, err := bench.NewS3Store(bench.S3Config{
			Endpoint: endpoint, Region: s3.Region, AccessKeyID: s3.AccessKeyID,
			SecretAccessKey: redact.Secret(s3.SecretAccessKey), Bucket: f.bucket, SignsPayload: f.signsPayload,
		})
		if err != nil {
			return stores, usageError{err}
		}
		stores = append(stores, store)
	}
	return stores, nil
}

func (f *benchTargetFlags) openClientStores(cacheBytes int64) (stores []bench.Store, err error) {
	if f.clientCount < 1 {
		return nil, newUsageError("--clients is %d, expected at least 1", f.clientCount)
	}
	access, err := f.cluster.loadAccess()
	if err != nil {
		return nil, err
	}
	for range f.clientCount {
		storeClient, err := client.New(access.configureClient(client.Config{CacheBytes: cacheBytes}))
		if err != nil {
			return stores, err
		}
		stores = append(stores, bench.NewClientStore(storeClient, f.bucket))
	}
	return stores, nil
}
