package retained

import (
	"cmp"
	"context"
	"crypto/md5"
	"io"
	"maps"
	"slices"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/fsck"
	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

// Chunks do not say which of them make up an object. Three things can: the restored metadata, a completion record and
// an ETag from the operator. Each gives a proof, whose digests the content is checked against while it is copied.

type uploadName struct {
	objectName
	id uint64
}

// upload holds the retained chunks of a large put or a multipart upload.
type upload struct {
	uploadName
	// parts maps a part ID and a chunk index to the writes of that chunk. Part 0 holds the completion records.
	parts             map[uint64]map[uint32][]fsck.RetainedWrite
	lastTransactionID protocol.TransactionID
	// version is this upload in the restored metadata, or nil.
	version *protocol.Object
	// stripes holds the striped chunks of version by their write ID, once listVersionStripes has run.
	stripes map[protocol.TransactionID]*protocol.Chunk
}

// proof lists the content of an object.
type proof struct {
	layout
	// chunks holds the replicas and fragments of each chunk, in the order of the content.
	chunks []*fsck.ChunkSources
}

// collectUploadChunks keeps every chunk of an upload, unless a version of its key names all of its replicas.
// A part that the backup contains is live in an open upload, and belongs to the object as much as a later one.
func (r *recovery) collectUploadChunks(ctx context.Context, writes []fsck.RetainedWrite) error {
	var owners []*protocol.Owner
	writes = slices.DeleteFunc(slices.Clone(writes), func(write fsck.RetainedWrite) bool {
		return write.Owner.GetUploadId() == 0
	})
	for _, write := range writes {
		owners = append(owners, write.Owner)
	}
	versions, err := r.reader.FindUploadVersions(ctx, owners)
	if err != nil {
		return err
	}
	for index, write := range writes {
		owner := write.Owner
		if versions[index] != nil && !write.HasUnreferencedReplica {
			continue
		}
		name := uploadName{objectName{owner.Bucket, owner.Key}, owner.UploadId}
		if r.uploads[name] == nil {
			r.uploads[name] = &upload{uploadName: name, parts: map[uint64]map[uint32][]fsck.RetainedWrite{}}
		}
		u := r.uploads[name]
		r.uploadKeys[name.objectName] = true
		if u.parts[owner.PartId] == nil {
			u.parts[owner.PartId] = map[uint32][]fsck.RetainedWrite{}
		}
		write.Owner = nil // The upload has the names once.
		u.parts[owner.PartId][owner.ChunkIndex] = append(u.parts[owner.PartId][owner.ChunkIndex], write)
		// Further writes of a chunk are copies, which say nothing about the age of the upload.
		if u.version = versions[index]; len(u.parts[owner.PartId][owner.ChunkIndex]) == 1 {
			u.lastTransactionID = max(u.lastTransactionID, cmp.Or(write.Fragment.GetWriteTransactionId(), write.TransactionID))
		}
	}
	return nil
}

// recoverUpload recovers the object of each record, because the chunks do not say which completion has applied.
func (r *recovery) recoverUpload(ctx context.Context, u *upload) error {
	records := slices.SortedFunc(maps.Values(u.parts[0]), func(left, right []fsck.RetainedWrite) int {
		return cmp.Compare(left[len(left)-1].TransactionID, right[len(right)-1].TransactionID)
	})
	if len(records) == 0 {
		return r.recoverCompletion(ctx, u, nil, u.lastTransactionID)
	}
	for _, record := range records[:len(records)-1] {
		if err := r.recoverCompletion(ctx, u, record, record[0].TransactionID); err != nil {
			return err
		}
	}
	return r.recoverCompletion(ctx, u, records[len(records)-1], u.lastTransactionID)
}

// recoverCompletion takes the writes of one record, or nil if u has none.
func (r *recovery) recoverCompletion(
	ctx context.Context, u *upload, record []fsck.RetainedWrite, writeID protocol.TransactionID,
) error {
	entry := Entry{
		Bucket: u.bucket, Key: u.key, UploadID: protocol.FormatUploadID(u.id),
		Transaction: protocol.FormatTransactionID(writeID),
	}
	prove := r.proveByETag
	if record != nil {
		prove = func(ctx context.Context, u *upload) (*proof, error) { return r.proveByRecord(ctx, u, record) }
	}
	p, err := prove(ctx, u)
	// The metadata comes last, because two restores of one backup assign the same upload IDs.
	if err != nil && u.version != nil {
		p, err = r.proveByMetadata(ctx, u)
	}
	if err != nil {
		return r.reportFailure(entry, err)
	}
	c := candidate{
		entry: entry, writeID: writeID, versionID: u.version.GetVersionId(),
		keySuffix: entry.UploadID + "-" + p.getETag(),
		open: func(ctx context.Context) (layout, io.Reader, error) {
			return p.layout, r.newChunkReader(ctx, p.chunks), nil
		},
	}
	// A record has the tags of the time of the upload, and the metadata has their later changes.
	if u.version != nil && protocol.FormatETag(u.version.Digests.GetMd5(), u.version.PartCount) == p.getETag() {
		c.isCurrentUpload = u.version.NoncurrentUnixMs == 0
	} else {
		c.entry.Headers = p.headers
	}
	return r.recoverObject(ctx, c)
}

// proveByMetadata completes the replicas that the restored metadata names with the copies that were made later.
func (r *recovery) proveByMetadata(ctx context.Context, u *upload) (*proof, error) {
	object, err := r.findObject(ctx, u.objectName, u.version.GetVersionId())
	if err != nil {
		return nil, err
	}
	chunks, err := r.reader.ListChunks(ctx,
		&protocol.Owner{Bucket: u.bucket, Key: u.key, VersionId: u.version.GetVersionId()})
	if err != nil {
		return nil, err
	}
	if object == nil || len(chunks) == 0 || chunks[0].Owner.GetUploadId() != u.id {
		return nil, newUnrecoverableError(StateUnreadable, "the key changed during the recovery")
	}
	p := &proof{layout: getLayout(object)}
	for _, chunk := range chunks {
		p.chunks = append(p.chunks, newSources(u.parts[chunk.Owner.PartId][chunk.Owner.ChunkIndex]...).AddChunk(chunk))
	}
	return p, nil
}

func (r *recovery) proveByRecord(ctx context.Context, u *upload, writes []fsck.RetainedWrite) (*proof, error) {
	payload, err := r.readChunk(ctx, newSources(writes...))
	if err != nil {
		return nil, err
	}
	record, err := protocol.DecodeCompletionRecord(payload)
	if err != nil {
		return nil, unrecoverableError{StateUnproven, err}
	}
	p := &proof{layout: layout{isMultipart: record.IsMultipart, headers: map[string]string{}}}
	for _, header := range record.Headers {
		p.headers[header.Name] = header.Value
	}
	for _, part := range record.Parts {
		chunks, size, err := r.listPartChunks(ctx, u, part.PartId)
		if err != nil {
			return nil, err
		}
		if size != int64(part.Size) {
			return nil, newUnrecoverableError(StateIncomplete, "part %d has %d consecutive bytes, expected %d",
				part.Number, size, part.Size)
		}
		p.chunks = append(p.chunks, chunks...)
		p.parts = append(p.parts, client.Part{Size: size, ETag: protocol.FormatETag(part.Digests.GetMd5(), 0)})
	}
	return p, nil
}

// listPartChunks returns the chunks of a part up to the first that is missing, and their size. It adds the replicas
// that an open upload names, whose volumes need not retain them.
func (r *recovery) listPartChunks(
	ctx context.Context, u *upload, partID uint64,
) (chunks []*fsck.ChunkSources, size int64, err error) {
	var named []*protocol.Chunk
	// The parts of a completed upload would also prove the record of a completion that failed.
	if u.version == nil {
		named, err = r.reader.ListChunks(ctx, &protocol.Owner{Bucket: u.bucket, Key: u.key, UploadId: u.id, PartId: partID})
	} else if u.stripes == nil {
		u.stripes, err = r.listVersionStripes(ctx, u)
	}
	namedByIndex := map[uint32]*protocol.Chunk{}
	for _, chunk := range named {
		namedByIndex[chunk.Owner.GetChunkIndex()] = chunk
	}
	for index := uint32(0); ; index++ {
		writes, chunk := u.parts[partID][index], namedByIndex[index]
		switch {
		case len(writes) > 0:
			size += int64(writes[0].GetChunkSize())
			// Unlike a replica, a fragment that was copied after the backup needs those that the version names.
			for _, write := range writes {
				chunk = cmp.Or(chunk, u.stripes[write.Fragment.GetWriteTransactionId()])
			}
		case chunk != nil:
			size += int64(chunk.Size)
		default:
			return chunks, size, err
		}
		chunks = append(chunks, newSources(writes...).AddChunk(chunk))
	}
}

func (r *recovery) listVersionStripes(
	ctx context.Context, u *upload,
) (map[protocol.TransactionID]*protocol.Chunk, error) {
	chunks, err := r.reader.ListChunks(ctx,
		&protocol.Owner{Bucket: u.bucket, Key: u.key, VersionId: u.version.GetVersionId()})
	if err != nil {
		return nil, err
	}
	stripes := map[protocol.TransactionID]*protocol.Chunk{}
	for _, chunk := range chunks {
		if chunk.Stripe != nil {
			stripes[chunk.Stripe.WriteTransactionId] = chunk
		}
	}
	return stripes, nil
}

// proveByETag joins the last attempt of each part, and compares the result with the ETags that the operator expects.
func (r *recovery) proveByETag(ctx context.Context, u *upload) (*proof, error) {
	expectedETags := r.expectedETags[u.objectName]
	if len(expectedETags) == 0 {
		return nil,
			newUnrecoverableError(StateUnproven, "the upload has no completion record, so it may be unfinished; "+
				"--etags can prove it complete")
	}
	p, partIDs := &proof{}, slices.Sorted(maps.Keys(u.parts))
	for index, partID := range partIDs {
		if index+1 < len(partIDs) && schema.GetPartNumber(partIDs[index+1]) == schema.GetPartNumber(partID) {
			continue
		}
		chunks, size, err := r.listPartChunks(ctx, u, partID)
		if err != nil {
			return nil, err
		}
		digest := md5.New()
		if _, err := io.Copy(digest, r.newChunkReader(ctx, chunks)); err != nil {
			return nil, err
		}
		p.chunks = append(p.chunks, chunks...)
		p.parts = append(p.parts, client.Part{Size: size, ETag: protocol.FormatETag(digest.Sum(nil), 0)})
	}
	if len(p.parts) == 1 && slices.Contains(expectedETags, p.getETag()) {
		return p, nil
	}
	if p.isMultipart = true; slices.Contains(expectedETags, p.getETag()) {
		return p, nil
	}
	return nil, newUnrecoverableError(StateIncomplete, "the %d retained parts have none of the ETags %q",
		len(p.parts), expectedETags)
}

// chunkReader concatenates chunks, and holds one at a time.
type chunkReader struct {
	read    func(*fsck.ChunkSources) ([]byte, error)
	chunks  []*fsck.ChunkSources
	content []byte
}

func (r *recovery) newChunkReader(ctx context.Context, chunks []*fsck.ChunkSources) io.Reader {
	read := func(sources *fsck.ChunkSources) ([]byte, error) { return r.readChunk(ctx, sources) }
	return &chunkReader{read: read, chunks: chunks}
}

func (c *chunkReader) Read(destination []byte) (byteCount int, err error) {
	if len(c.content) == 0 {
		if len(c.chunks) == 0 {
			return 0, io.EOF
		}
		if c.content, err = c.read(c.chunks[0]); err != nil {
			return 0, err
		}
		c.chunks = c.chunks[1:]
	}
	byteCount = copy(destination, c.content)
	c.content = c.content[byteCount:]
	return byteCount, nil
}
