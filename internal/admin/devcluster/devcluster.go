// Package devcluster runs a cluster on the loopback interface, one process per node, and publishes its manifest.
package devcluster

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/zalvora/zalstore/internal/base/manifest"
	"github.com/zalvora/zalstore/internal/rpc"
)

// stopTimeout is how long a node may take to exit after SIGTERM. Killing it afterwards loses nothing.
const stopTimeout = 5 * time.Second

// Config configures a local cluster.
type Config struct {
	// A zero field of Layout selects the value stored in Directory or, for a new cluster, that of DefaultLayout.
	Layout
	Directory string
	// Executable is the absolute path of the zalstore binary.
	Executable string
	// NodeFlags holds further flags for the nodes of each role, by name. Flags that identify a node or its cluster
	// are ignored.
	NodeFlags map[manifest.Role]map[string]string
	Logger    *slog.Logger
	// OnReady is called after the manifest has been written to path.
	OnReady func(path string, cluster *manifest.Manifest)
}

// launcher owns the processes of one run.
type launcher struct {
	config   Config
	settings settings
	secret   rpc.Secret
	cluster  *manifest.Manifest
	// processes holds the started nodes, in the order of cluster.Nodes.
	processes []*Process
}

// Run starts the nodes, writes the manifest once a put would succeed, and stops the nodes when ctx is done. A node
// that exits is reported and not restarted.
func Run(ctx context.Context, config Config) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if config.Directory, err = filepath.Abs(config.Directory); err != nil {
		return err
	}
	if err := os.MkdirAll(config.Directory, 0o700); err != nil {
		return fmt.Errorf("create --dir: %w", err)
	}
	lock, err := lockDirectory(config.Directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	stored, secret, err := prepareDirectory(config)
	if err != nil {
		return err
	}
	config.Layout = stored.Layout
	if isGoRunExecutable(config.Executable) {
		go cancelOnParentExit(ctx, cancel)
		if config.Executable, err = copyExecutable(config.Executable, config.Directory); err != nil {
			return err
		}
	}
	l := &launcher{config: config, settings: stored, secret: secret, cluster: describeCluster(config)}
	if err = l.startCluster(ctx); err == nil || ctx.Err() != nil {
		l.runBackups(ctx)
		<-ctx.Done()
		err = nil
	}
	cancel()
	l.stopNodes()
	return err
}

func (l *launcher) startCluster(ctx context.Context) error {
	l.config.Logger.Info("starting nodes", "cells", l.config.countCells(), "coordinators", l.config.CoordinatorCount,
		"volumes", l.config.VolumeCount, "gateways", l.config.GatewayCount, "directory", l.config.Directory)
	for index := range l.cluster.Nodes {
		node := &l.cluster.Nodes[index]
		process, err := StartProcess(node.Argv, node.LogFile)
		if err != nil {
			return err
		}
		node.PID = process.GetPID()
		l.processes = append(l.processes, process)
		go l.reportExit(ctx, *node, process)
	}
	if err := l.waitUntilReady(ctx); err != nil {
		return err
	}
	path := filepath.Join(l.config.Directory, manifest.FileName)
	if err := manifest.Write(path, l.cluster); err != nil {
		return err
	}
	l.config.OnReady(path, l.cluster)
	return nil
}

func (l *launcher) reportExit(ctx context.Context, node manifest.Node, process *Process) {
	if status := process.Wait(); ctx.Err() == nil {
		l.config.Logger.Warn("node exited; run its argv from the manifest to restart it",
			"node", node.Name, "status", status.String(), "log_file", node.LogFile)
	}
}

// stopNodes stops the gateways first, because they need the other nodes to finish their requests.
func (l *launcher) stopNodes() {
	l.config.Logger.Info("stopping nodes")
	for _, isGateway := range []bool{true, false} {
		var group sync.WaitGroup
		for index, process := range l.processes {
			if isGateway == (l.cluster.Nodes[index].Role == manifest.RoleGateway) {
				group.Go(func() { process.Stop(stopTimeout) })
			}
		}
		group.Wait()
	}
}
