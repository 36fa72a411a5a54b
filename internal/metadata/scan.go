package metadata

import (
	"bytes"
	"iter"
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	// scanPageRows is the number of rows that one iterator reads. A longer-lived one would pin obsolete tables.
	scanPageRows = 8192
	// minLoggedScanDuration keeps the scans of a small store out of the log.
	minLoggedScanDuration = 500 * time.Millisecond
)

// selectedChunk is a chunk that job has selected.
type selectedChunk struct {
	job   *runningJob
	owner *protocol.Owner
	chunk *protocol.Chunk
}

func (s *Store) logScan(startTime time.Time) {
	if duration := time.Since(startTime); duration >= minLoggedScanDuration {
		s.options.Logger.Info("metadata scan ended", "duration", duration)
	}
}

// servePage passes the first page of bounds, whose end may be empty, to jobs. It returns the position at which the next
// page starts, or nil after the last. A failed visit ends its job.
func (s *Store) servePage(bounds keyRange, jobs []*runningJob) (nextKey schema.Key, _ error) {
	startTime := time.Now()
	page, err := readStore(s, func(_ *database, r *reader) (page []selectedChunk, _ error) {
		page, nextKey = r.readChunkPage(bounds, jobs)
		return page, nil
	})
	if err != nil {
		return nil, err
	}
	s.yieldToRequests(jobs[0].ctx, time.Since(startTime))
	for _, selected := range page {
		if job := selected.job; job.ctx.Err() == nil {
			if err := job.Visit(selected.owner, selected.chunk); err != nil {
				job.cancel(err)
			}
		}
	}
	return nextKey, nil
}

// readChunkPage returns the selected chunks among the first scanPageRows rows of bounds, and the next position.
func (r *reader) readChunkPage(bounds keyRange, jobs []*runningJob) (page []selectedChunk, nextKey schema.Key) {
	rowCount, selector := 0, newChunkSelector(r, jobs)
	for key, value := range r.scanOwnerRows(bounds) {
		if rowCount++; rowCount > scanPageRows {
			nextKey = schema.MakeRowPosition(r, key, value)
			break
		}
		if chunk, hasChunk := schema.DecodeChunk(r, key, value); hasChunk {
			page = selector.appendSelections(page, key, value, &chunk)
		}
	}
	names := uploadNameCache{reader: r}
	for _, selected := range page {
		names.fillOwner(selected.owner)
	}
	return slices.DeleteFunc(page, func(selected selectedChunk) bool { return selected.owner.Key == "" }), nextKey
}

// scanOwnerRows yields the rows that can hold a chunk and whose positions are in bounds: the chunks of uploads, and
// then all versions. The loop body must not read through r.
func (r *reader) scanOwnerRows(bounds keyRange) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		if chunks := bounds.clipToTable(schema.TableChunk); !chunks.isEmpty() {
			for key, value := range r.ScanRange(chunks.start, chunks.end) {
				if !yield(key, value) {
					return
				}
			}
		}
		r.scanVersions(bounds.clipToTable(schema.TableVersion))(yield)
	}
}

// clipToTable returns the part of k that lies in table. An empty k.end is no bound.
func (k keyRange) clipToTable(table byte) keyRange {
	clipped := keyRange{schema.NewKey(table), schema.NewKey(table + 1)}
	if bytes.Compare(k.start, clipped.start) > 0 {
		clipped.start = k.start
	}
	if len(k.end) > 0 && bytes.Compare(k.end, clipped.end) < 0 {
		clipped.end = k.end
	}
	return clipped
}

func (k keyRange) isEmpty() bool {
	return bytes.Compare(k.start, k.end) >= 0
}

// chunkSelector finds the jobs that select a chunk.
type chunkSelector struct {
	reader *reader
	// jobsByVolume is indexed by ScanJob.VolumeID.
	jobsByVolume [][]*runningJob
}

func newChunkSelector(r *reader, jobs []*runningJob) chunkSelector {
	jobsByVolume := make([][]*runningJob, 1)
	for _, job := range jobs {
		for len(jobsByVolume) <= int(job.VolumeID) {
			jobsByVolume = append(jobsByVolume, nil)
		}
		jobsByVolume[job.VolumeID] = append(jobsByVolume[job.VolumeID], job)
	}
	return chunkSelector{r, jobsByVolume}
}

func (s chunkSelector) appendSelections(
	page []selectedChunk, key, value []byte, chunk *schema.ChunkRow,
) []selectedChunk {
	ids, selected := chunk.GetVolumes(), selectedChunk{}
	addJob := func(job *runningJob) {
		if selected.job = job; selected.owner == nil {
			selected.owner, selected.chunk = schema.DecodeOwner(s.reader, key, value), chunk.ToMessage()
		}
		page = append(page, selected)
	}
	for _, job := range s.jobsByVolume[0] {
		if job.MaxConversionIndex == 0 && job.Select(ids) ||
			chunk.GetConversionIndex() != 0 && chunk.GetConversionIndex() <= job.MaxConversionIndex {
			addJob(job)
		}
	}
	for _, id := range ids.List() {
		if id != 0 && int(id) < len(s.jobsByVolume) {
			for _, job := range s.jobsByVolume[id] {
				addJob(job)
			}
		}
	}
	return page
}

// uploadNameCache remembers the last upload that it read, because the chunks of an upload are adjacent.
type uploadNameCache struct {
	reader   *reader
	uploadID uint64
	upload   *protocol.Upload
}

// fillOwner completes a result of ParseOwnerKey with bucket and key. They stay empty if the upload was removed.
func (c *uploadNameCache) fillOwner(owner *protocol.Owner) {
	if owner.UploadId == 0 {
		return
	}
	if owner.UploadId != c.uploadID {
		c.uploadID, c.upload = owner.UploadId, schema.GetUpload(c.reader, owner.UploadId).GetDescription()
	}
	owner.Bucket, owner.Key = c.upload.GetBucket(), c.upload.GetKey()
}
