package metadata

import (
	"cmp"
	"fmt"
	"iter"
	"math"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/zalvora/zalstore/internal/metadata/metadatapb"
	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/metadata/state"
	"github.com/zalvora/zalstore/internal/protocol"
)

// lookupSource selects what a lookup may read.
type lookupSource bool

const (
	anySource lookupSource = false
	// cacheOnly makes a lookup return no response, and possibly no error, where it would have to read the database.
	cacheOnly lookupSource = true
)

// lookUpObjectRow returns nil unless the object row alone gives a successful answer.
func (s *Store) lookUpObjectRow(request *protocol.LookupRequest, source lookupSource) *protocol.LookupResponse {
	key := schema.AppendObjectKey(make(schema.Key, 0, schema.StackBufferBytes), request.Bucket, request.Key)
	probed, buffer := s.current.Load(), make([]byte, 0, schema.StackBufferBytes)
	probe, value := probed.rowCache.probe(key, buffer)
	if !probe.isHit && source == anySource {
		// After a failure, Lookup repeats the read and reports its error.
		_ = s.useDatabase(func(d *database) (err error) {
			if d == probed {
				value, err = d.loadObjectRow(probe, key, buffer)
			}
			return err
		})
	}
	response := answerFromRow(value, request)
	if probe.isHit && response != nil {
		s.metrics.cachedLookups.Inc()
	} else if source == anySource {
		s.metrics.uncachedLookups.Inc()
	}
	return response
}

// answerFromRow returns nil unless the object row value alone gives a successful answer.
func answerFromRow(value []byte, request *protocol.LookupRequest) *protocol.LookupResponse {
	var object schema.ObjectRow
	if object.Decode(value) != nil || object.Kind == schema.ObjectAbsent || needsUploadRows(&object, request) {
		return nil
	}
	if request.VersionId != "" && request.VersionId != object.FormatVersionID() {
		return nil
	}
	response, _ := newLookupResponse(&object, request, []uint64{object.Size})
	return response
}

// Lookup returns a version of a key and the chunks of the requested range.
func (s *Store) Lookup(request *protocol.LookupRequest) (*protocol.LookupResponse, error) {
	return s.lookUpFrom(request, anySource)
}

// TryLookup is Lookup that never waits for the disk. It returns nil unless a cached row gives a successful answer.
func (s *Store) TryLookup(request *protocol.LookupRequest) *protocol.LookupResponse {
	response, _ := s.lookUpFrom(request, cacheOnly) // Lookup reports the error.
	return response
}

func (s *Store) lookUpFrom(request *protocol.LookupRequest, source lookupSource) (*protocol.LookupResponse, error) {
	initialSlots := s.current.Load().slots.Load()
	response, err := s.lookUpVersion(request, source)
	if slotErr := s.checkReadableSince(initialSlots, request.Bucket, request.Key); slotErr != nil {
		return nil, slotErr
	}
	// A current row that precedes its bucket's versioning does not tell that it has become the null version.
	if object := response.GetObject(); object != nil && object.VersionId == "" {
		if request.VersionId != "" || s.HasVersioning(request.Bucket) {
			object.VersionId = protocol.NullVersionID
		}
	}
	return response, err
}

func (s *Store) lookUpVersion(request *protocol.LookupRequest, source lookupSource) (*protocol.LookupResponse, error) {
	if request.IsPublicOnly {
		return s.lookUpPublicObject(request, source)
	}
	if !schema.IsKeyComponent(request.Bucket) {
		return nil, toError(state.NewBucketNotFound(request.Bucket))
	}
	if err := protocol.ValidateOptionalVersionID(request.VersionId); err != nil {
		return nil, err
	}
	if response := s.lookUpObjectRow(request, source); response != nil || source == cacheOnly {
		return response, nil
	}
	return readStore(s, func(_ *database, r *reader) (*protocol.LookupResponse, error) { return r.lookUpObject(request) })
}

// lookUpObject bypasses the row cache, so that the object row belongs to the same applied index as the other rows.
func (r *reader) lookUpObject(request *protocol.LookupRequest) (*protocol.LookupResponse, error) {
	versions := schema.ReadKeyVersions(r, request.Bucket, request.Key)
	object := versions.Current
	if request.VersionId != "" || request.AcceptsDeleteMarker {
		object = versions.FindVersion(request.VersionId)
	}
	name := state.ObjectName{Bucket: request.Bucket, Key: request.Key}
	switch refusal := state.CheckIsObject(name, request.VersionId, &object); {
	case needsUploadRows(&object, request):
		return r.lookUpUploadedObject(&object, request)
	case refusal == nil:
		return newLookupResponse(&object, request, []uint64{object.Size})
	case object.IsDeleteMarker && request.AcceptsDeleteMarker:
		return &protocol.LookupResponse{DeleteMarker: object.ToMessage()}, nil
	case r.Get(schema.MakeBucketKey(request.Bucket)) == nil:
		return nil, toError(state.NewBucketNotFound(request.Bucket))
	default:
		return nil, toError(refusal)
	}
}

func needsUploadRows(object *schema.ObjectRow, request *protocol.LookupRequest) bool {
	return object.Kind == schema.ObjectUploaded &&
		(!request.OmitChunks || request.PartNumber != 0 || request.IncludeParts)
}

