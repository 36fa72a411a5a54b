package chunkstore

import (
	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/chunkstore/index"
	"github.com/zalvora/zalstore/internal/protocol"
)

// Read returns the requested blocks of a replica, together with the block checksums of the whole replica. The caller
// verifies the blocks (R10) and releases them. Only those of an encrypted replica are in a buffer that may leave TLS.
func (s *Store) Read(request *protocol.ReadRequest) (*buffer.Buffer, protocol.BlockChecksums, error) {
	if request.IsUncached {
		return s.readUncachedReplica(request)
	}
	return s.readBlocks(request, readCached)
}

// maxInlineRangeBytes bounds the part of a large payload that TryRead copies.
const maxInlineRangeBytes = 2 * protocol.BlockBytes

// TryRead is Read that never waits for the disk. It returns nil unless the blocks are in memory, and are either few or
// an entry of the read cache. Read then gives the answer or the error.
func (s *Store) TryRead(request *protocol.ReadRequest) (*buffer.Buffer, protocol.BlockChecksums) {
	if request.IsUncached {
		return nil, nil
	}
	blocks, blockChecksums, err := s.readBlocks(request, readResident)
	if err != nil {
		return nil, nil
	}
	return blocks, blockChecksums
}

func (s *Store) readBlocks(
	request *protocol.ReadRequest, mode readMode,
) (*buffer.Buffer, protocol.BlockChecksums, error) {
	record, err := s.loadReplica(request.TransactionId, func(source *segment, entry index.Entry) (loadedRecord, error) {
		return s.loadBlocks(source, entry, request, mode)
	})
	if refusal := record.checkFragmentAccepted(request); refusal != nil {
		record.payload.Release()
		return nil, nil, refusal
	}
	if record.payload.IsCiphertext() && !record.isEncrypted() {
		defer record.payload.Release()
		return buffer.Clone(record.payload.Bytes()), record.blockChecksums, nil
	}
	return record.payload, record.blockChecksums, err
}

func selectBlocks(entry index.Entry, request *protocol.ReadRequest) (extent, error) {
	selection := extent{start: int64(request.FirstBlock) * protocol.BlockBytes, end: int64(entry.PayloadBytes)}
	if selection.start >= selection.end {
		return extent{}, protocol.Errorf(protocol.Code_INVALID_ARGUMENT, "first block is %d, but replica %s has %d blocks",
			request.FirstBlock, protocol.FormatTransactionID(entry.TransactionID), protocol.CountBlocks(int(selection.end)))
	}
	if request.BlockCount > 0 {
		selection.end = min(selection.end, selection.start+int64(request.BlockCount)*protocol.BlockBytes)
	}
	return selection, nil
}

// loadBlocks reads a whole large payload, or one of its stream units, past the page cache. Small payloads and other
// ranges use it (journal/direct-reads.md).
func (s *Store) loadBlocks(
	source *segment, entry index.Entry, request *protocol.ReadRequest, mode readMode,
) (loadedRecord, error) {
	selection, err := selectBlocks(entry, request)
	if err != nil {
		return loadedRecord{}, err
	}
	size := int(selection.end - selection.start)
	isCacheable := size == int(entry.PayloadBytes) ||
		size > maxSmallPayloadBytes && selection == getStreamUnit(entry, selection.start)
	cached, cachedPart := s.findCachedRecord(entry, selection)
	if cached.payload != nil && cachedPart == selection {
		return cached, nil
	}
	defer cached.payload.Release()
	getBuffer := buffer.Get
	if request.IsCiphertext {
		getBuffer = buffer.GetCiphertext
	}
	record := loadedRecord{footer: cached.footer}
	switch {
	case entry.PayloadBytes > maxSmallPayloadBytes && mode == readResident && (isCacheable || size > maxInlineRangeBytes):
		return loadedRecord{}, errNotResident
	case entry.PayloadBytes <= maxSmallPayloadBytes, cached.payload == nil && !isCacheable && !request.IsCiphertext:
		return source.readRecord(entry, selection, mode)
	case cached.payload != nil:
		record.payload = getBuffer(size)
		copy(record.payload.Bytes(), cached.payload.Bytes()[selection.start-cachedPart.start:])
	case isCacheable:
		record.payload = getBuffer(size)
		if record.footer, err = source.readPayloadDirectly(entry, selection.start, record.payload.Bytes()); err == nil {
			s.metrics.directReadBytes.Add(float64(size))
			s.readCache.Add(readCacheKey{entry.Location, selection}, record.payload, record.footer)
		}
	default:
		record.payload = getBuffer(size)
		record.footer, err = source.readPayloadRange(entry, selection.start, record.payload.Bytes(), mode)
	}
	if err != nil {
		record.payload.Release()
		return loadedRecord{}, err
	}
	return record, nil
}

// readPayloadDirectly fills destination from payloadOffset on with one direct read. Both are aligned to pages, except
// for the end of the payload. The pages with the footer go to another buffer, because destination may have to hold
// nothing but ciphertext.
func (g *segment) readPayloadDirectly(entry index.Entry, payloadOffset int64, destination []byte) (footer, error) {
	start, pageBytes := int64(entry.Offset)+payloadOffset, roundDownToPage(int64(len(destination)))
	if start+int64(len(destination)) < entry.GetFooterOffset() {
		if readBytes, err := g.file.ReadUncached(start, destination); readBytes < len(destination) {
			return footer{}, g.newShortReadError(start, err)
		}
		return g.readFooter(entry, readCached)
	}
	tail := buffer.Get(int(roundUpToPage(entry.GetEndOffset() - start - pageBytes)))
	defer tail.Release()
	readBytes, err := g.file.ReadUncached(start, destination[:pageBytes], tail.Bytes())
	if start+int64(readBytes) < entry.GetEndOffset() {
		return footer{}, g.newShortReadError(start, err)
	}
	copiedBytes := copy(destination[pageBytes:], tail.Bytes())
	return g.decodeEntryFooter(entry, tail.Bytes()[copiedBytes:][:entry.FooterBytes])
}

// readFooter avoids a blocking system call if the page cache has the footer, as it does after a replica's first range.
func (g *segment) readFooter(entry index.Entry, mode readMode) (footer, error) {
	record, err := g.readRecord(entry, noPayload, readResident)
	if err != nil && mode != readResident {
		record, err = g.readRecord(entry, noPayload, mode)
	}
	record.payload.Release()
	return record.footer, err
}

// readPayloadRange fills destination from payloadOffset on, with as many disk reads as readRecord makes.
func (g *segment) readPayloadRange(
	entry index.Entry, payloadOffset int64, destination []byte, mode readMode,
) (footer, error) {
	switch start := int64(entry.Offset) + payloadOffset; {
	// The runtime cannot interrupt a resident read, so a long one would delay the garbage collector.
	case len(destination) <= protocol.StreamUnitBytes && g.resident.TryRead(destination, start):
	case mode == readResident:
		return footer{}, errNotResident
	case start+int64(len(destination)) == entry.GetFooterOffset():
		record, err := g.readRecord(entry, extent{start: payloadOffset, end: wholePayload.end}, mode)
		copy(destination, record.payload.Bytes())
		record.payload.Release()
		return record.footer, err
	default:
		if readBytes, err := g.file.ReadAt(destination, start); readBytes < len(destination) {
			return footer{}, g.newShortReadError(start, err)
		}
	}
	return g.readFooter(entry, mode)
}

// isEncrypted reports whether a seal follows the block checksums.
func (f *footer) isEncrypted() bool {
	return len(f.blockChecksums.GetSeal(f.payloadBytes)) > 0
}
