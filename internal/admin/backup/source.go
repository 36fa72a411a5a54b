package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/time/rate"

	"github.com/zalvora/zalstore/internal/admin/backup/backupfile"
	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/rpc"
)

const (
	// copyBytesPerSecond leaves most of the source's disk and network to its log and its lookups.
	copyBytesPerSecond = 128 << 20
	// sourceTimeout bounds the search for a coordinator that provides a checkpoint, and openTimeout one attempt.
	sourceTimeout = 2 * time.Minute
	openTimeout   = 30 * time.Second
	// partTimeout bounds the attempts to read one part of a file.
	partTimeout = 15 * time.Second
)

// sourceError is a failure after which another coordinator may still provide the backup.
type sourceError struct{ error }

// source is a checkpoint that a coordinator offers.
type source struct {
	address      string
	peer         rpc.Peer
	checkpointID uint64
	header       backupfile.Header
}

// openSource returns the checkpoint of the first of addresses that provides one.
func openSource(
	ctx context.Context, admin *operator.Client, addresses []string, timeout time.Duration,
	onProgress operator.ProgressFunc,
) (opened *source, err error) {
	timeoutErr := fmt.Errorf("none of %q provided a checkpoint within %v", addresses, timeout)
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, timeoutErr)
	defer cancel()
	err = operator.WaitUntil(ctx, func() (err error) {
		for _, address := range addresses {
			onProgress("requesting a checkpoint from " + address)
			opened = &source{address: address, peer: admin.RPC.GetPeer(address)}
			if err = opened.openCheckpoint(ctx); err == nil {
				break
			}
		}
		return err
	})
	return opened, err
}

func (s *source) openCheckpoint(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, openTimeout)
	defer cancel()
	// After a linearizable read, the source has applied every write that was acknowledged before it (R8).
	startTime := time.Now().UTC().Truncate(time.Second)
	query := &protocol.Query{
		SupportedVersion: protocol.SupportedClusterVersion,
		Operation:        &protocol.Query_ListBuckets{ListBuckets: &protocol.ListBuckets{OmitCors: true, IsBarrier: true}},
	}
	if _, err := protocol.MethodQuery.Call(ctx, s.peer, query); err != nil {
		return err
	}
	view, err := protocol.MethodGetView.Call(ctx, s.peer, &protocol.ViewRequest{})
	if err != nil {
		return err
	}
	request := &consensuspb.OpenCheckpointRequest{ClusterId: view.ClusterId, IsBackup: true}
	checkpoint, err := consensuspb.MethodOpenCheckpoint.Call(ctx, s.peer, request)
	if err != nil {
		return err
	}
	s.checkpointID = checkpoint.Id
	s.header = backupfile.Header{
		ClusterID: view.ClusterId, Coordinators: view.CoordinatorAddresses, Created: startTime,
		AppliedIndex: checkpoint.Applied.GetIndex(), PredecessorIDs: view.PredecessorClusterIds,
	}
	for _, file := range checkpoint.Files {
		s.header.Files = append(s.header.Files, backupfile.FileInfo{Name: file.Name, Size: file.Size})
	}
	return nil
}

// copyFiles writes the checkpoint to output, which leads to current. It takes from previous what that has.
func (s *source) copyFiles(
	ctx context.Context, output io.Writer, previous, current *partialCopy, onProgress operator.ProgressFunc,
) (reusedBytes int64, _ error) {
	limiter := rate.NewLimiter(copyBytesPerSecond, rpc.MaxPayloadBytes)
	copiedBytes, totalBytes := int64(0), s.header.GetContentBytes()
	onPart := func(byteCount int) error {
		copiedBytes += int64(byteCount)
		onProgress(backupfile.FormatProgress("copying from "+s.address, reusedBytes+copiedBytes, totalBytes))
		return limiter.WaitN(ctx, byteCount)
	}
	for fileIndex, file := range s.header.Files {
		table, err := previous.findTable(ctx, s, fileIndex)
		if table != nil {
			_, err = io.Copy(output, table)
			reusedBytes += file.Size
		} else if err == nil {
			err = s.copyFile(ctx, output, fileIndex, onPart)
		}
		if err == nil {
			err = current.recordFile(file)
		}
		if err != nil {
			return 0, err
		}
	}
	return reusedBytes, nil
}

func (s *source) copyFile(
	ctx context.Context, output io.Writer, fileIndex int, onPart func(byteCount int) error,
) error {
	request := &consensuspb.ReadCheckpointRequest{CheckpointId: s.checkpointID, FileIndex: uint32(fileIndex)}
	for request.Offset < s.header.Files[fileIndex].Size {
		part, err := s.readPart(ctx, request)
		if err != nil {
			return sourceError{err}
		}
		byteCount, err := output.Write(part.Bytes())
		part.Release()
		if err := errors.Join(err, onPart(byteCount)); err != nil {
			return err
		}
		request.Offset += int64(byteCount)
	}
	return nil
}

func (s *source) readPart(
	ctx context.Context, request *consensuspb.ReadCheckpointRequest,
) (part *buffer.Buffer, err error) {
	ctx, cancel := context.WithTimeout(ctx, partTimeout)
	defer cancel()
	err = operator.WaitUntil(ctx, func() error {
		response, payload, err := consensuspb.MethodReadCheckpoint.CallWithPayload(ctx, s.peer, request, nil)
		if err == nil && xxh3.Hash(payload.Bytes()) != response.Checksum {
			payload.Release()
			return fmt.Errorf("offset %d of checkpoint file %d fails its checksum", request.Offset, request.FileIndex)
		}
		part = payload
		return err
	})
	return part, err
}
