package devcluster

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/admin/reconcile"
	"github.com/zalvora/zalstore/internal/base/manifest"
	"github.com/zalvora/zalstore/internal/base/monitor"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

const (
	// allNodesTimeout is how long a reopened cluster waits for nodes that a put does not need, such as a volume that
	// is full, draining or under audit.
	allNodesTimeout  = 15 * time.Second
	progressInterval = 5 * time.Second
)

// waitUntilReady returns once a put through every gateway would succeed with the manifest's access key, or once so
// many nodes have exited that it never will.
func (l *launcher) waitUntilReady(ctx context.Context) error {
	network, err := rpc.NewTLSNetwork(l.secret)
	if err != nil {
		return err
	}
	var admins []*operator.Client
	for _, cell := range l.cluster.ListCells() {
		admin := operator.NewClient(network, cell.Coordinators)
		defer admin.Close()
		admins = append(admins, admin)
	}

	var exitErr error
	startTime, progressTime := time.Now(), time.Now()
	err = operator.WaitUntil(ctx, func() error {
		if exitErr = l.checkRequiredNodes(l.checkNodeRunning, l.isNew()); exitErr != nil {
			return nil
		}
		err := l.checkReady(ctx, network, admins, l.isNew() || time.Since(startTime) < allNodesTimeout)
		if err != nil && time.Since(progressTime) > progressInterval {
			progressTime = time.Now()
			l.config.Logger.Info("waiting for the cluster", "reason", err)
		}
		return err
	})
	if exitErr != nil {
		return exitErr
	}
	return err
}

// isNew reports whether the cluster has never been ready.
func (l *launcher) isNew() bool {
	return l.settings.AccessKeyID == ""
}

// checkReady takes an operator for each cell.
func (l *launcher) checkReady(
	ctx context.Context, network rpc.Network, admins []*operator.Client, requiresAllNodes bool,
) error {
	if err := l.checkIsRaised(ctx, admins[0]); err != nil {
		return err
	}
	if err := l.checkRequiredNodes(l.checkNodeReady, requiresAllNodes); err != nil {
		return err
	}
	volumeCount := protocol.PutLayout.CountShards()
	if requiresAllNodes {
		volumeCount = l.config.VolumeCount
	}
	for _, admin := range admins {
		if err := admin.CheckWritable(ctx, volumeCount); err != nil {
			return err
		}
	}
	l.cluster.ClusterID = protocol.FormatClusterID(admins[0].Router.GetVolumes().ClusterID)
	for index := range l.cluster.Cells {
		l.cluster.Cells[index].ClusterID = protocol.FormatClusterID(admins[index].Router.GetVolumes().ClusterID)
	}
	if err := l.addCells(ctx, network); err != nil {
		return err
	}
	return l.ensureAccessKey(ctx)
}

// addCells joins the cells that have yet to be added. A new cluster then divides its slots equally.
func (l *launcher) addCells(ctx context.Context, network rpc.Network) error {
	cells := l.cluster.ListCells()
	for _, cell := range cells[l.settings.AddedCellCount+1:] {
		if _, err := reconcile.AddCell(ctx, reconcile.Config{Network: network, Cells: cells[:1]}, cell); err != nil {
			return fmt.Errorf("add cell %d: %w", cell.Number, err)
		}
		l.settings.AddedCellCount++
		if err := writeSettings(l.config.Directory, l.settings); err != nil {
			return err
		}
	}
	if len(cells) == 1 || !l.isNew() {
		return nil
	}
	return reconcile.DivideSlots(ctx, reconcile.Config{Network: network, Cells: cells})
}

// checkIsRaised returns an error if the directory of an earlier release needs a raise before it accepts puts. It then
// writes a manifest without an access key, through which that command finds the cluster.
func (l *launcher) checkIsRaised(ctx context.Context, admin *operator.Client) error {
	if l.isNew() {
		return nil
	}
	status, err := admin.GetLeaderStatus(ctx)
	if err != nil || status.ClusterVersion >= protocol.MinServingClusterVersion &&
		(status.Encryption.GetRootKeyHash() != 0 || len(status.Volumes) == 0) {
		return err
	}
	path := filepath.Join(l.config.Directory, manifest.FileName)
	return cmp.Or(manifest.Write(path, l.cluster),
		fmt.Errorf("the upgrade is unfinished: run 'zalstore cluster-version raise --cluster %s'", path))
}

// checkRequiredNodes returns an error of check if it fails for more nodes of one role and cell than a put can do
// without, or, with requiresAllNodes, for any node.
func (l *launcher) checkRequiredNodes(check func(nodeIndex int) error, requiresAllNodes bool) error {
	spareCounts := map[manifest.Role]int{
		manifest.RoleCoordinator: l.config.CoordinatorCount / 2,
		manifest.RoleVolume:      l.config.VolumeCount - protocol.PutLayout.CountShards(),
	}
	failureCounts := map[nodeID]int{}
	for index, node := range l.cluster.Nodes {
		if err := check(index); err != nil {
			group := nodeID{cell: *cmp.Or(node.Cell, new(0)), role: node.Role}
			if failureCounts[group]++; requiresAllNodes || failureCounts[group] > spareCounts[node.Role] {
				return err
			}
		}
	}
	return nil
}

func (l *launcher) checkNodeRunning(nodeIndex int) error {
	node, process := l.cluster.Nodes[nodeIndex], l.processes[nodeIndex]
	if !process.HasExited() {
		return nil
	}
	content, _ := os.ReadFile(node.LogFile) // An unreadable log only shortens the message.
	content = bytes.TrimSpace(content)
	lastLine := content[bytes.LastIndexByte(content, '\n')+1:]
	return fmt.Errorf("%s exited during startup (%s); %s ends with: %s", node.Name, process.Wait(), node.LogFile, lastLine)
}

func (l *launcher) checkNodeReady(nodeIndex int) error {
	if node := l.cluster.Nodes[nodeIndex]; !monitor.IsReady(node.GetMetricsAddress()) {
		return fmt.Errorf("%s is not ready; see %s", node.Name, node.LogFile)
	}
	return nil
}

// ensureAccessKey puts the access key of earlier runs into the manifest, or a new one if there is none or it was
// revoked.
func (l *launcher) ensureAccessKey(ctx context.Context) error {
	store, err := client.New(client.Config{
		Coordinators: l.cluster.Coordinators, Secret: client.NewSecret(l.secret.Encode()),
		CacheBytes: client.CacheDisabled,
	})
	if err != nil {
		return err
	}
	defer store.Close()
	keys, err := store.ListAccessKeys(ctx)
	if err != nil {
		return err
	}
	var key client.AccessKey
	index := slices.IndexFunc(keys, func(key client.AccessKey) bool {
		return key.ID == l.settings.AccessKeyID
	})
	if index >= 0 {
		key = keys[index]
	} else {
		grants := []client.Grant{{Bucket: client.AllBuckets, Actions: client.AllActions}}
		if key, err = store.CreateAccessKey(ctx, "dev", grants); err != nil {
			return err
		}
	}
	l.settings.AccessKeyID = key.ID
	l.cluster.S3.AccessKeyID, l.cluster.S3.SecretAccessKey = key.ID, key.Secret
	return writeSettings(l.config.Directory, l.settings)
}
