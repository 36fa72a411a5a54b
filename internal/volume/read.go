package volume

import (
	"cmp"
	"context"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/volume/cluster"
)

const (
	// readWorkerCount is the queue depth that client reads present to the disk.
	readWorkerCount = 32
	maxQueuedReads  = 4096
)

func (v *volume) runReadWorker(ctx context.Context) {
	for {
		select {
		case job := <-v.readJobs:
			job()
		case <-ctx.Done():
			return
		}
	}
}

func (v *volume) queueReadJob(job func()) error {
	if !async.TrySend(v.readJobs, job) {
		return protocol.Errorf(protocol.Code_OVERLOADED, "read queue holds %d requests", maxQueuedReads)
	}
	return nil
}

func (v *volume) handleRead(
	ctx context.Context, request *protocol.ReadRequest, payload *buffer.Buffer, reply rpc.Reply[*protocol.ReadResponse],
) {
	payload.Release()
	if _, err := v.admitRequest(request, cluster.AccessRead); err != nil {
		reply.Fail(err)
		return
	}
	if reply.HasSpace() {
		// Waking a worker would cost more than a read from memory (journal/inline-reads.md).
		arrivalTime := time.Now()
		if blocks, blockChecksums := v.store.Load().TryRead(request); blocks != nil {
			v.sendBlocks(request, arrivalTime, reply, blocks, blockChecksums)
			return
		}
	}
	const maxBlockCount = protocol.MaxChunkBytes / protocol.BlockBytes
	replyBytes := int(min(cmp.Or(request.BlockCount, maxBlockCount), maxBlockCount)) * protocol.BlockBytes
	queueRead := func(reply rpc.Reply[*protocol.ReadResponse]) {
		arrivalTime := time.Now()
		err := ctx.Err()
		if err == nil {
			err = v.queueReadJob(func() { v.serveRead(request, arrivalTime, reply) })
		}
		if err != nil {
			reply.Fail(err)
		}
	}
	if !reply.ReserveSpace(replyBytes, queueRead) {
		reply.Fail(protocol.Errorf(protocol.Code_OVERLOADED, "too many reads wait for this connection"))
	}
}

func (v *volume) serveRead(
	request *protocol.ReadRequest, arrivalTime time.Time, reply rpc.Reply[*protocol.ReadResponse],
) {
	blocks, blockChecksums, err := v.store.Load().Read(request)
	if err != nil {
		reply.Fail(err)
		return
	}
	v.sendBlocks(request, arrivalTime, reply.WithDirectWrite(), blocks, blockChecksums)
}

// sendBlocks releases blocks.
func (v *volume) sendBlocks(
	request *protocol.ReadRequest, arrivalTime time.Time, reply rpc.Reply[*protocol.ReadResponse],
	blocks *buffer.Buffer, blockChecksums protocol.BlockChecksums,
) {
	defer blocks.Release()
	v.store.Load().RecordRead(arrivalTime, blocks.Len())
	v.metrics.reads.Inc()
	v.metrics.readBytes.Add(float64(blocks.Len()))
	if response := (&protocol.ReadResponse{BlockChecksums: blockChecksums}); request.VerifiesTags {
		reply.SendWithoutMAC(response, blocks)
	} else {
		reply.Send(response, blocks)
	}
}
