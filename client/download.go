package client

import (
	"context"
	"time"

	"github.com/zalvora/zalstore/client/internal/memory"
	"github.com/zalvora/zalstore/internal/base/admission"
	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

const (
	// Objects up to maxCachedObjectBytes are read in whole chunks and cached. Of larger ones only the popular
	// segments are cached, so a video does not evict photos.
	maxCachedObjectBytes = protocol.MaxChunkBytes
	streamSegmentBytes   = protocol.StreamUnitBytes
	maxReadAheadDepth    = 16
	// slowConsumeTime is the time per segment from which a consumer's read-ahead shrinks.
	slowConsumeTime = 100 * time.Millisecond
	// slowReadTime is the duration of a segment's read from which read-ahead only lengthens the queue of a slow link.
	slowReadTime = 2 * time.Second

	// Beyond readAheadUtilization of the download budget, nothing is read ahead.
	readAheadUtilization = 0.25
	// Beyond segmentUtilization, downloads hold one block each, so that thousands of stalled ones leave room.
	segmentUtilization = 0.5
)

// segment is verified content of one chunk.
type segment struct {
	data        []byte
	owner       *buffer.Buffer
	reservation memory.Reservation
	// end is the position after data, within its chunk.
	end position
	// readTime is the time that the read took.
	readTime time.Duration
}

func (s segment) release() {
	s.owner.Release()
	s.reservation.Release()
}

// position is an offset in an object.
type position struct {
	// The first of chunks starts at the object offset chunkOffset and contains nextOffset. chunks ends before the
	// requested range if that has more chunks than one lookup returns or memory allows.
	chunks                  chunkList
	chunkOffset, nextOffset int64
	// cell stores chunks.
	cell *cellClient
}

type segmentResult struct {
	segment segment
	err     error
}

// download divides a range of an object into segments and reads them in order. It reads ahead as far as the
// consumer's speed warrants and memory allows.
type download struct {
	ctx    context.Context
	source versionSource
	budget *memory.Budget
	// position is that of the first byte not yet requested.
	position
	endOffset int64
	// chunkListReservation covers chunks.
	chunkListReservation memory.Reservation

	// readAhead holds the requested segments in order. cancel is nil until the first of them.
	readAhead        []chan segmentResult
	readAheadContext context.Context
	cancel           context.CancelFunc
	readAheadDepth   int
	lastReturnTime   time.Time
	returnedCount    int
	lastReadTime     time.Duration
	// slowSegmentBytes, if not 0, is the size of the segments for a slow receiver, for which nothing is read ahead.
	slowSegmentBytes int
	// isServedLater means that memory was short, so Get read only one block. The download then counts towards the
	// throughput when it ends, or the limiter would admit several times what the cluster serves.
	isServedLater bool
	// groupMember lets the first read share a write with those of the other gets of its round.
	groupMember rpc.GroupMember
}

func newDownload(
	ctx context.Context, client *Client, cell *cellClient, request *protocol.LookupRequest,
	response *protocol.LookupResponse,
) download {
	chunks, reservation := newChunkList(response.Chunks, client.chunkListBudget)
	return download{
		ctx: ctx,
		source: versionSource{
			client: client, bucket: request.Bucket, key: request.Key, version: response.Object.Version,
			versionID: response.Object.VersionId, isCacheable: response.Object.Size <= maxCachedObjectBytes,
		},
		budget: client.downloadBudget,
		position: position{
			chunks: chunks, chunkOffset: int64(response.FirstChunkOffset), nextOffset: int64(response.RangeOffset),
			cell: cell,
		},
		endOffset: int64(response.RangeOffset + response.RangeLength), chunkListReservation: reservation,
	}
}

func (d *download) isComplete() bool {
	return d.nextOffset == d.endOffset && len(d.readAhead) == 0
}

// readNext returns the next segment of an incomplete download. The caller releases it.
func (d *download) readNext() (next segment, _ error) {
	hasToWait := len(d.readAhead) == 0 || len(d.readAhead[0]) == 0
	switch {
	case d.slowSegmentBytes > 0:
		d.readAheadDepth = 0
	case time.Since(d.lastReturnTime) >= slowConsumeTime || d.lastReadTime >= slowReadTime:
		d.readAheadDepth /= 2
	case hasToWait:
		// A player closes its range at every seek, so no more is read ahead than has been sent.
		d.readAheadDepth = min(max(2*d.readAheadDepth, 2), maxReadAheadDepth, d.returnedCount)
	}
	d.returnedCount++
	d.startReadAhead()
	defer func() { d.lastReturnTime, d.lastReadTime = time.Now(), next.readTime }()
	if len(d.readAhead) == 0 {
		return d.readInline()
	}
	result := <-d.readAhead[0]
	d.readAhead = d.readAhead[1:]
	return result.segment, result.err
}

// readInline may wait for memory, which cannot deadlock because the download holds none.
func (d *download) readInline() (segment, error) {
	if d.chunks.isEmpty() {
		chunks, cell, err := d.source.findChunks(d.ctx, d.chunkOffset, d.endOffset-d.chunkOffset)
		if err != nil {
			return segment{}, err
		}
		d.chunkListReservation.Release()
		d.cell = cell
		d.chunks, d.chunkListReservation = newChunkList(chunks, d.source.client.chunkListBudget)
	}
	next := d.planRange(d.getSegmentBytes())
	if d.lastReturnTime.IsZero() && d.source.client.hasSeveralCells() {
		// Reads of a cell whose volumes do not answer would otherwise fill the budget of all.
		share, err := d.cell.readBudget.Reserve(d.ctx, min(next.countBlockBytes(), int(d.cell.readBudget.GetCapacity())))
		if err != nil {
			return segment{}, protocol.WithoutEffect(err)
		}
		defer share.Release()
	}
	reservation, ok := d.budget.TryReserve(next.countBlockBytes(), segmentUtilization)
	if !ok {
		next = d.planRange(protocol.BlockBytes)
		var err error
		if reservation, err = d.budget.Reserve(d.ctx, next.countBlockBytes()); err != nil {
			return segment{}, protocol.WithoutEffect(err)
		}
		d.isServedLater = d.isServedLater || d.lastReturnTime.IsZero()
	}
	if !d.lastReturnTime.IsZero() {
		// Get has returned, so nothing else shows the limiter that this request waits for the cluster again.
		defer d.cell.admission.StartActivity(d.ctx, admission.Read).End(false)
	}
	if next.isFirst = d.lastReturnTime.IsZero(); next.isFirst {
		next.groupMember = &d.groupMember
		defer d.groupMember.Leave() // The cache may have the bytes.
	}
	end := d.markRequested(next)
	content, err := d.source.readSegment(d.ctx, next, reservation)
	content.end = end
	return content, err
}

func (d *download) startReadAhead() {
	for len(d.readAhead) < d.readAheadDepth && d.nextOffset < d.endOffset && !d.chunks.isEmpty() {
		next := d.planRange(d.getSegmentBytes())
		reservation, ok := d.budget.TryReserve(next.countBlockBytes(), readAheadUtilization)
		if !ok {
			return
		}
		if d.cancel == nil {
			d.readAheadContext, d.cancel = context.WithCancel(d.ctx)
		}
		end := d.markRequested(next)
		ctx, results := d.readAheadContext, make(chan segmentResult, 1)
		d.readAhead = append(d.readAhead, results)
		go func() {
			content, err := d.source.readSegment(ctx, next, reservation)
			content.end = end
			results <- segmentResult{segment: content, err: err}
		}()
	}
}

func (d *download) getSegmentBytes() int {
	if d.slowSegmentBytes > 0 {
		return d.slowSegmentBytes
	}
	if d.source.isCacheable {
		return protocol.MaxChunkBytes
	}
	return streamSegmentBytes
}

// planRange returns the bytes from d.nextOffset up to the next multiple of segmentBytes in their chunk.
func (d *download) planRange(segmentBytes int) chunkRange {
	chunk, start := d.chunks.getFirst(), int(d.nextOffset-d.chunkOffset)
	end := min(int64(start-start%segmentBytes+segmentBytes), int64(chunk.Size), d.endOffset-d.chunkOffset)
	return chunkRange{cell: d.cell, chunk: chunk, chunkOffset: d.chunkOffset, start: start, end: int(end)}
}

func (d *download) markRequested(requested chunkRange) (end position) {
	d.nextOffset = requested.chunkOffset + int64(requested.end)
	if end = d.position; requested.end == int(requested.chunk.Size) {
		d.chunks.removeFirst()
		d.chunkOffset = d.nextOffset
	}
	return end
}

// rewind discards the read-ahead, and continues block by block with the unconsumed data of the last returned segment.
func (d *download) rewind(last segment) {
	d.close()
	d.readAhead, d.cancel, d.position, d.slowSegmentBytes = nil, nil, last.end, protocol.BlockBytes
	d.nextOffset -= int64(len(last.data))
}

// close ends the read-ahead and frees its segments.
func (d *download) close() {
	if d.cancel != nil {
		d.cancel()
	}
	for _, results := range d.readAhead {
		(<-results).segment.release()
	}
}
