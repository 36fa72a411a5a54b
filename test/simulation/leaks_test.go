package simulation

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/rpctest"
	"github.com/zalvora/zalstore/test/history"
)

// reclamationTimeout covers protocol.LeaseDuration, the deletion grace, a scrubber pass and the sealing of a segment.
const reclamationTimeout = 4 * time.Minute

// checkLeaks deletes everything, after which the cluster must hold nothing.
func (s *simulation) checkLeaks() error {
	// Most of the simulated time passes here, and each delayed heartbeat would cost a timer.
	for _, cell := range s.cells {
		for _, member := range cell.listNodes() {
			s.fabric.SetDelay(member.name, rpctest.AnyHost, 0)
		}
	}
	checkingClient := s.newCheckingClient()
	defer checkingClient.Close()
	err := waitUntil(serviceTimeout, func(ctx context.Context) error {
		return emptyBucket(ctx, checkingClient)
	})
	if err != nil {
		return fmt.Errorf("empty the bucket: %w", err)
	}
	for _, check := range []func(*simulation, context.Context) error{
		(*simulation).checkVolumesAreEmpty, (*simulation).checkFilesAreRemoved, (*simulation).checkRowsAreRemoved,
		(*simulation).checkFinalAgreement,
	} {
		if err := waitUntil(reclamationTimeout, s.checkEachCell(check)); err != nil {
			return fmt.Errorf("reclamation: %w", err)
		}
	}
	return nil
}

func emptyBucket(ctx context.Context, checkingClient *client.Client) error {
	var requests errgroup.Group
	requests.Go(func() error { return history.AbortOpenUploads(ctx, checkingClient, bucket) })
	requests.Go(func() error {
		_, err := checkingClient.DeleteAllVersions(ctx, bucket, "", &client.DeleteAllVersionsOptions{Recursive: true})
		return err
	})
	return requests.Wait()
}

func (s *simulation) checkVolumesAreEmpty(ctx context.Context) error {
	status, err := s.admin.GetLeaderStatus(ctx)
	if err != nil {
		return err
	}
	if status.InDoubtCount > 0 {
		return fmt.Errorf("%d transactions are in doubt", status.InDoubtCount)
	}
	for _, volume := range status.Volumes {
		if err := s.releaseRecoveredVolume(ctx, status.ClusterId, volume); err != nil {
			return err
		}
		if volume.ReplicaCount > 0 || volume.IsLive && volume.LiveBytes+volume.StagedBytes > 0 {
			return fmt.Errorf("volume is not empty: %v", volume)
		}
	}
	return nil
}

// releaseRecoveredVolume takes the operator's step for a volume that retains its replicas because bit rot has destroyed
// its identity. No other volume may retain.
func (s *simulation) releaseRecoveredVolume(
	ctx context.Context, clusterID protocol.ClusterID, status *protocol.VolumeStatus,
) (err error) {
	for _, member := range s.listVolumes() {
		if status.IsRetaining && member.address == status.Volume.Address && member.getDisk().hasBitRot {
			request := &protocol.EndRetentionRequest{ClusterId: clusterID, VolumeId: status.Volume.VolumeId}
			_, err = protocol.MethodEndRetention.Call(ctx, s.admin.RPC.GetPeer(member.address), request)
		}
	}
	return err
}

func (s *simulation) checkFilesAreRemoved(ctx context.Context) error {
	async.Sleep(ctx, expensiveCheckInterval)
	for _, member := range s.listNodes() {
		fs := member.getDisk().Clone()
		for name := range listFileSizes(fs, dataDirectory) {
			if !isSegment(name) && !strings.Contains(name, coordinator.ConsensusDirectoryName+"/checkpoint-") {
				continue
			}
			file, err := fs.OpenSparseFile(name)
			if err != nil {
				return err
			}
			if _, allocatedBytes, _ := file.GetSize(); allocatedBytes > 0 {
				return fmt.Errorf("%s of %s occupies %d bytes", name, member.name, allocatedBytes)
			}
		}
	}
	return nil
}

// dumpedRow holds the fields of a line of metadata.Dump that decide whether the row is a leak.
type dumpedRow struct {
	Table string
	Value json.RawMessage
}

func (s *simulation) checkRowsAreRemoved(context.Context) error {
	member := slices.DeleteFunc(s.listCoordinators(), func(member *node) bool { return member.getDisk().hasBitRot })[0]
	store := member.getStore()
	if store == nil {
		return fmt.Errorf("%s is not running", member.name)
	}
	if err := store.Flush(); err != nil {
		return err
	}
	var dump bytes.Buffer
	if err := metadata.Dump(member.getDisk().Clone(), metadataDirectory, &dump); err != nil {
		return err
	}
	for line := range bytes.Lines(dump.Bytes()) {
		var row dumpedRow
		if err := json.Unmarshal(line, &row); err != nil {
			return err
		}
		if isLeaked(row, store) {
			return fmt.Errorf("row remains: %s", line)
		}
	}
	return nil
}

func isLeaked(row dumpedRow, store *metadata.Store) bool {
	var value struct {
		Phase   string
		Replica struct {
			VolumeID protocol.VolumeID `json:"volume_id"`
		}
	}
	_ = json.Unmarshal(row.Value, &value) // The values of other tables need not be objects.
	switch row.Table {
	case "upload":
		// The row answers repeated completions for protocol.IdempotencyRetention.
		return value.Phase != "REPLACED"
	case "deletion_queue":
		// A lost volume may return.
		return store.GetVolume(value.Replica.VolumeID).GetState() != protocol.VolumeState_VOLUME_LOST
	case "object", "version", "version_index", "chunk", "damaged", "upload_listing", "in_doubt":
		return true
	default:
		return false
	}
}

func (s *simulation) checkFinalAgreement(context.Context) error {
	var appliedIndexes []uint64
	for _, member := range s.listCoordinators() {
		store := member.getStore()
		if store == nil {
			return fmt.Errorf("%s has applied nothing", member.name)
		}
		appliedIndex, err := s.agreement.compareDigest(member.name, store)
		if err != nil {
			return err
		}
		appliedIndexes = append(appliedIndexes, appliedIndex)
	}
	if slices.Min(appliedIndexes) != slices.Max(appliedIndexes) {
		return fmt.Errorf("coordinators have the applied indexes %v", appliedIndexes)
	}
	return nil
}
