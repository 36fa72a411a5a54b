package simulation

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/backup"
	"github.com/zalvora/zalstore/internal/admin/fsck"
	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/longtest"
)

func (s *simulation) addTransitionRule(ctx context.Context) error {
	return clustertest.AddTransitionRule(ctx, s.admin, bucket)
}

// takeBackup lets the leader drop the former replicas.
func takeBackup(ctx context.Context, admin *operator.Client) error {
	directory, err := os.MkdirTemp("", "backup")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	_, err = backup.Create(ctx, admin, filepath.Join(directory, "metadata.zbak"), func(string) {})
	return err
}

// backUpMetadata is no fault, but makes drops of former replicas race with those of the round. It may fail.
func (f *fault) backUpMetadata() {
	ctx, cancel := context.WithTimeout(context.Background(), serviceTimeout)
	defer cancel()
	f.logStart("the metadata")
	_ = takeBackup(ctx, f.admin)
}

// checkStripes requires that conversion has finished, that a backup frees every former replica, that the counts of
// Apply match the rows, and that every stripe is the encoding of its chunk.
func (s *simulation) checkStripes() error {
	err := waitUntil(repairTimeout, func(ctx context.Context) error {
		status, store, err := s.getLeaderStore(ctx)
		if err != nil {
			return err
		}
		var stripeCount uint64
		err = scanChunks(ctx, store, func(owner *protocol.Owner, chunk *protocol.Chunk) error {
			if chunk.Stripe != nil {
				stripeCount++
			} else if owner.UploadId == 0 && chunk.Size >= protocol.MinStripedChunkBytes {
				return fmt.Errorf("%v is not converted, and the status is %v", owner, status.Stripes)
			}
			return nil
		})
		switch counts := store.GetStripeCounts(); {
		case err != nil:
			return err
		case counts.CountChunks() != stripeCount:
			return fmt.Errorf("the scan found %d stripes, expected %v", stripeCount, counts)
		case counts.GetFormerChunkCount() > 0:
			async.Sleep(ctx, expensiveCheckInterval)
			return errors.Join(takeBackup(ctx, s.admin), fmt.Errorf("former replicas remain: %v", counts))
		}
		s.countEvent("stripes after a round", int(stripeCount))
		return nil
	})
	if err != nil {
		return err
	}
	return waitUntil(repairTimeout, func(ctx context.Context) error {
		result, err := fsck.CheckCluster(ctx, s.admin, fsck.Options{
			Scope: fsck.Scope{Prefixes: []fsck.Prefix{{Bucket: bucket}}}, IsDeep: true, OnProgress: func(string) {},
		})
		if err == nil && result.ProblemCount > 0 {
			async.Sleep(ctx, expensiveCheckInterval)
			return fmt.Errorf("fsck has found %+v", result.Problems)
		}
		return err
	})
}

// Conversions race with the workload's overwrites and deletes, with backups and with every kind of fault.
func TestStripesDuringRandomFaults(t *testing.T) {
	longtest.SkipIfShort(t)
	backupKind := faultKind{name: "backup", inject: (*fault).backUpMetadata}
	runSeeds(t, (*seedCount+19)/20, func(t *testing.T, seed uint64) map[string]int {
		generated := generateScenario(seed)
		// These give the shapes 3+2, 4+2, 3+3, 5+3 and 5+4.
		size := [][2]int{{6, 0}, {7, 0}, {9, 3}, {9, 0}, {12, 3}}[seed%5]
		generated.VolumeCount, generated.FailureDomainCount, generated.UsesStripes = size[0], size[1], true
		generated.HasFaultyFormation = false
		for index := range generated.rounds {
			r := &generated.rounds[index]
			for offset := 3 * time.Second; offset < r.duration; offset += 6 * time.Second {
				r.faults = append(r.faults, scheduledFault{backupKind, offset, time.Second, seed})
			}
		}
		return runScenario(t, generated)
	}, func(finishedCount int, eventCounts map[string]int) {
		if finishedCount >= 3 {
			require.Positive(t, eventCounts["stripes after a round"])
			require.Positive(t, eventCounts["moved replicas"])
		}
	})
}