// newLookupResponse returns the whole answer, except for the chunks of an upload.
func newLookupResponse(
	object *schema.ObjectRow, request *protocol.LookupRequest, partSizes []uint64,
) (*protocol.LookupResponse, error) {
	headers, err := object.DecodeHeaders()
	if err != nil {
		return nil, protocol.Errorf(protocol.Code_INTERNAL, "headers of key %q: %v", request.Key, err)
	}
	response := &protocol.LookupResponse{Object: object.ToMessage()}
	response.Object.Headers, response.Object.Version = headers, object.GetVersion()
	if request.VersionId == "" {
		response.Object.PromotedUnixMs, response.Object.SharesSecond = object.PromotedUnixMillis, object.SharesSecond
	}
	if request.PartNumber != 0 {
		response.RangeOffset, response.RangeLength = selectPart(partSizes, request.PartNumber)
	} else {
		response.RangeOffset, response.RangeLength = clampRange(object.Size, request.Offset, request.Length)
	}
	if object.Kind == schema.ObjectSingleChunk && !request.OmitChunks && response.RangeLength > 0 {
		response.Chunks = []*protocol.Chunk{object.Chunk.ToMessage()}
		if !object.IsNullVersion() && object.Chunk.HasCopiedReplica() {
			response.Chunks[0].Owner = &protocol.Owner{VersionId: response.Object.VersionId}
		}
	}
	return response, nil
}

func selectPart(partSizes []uint64, number uint32) (offset, length uint64) {
	for index, size := range partSizes {
		if uint32(index+1) == number {
			return offset, size
		}
		offset += size
	}
	return offset, 0
}

func clampRange(size uint64, requestedOffset int64, requestedLength uint64) (offset, length uint64) {
	if requestedOffset < 0 {
		offset = size - min(size, -uint64(requestedOffset))
	} else {
		offset = min(size, uint64(requestedOffset))
	}
	if requestedLength == 0 {
		return offset, size - offset
	}
	return offset, min(size-offset, requestedLength)
}

func (r *reader) lookUpUploadedObject(
	object *schema.ObjectRow, request *protocol.LookupRequest,
) (*protocol.LookupResponse, error) {
	upload := schema.GetCompletedUpload(r, object.UploadID)
	if upload == nil {
		return nil, r.err
	}
	response, err := newLookupResponse(object, request, upload.PartSizes)
	if err == nil && request.IncludeParts && object.PartCount > 0 {
		for part := range schema.ScanParts(r, object.UploadID, 1, protocol.MaxPartCount) {
			response.Parts = append(response.Parts, part.Description)
		}
	}
	if err == nil && request.PartNumber != 0 && request.PartNumber <= object.PartCount {
		response.PartDigests = r.findPartDigests(object, request.PartNumber)
	}
	if err == nil && !request.OmitChunks && response.RangeLength > 0 {
		r.addUploadChunks(response, upload, cmp.Or(int(request.MaxResponseBytes), math.MaxInt))
	}
	return response, err
}

// findPartDigests returns the digests of a multipart object's part, counted from 1 without the gaps of its upload.
func (r *reader) findPartDigests(object *schema.ObjectRow, ordinal uint32) *protocol.Digests {
	// Without gaps, no part has a number above the count, and the ordinal is the number.
	firstNumber, skippedCount := ordinal, uint32(0)
	for range schema.ScanParts(r, object.UploadID, object.PartCount+1, protocol.MaxPartCount) {
		firstNumber, skippedCount = 1, ordinal-1
		break
	}
	for part := range schema.ScanParts(r, object.UploadID, firstNumber, protocol.MaxPartCount) {
		if skippedCount == 0 {
			return part.Description.GetDigests()
		}
		skippedCount--
	}
	return nil
}

// addUploadChunks adds the chunks that overlap the range of response, which is not empty. After the first one, it stops
// before the encoded response exceeds maxResponseBytes.
func (r *reader) addUploadChunks(response *protocol.LookupResponse, upload *metadatapb.Upload, maxResponseBytes int) {
	const tagBytes = 1
	responseBytes := 0
	endOffset := response.RangeOffset + response.RangeLength
	for offset, chunk := range r.scanUploadChunks(upload, response.RangeOffset, endOffset) {
		isFirst := len(response.Chunks) == 0
		if isFirst {
			response.FirstChunkOffset = offset
			responseBytes = response.SizeVT()
		}
		if responseBytes += tagBytes + protowire.SizeBytes(chunk.SizeVT()); responseBytes > maxResponseBytes &&
			!isFirst {
			return
		}
		response.Chunks = append(response.Chunks, chunk)
	}
}

// scanUploadChunks yields the chunks that overlap the bytes from rangeStart to rangeEnd, with their object offsets.
func (r *reader) scanUploadChunks(
	upload *metadatapb.Upload, rangeStart, rangeEnd uint64,
) iter.Seq2[uint64, *protocol.Chunk] {
	return func(yield func(uint64, *protocol.Chunk) bool) {
		uploadID := upload.Description.UploadId
		var offset uint64
		for index, partID := range upload.PartIds {
			partEnd := offset + upload.PartSizes[index]
			if partEnd <= rangeStart {
				offset = partEnd
				continue
			}
			for key, value := range schema.ScanPrefix(r, schema.MakeChunkPrefix(uploadID, partID)) {
				chunk, _ := schema.DecodeChunk(r, key, value)
				chunkEnd := offset + uint64(chunk.Size)
				if chunkEnd > rangeStart && !yield(offset, chunk.ToOwnedMessage(key)) || chunkEnd >= rangeEnd {
					return
				}
				offset = chunkEnd
			}
			if offset != partEnd {
				break
			}
		}
		r.RecordError(fmt.Errorf("upload %d has no chunk at offset %d", uploadID, offset))
	}
}
