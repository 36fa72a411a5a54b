package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/zalvora/zalstore/internal/admin/backup/backupfile"
	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/testutil/rpctest"
)

// newRestartingSource offers the checkpoints in turn. It forgets each but the last when its last table is requested.
func newRestartingSource(checkpoints ...[][]byte) *rpc.Server {
	server, openedCount := rpc.NewServer(slog.New(slog.DiscardHandler)), uint64(0)
	protocol.MethodQuery.Handle(server, func(context.Context, *protocol.Query) (*protocol.QueryResult, error) {
		return &protocol.QueryResult{}, nil
	})
	protocol.MethodGetView.Handle(server, func(context.Context, *protocol.ViewRequest) (*protocol.View, error) {
		return &protocol.View{ClusterId: 1}, nil
	})
	consensuspb.MethodOpenCheckpoint.Handle(server,
		func(context.Context, *consensuspb.OpenCheckpointRequest) (*consensuspb.Checkpoint, error) {
			checkpoint := &consensuspb.Checkpoint{Id: openedCount}
			for index, table := range checkpoints[openedCount] {
				checkpoint.Files = append(checkpoint.Files,
					&consensuspb.CheckpointFile{Name: fmt.Sprint(index, ".sst"), Size: int64(len(table))})
			}
			openedCount++
			return checkpoint, nil
		})
	consensuspb.MethodReadCheckpoint.HandleWithPayload(server, func(
		_ context.Context, request *consensuspb.ReadCheckpointRequest, _ *buffer.Buffer,
	) (*consensuspb.ReadCheckpointResponse, *buffer.Buffer, error) {
		tables := checkpoints[request.CheckpointId]
		if int(request.CheckpointId) < len(checkpoints)-1 && int(request.FileIndex) == len(tables)-1 {
			return nil, nil, errors.New("checkpoint has expired")
		}
		part := tables[request.FileIndex][request.Offset:]
		payload := buffer.Get(len(part))
		copy(payload.Bytes(), part)
		return &consensuspb.ReadCheckpointResponse{Checksum: xxh3.Hash(part)}, payload, nil
	})
	return server
}

func TestCopyKeepsUnchangedTablesWhenItsSourceRestarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tableBytes, address = 100_000, "coordinator:1"
		makeTables := func(contents string) (tables [][]byte) {
			for _, content := range []byte(contents) {
				tables = append(tables, bytes.Repeat([]byte{content}, tableBytes))
			}
			return tables
		}
		expected, host := makeTables("aXcde"), rpctest.NewFabric().NewHost(address)
		listener, err := host.Listen(address)
		require.NoError(t, err)
		go newRestartingSource(makeTables("abcd"), expected).Serve(t.Context(), listener)
		admin, directory, ignoreProgress := operator.NewClient(host, []string{address}), t.TempDir(), func(string) {}
		defer admin.Close()

		from, err := openSource(t.Context(), admin, []string{address}, sourceTimeout, ignoreProgress)
		require.NoError(t, err)
		copied, reusedBytes, err := copyCheckpoint(t.Context(), admin, from, backupfile.Recount{},
			filepath.Join(directory, "backup"), ignoreProgress)
		require.NoError(t, err)
		require.EqualValues(t, 2*tableBytes, reusedBytes)
		file, err := backupfile.Open(t.Context(), copied.file.Name(), ignoreProgress)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		content, err := os.ReadFile(copied.file.Name())
		require.NoError(t, err)
		require.True(t, bytes.Contains(content, bytes.Join(expected, nil)))

		copied.remove()
		remaining, err := os.ReadDir(directory)
		require.NoError(t, err)
		require.Empty(t, remaining)
	})
}
