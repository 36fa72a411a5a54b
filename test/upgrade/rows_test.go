package upgrade_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/test/testcluster"
)

// deltaTable holds the delta log, whose rows depend on how a member batches entries. A dump shows their sum.
const deltaTable = 'D'

// requireEqualRows compares the stores of all coordinators at one applied index, byte for byte. The workload must have
// stopped.
func (c *mixedCluster) requireEqualRows() {
	c.t.Helper()
	members := slices.DeleteFunc(slices.Clone(c.Coordinators), func(n *node) bool { return !n.IsRunning() })
	var checkpoints []*consensuspb.Checkpoint
	testcluster.WaitUntil(c.t, func() (err error) {
		checkpoints, err = c.openCheckpoints(members)
		return err
	})
	var expectedRows []string
	for index, member := range members {
		directory, peer := c.t.TempDir(), c.admin.RPC.GetPeer(member.Address)
		require.NoError(c.t, copyCheckpoint(c.t.Context(), peer, checkpoints[index], directory))
		actualRows, err := readRows(directory)
		require.NoError(c.t, err)
		if index == 0 {
			expectedRows = actualRows
		}
		require.Greater(c.t, len(actualRows), minServedCount)
		for rowIndex := range min(len(expectedRows), len(actualRows)) {
			require.Equal(c.t, expectedRows[rowIndex], actualRows[rowIndex],
				"row %d of %s and %s", rowIndex, members[0].Name, member.Name)
		}
		require.Equal(c.t, len(expectedRows), len(actualRows), "row counts of %s and %s", members[0].Name, member.Name)
	}
	c.logStep("%d coordinators have equal rows at index %d", len(members), checkpoints[0].Applied.Index)
}

// openCheckpoints makes every member create a checkpoint, and fails unless all have the same applied index.
func (c *mixedCluster) openCheckpoints(members []*node) ([]*consensuspb.Checkpoint, error) {
	status, err := c.admin.GetLeaderStatus(c.t.Context())
	if err != nil {
		return nil, err
	}
	checkpoints := make([]*consensuspb.Checkpoint, len(members))
	var group errgroup.Group
	for index, member := range members {
		group.Go(func() (err error) {
			// The highest index keeps the member from offering an earlier checkpoint again.
			request := &consensuspb.OpenCheckpointRequest{ClusterId: status.ClusterId, AppliedIndex: math.MaxUint64}
			peer := c.admin.RPC.GetPeer(member.Address)
			checkpoints[index], err = consensuspb.MethodOpenCheckpoint.Call(c.t.Context(), peer, request)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for index, checkpoint := range checkpoints {
		if actual, expected := checkpoint.Applied.Index, checkpoints[0].Applied.Index; actual != expected {
			return nil, fmt.Errorf("%s is at index %d, and %s at %d",
				members[index].Name, actual, members[0].Name, expected)
		}
	}
	return checkpoints, nil
}

func copyCheckpoint(ctx context.Context, peer rpc.Peer, checkpoint *consensuspb.Checkpoint, directory string) error {
	for index, file := range checkpoint.Files {
		var content []byte
		for int64(len(content)) < file.Size {
			request := &consensuspb.ReadCheckpointRequest{
				CheckpointId: checkpoint.Id, FileIndex: uint32(index), Offset: int64(len(content)),
			}
			_, part, err := consensuspb.MethodReadCheckpoint.CallWithPayload(ctx, peer, request, nil)
			if err != nil {
				return err
			}
			content = append(content, part.Bytes()...)
			part.Release()
		}
		if err := os.WriteFile(filepath.Join(directory, file.Name), content, 0o600); err != nil {
			return err
		}
	}
	return nil
}

// readRows returns the dump of a checkpoint, followed by its encoded rows, which include what a dump omits.
func readRows(directory string) (rows []string, err error) {
	var dump strings.Builder
	if err := metadata.DumpCheckpoint(vfs.Default, directory, &dump); err != nil {
		return nil, err
	}
	rows = slices.Collect(strings.Lines(dump.String()))

	database, err := pebble.Open(directory, &pebble.Options{ReadOnly: true, Logger: quietLogger{pebble.DefaultLogger}})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, database.Close()) }()
	iterator, err := database.NewIter(nil)
	if err != nil {
		return nil, err
	}
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		if iterator.Key()[0] != deltaTable {
			rows = append(rows, fmt.Sprintf("%q: %x", iterator.Key(), iterator.Value()))
		}
	}
	return rows, iterator.Close()
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}
