package chunkstore

import (
	"slices"

	"github.com/zalvora/zalstore/internal/base/buffer"
)

// Erasing a small record moves its whole chain (shared_pages.go). A batch therefore starts a new page whenever the
// padding is at most 1/chainPaddingDivisor of the chain so far, which ends every chain after about 128 KiB.
const chainPaddingDivisor = 32

// pageRun is the content of consecutive pages of a segment.
type pageRun struct {
	extent
	buffers [][]byte
}

// batch lays out the records of one group commit. A batch starts and ends at page boundaries, so a torn write cannot
// damage a page that an earlier batch has synced.
type batch struct {
	// small and large hold the writes that have no offset yet.
	small, large []*pendingWrite
	// unfinished is a large write whose payload did not fit the budget. It carries over to the next batch.
	unfinished *pendingWrite
	// finished holds the writes whose footers are in runs.
	finished []*pendingWrite
	runs     []pageRun
	// scratchBuffers back the parts of runs that are not payload buffers.
	scratchBuffers []*buffer.Buffer

	codec footerCodec
	// endOffset is where the next record goes.
	endOffset                 int64
	sequence, durableSequence uint64
}

// packSmallWrites calls visit with each small write's offset from the start of the batch, and returns the bytes of
// their pages.
func (b *batch) packSmallWrites(visit func(write *pendingWrite, offset int64)) int64 {
	var chainStart, offset int64
	for _, write := range b.small {
		if pageEnd := roundUpToPage(offset); (pageEnd-offset)*chainPaddingDivisor <= offset-chainStart {
			chainStart, offset = pageEnd, pageEnd
		}
		visit(write, offset)
		offset += write.getRecordBytes()
	}
	return roundUpToPage(offset)
}

func (b *batch) computeSmallBytes() int64 {
	return b.packSmallWrites(func(*pendingWrite, int64) {})
}

// computeRequiredBytes returns the space that layOut will claim.
func (b *batch) computeRequiredBytes() int64 {
	requiredBytes := b.computeSmallBytes()
	for _, write := range b.large {
		requiredBytes += roundUpToPage(write.getRecordBytes())
	}
	return requiredBytes
}

func (b *batch) getUnfinishedBytes() int64 {
	if b.unfinished == nil {
		return 0
	}
	return b.unfinished.getRecordBytes() - b.unfinished.writtenBytes
}

// rejectWrites finishes the selected writes that have no offset yet with err.
func (b *batch) rejectWrites(err error, isSelected func(*pendingWrite) bool) {
	reject := func(write *pendingWrite) bool {
		if !isSelected(write) {
			return false
		}
		write.finish(err)
		return true
	}
	b.small, b.large = slices.DeleteFunc(b.small, reject), slices.DeleteFunc(b.large, reject)
}

// layOut turns the writes into runs. budgetBytes applies to the large writes, and only the last one may exceed it.
func (b *batch) layOut(budgetBytes int64) {
	if b.endOffset != roundDownToPage(b.endOffset) {
		panicf("batch starts at offset %d of segment %d, inside a synced page", b.endOffset, b.codec.segmentID)
	}
	if write := b.unfinished; write != nil {
		b.unfinished = nil
		budgetBytes -= b.addLargeWrite(write, budgetBytes)
	}
	if len(b.small) > 0 {
		startOffset := b.endOffset
		content := b.allocateScratch(b.computeSmallBytes())
		b.packSmallWrites(func(write *pendingWrite, offset int64) {
			clear(content[len(content):offset])
			write.entry = write.newEntry(b.codec.segmentID, startOffset+offset)
			content = b.appendRecordEnd(content[:offset], write)
		})
		b.addPaddedPages(startOffset, content)
		b.endOffset += roundUpToPage(int64(len(content)))
	}
	for _, write := range b.large {
		write.entry = write.newEntry(b.codec.segmentID, b.endOffset)
		b.endOffset = roundUpToPage(write.entry.GetEndOffset())
		budgetBytes -= b.addLargeWrite(write, budgetBytes)
	}
	b.small, b.large = clearSlice(b.small), clearSlice(b.large)
}

// addLargeWrite adds up to budgetBytes of whole payload pages, and the rest of the record if no such page remains. It
// returns the part of the budget that it used.
func (b *batch) addLargeWrite(write *pendingWrite, budgetBytes int64) int64 {
	pages := write.payload.Bytes()[write.writtenBytes:roundDownToPage(int64(write.payloadBytes))]
	addedBytes := min(int64(len(pages)), roundDownToPage(budgetBytes))
	b.addPages(int64(write.entry.Offset)+write.writtenBytes, pages[:addedBytes])
	write.writtenBytes += addedBytes
	if addedBytes < int64(len(pages)) {
		b.unfinished = write
		return addedBytes
	}
	content := b.appendRecordEnd(b.allocateScratch(write.getRecordBytes()-write.writtenBytes), write)
	b.addPaddedPages(int64(write.entry.Offset)+write.writtenBytes, content)
	return addedBytes
}

// appendRecordEnd appends the unwritten payload and the footer. A copy takes no sequence number, so compaction never
// advances the log position, which could hide a rollback of the disk (R12).
func (b *batch) appendRecordEnd(content []byte, write *pendingWrite) []byte {
	write.sequence, write.durableSequence = 0, b.durableSequence
	if !write.isCopy() {
		b.sequence++
		write.sequence = b.sequence
	}
	b.finished = append(b.finished, write)
	content = append(content, write.payload.Bytes()[write.writtenBytes:]...)
	return b.codec.appendFooter(content, &write.footer, write.entry.GetFooterOffset())
}

func (b *batch) allocateScratch(size int64) []byte {
	scratch := buffer.Get(int(roundUpToPage(size)))
	b.scratchBuffers = append(b.scratchBuffers, scratch)
	return scratch.Bytes()[:0]
}

func (b *batch) addPaddedPages(offset int64, scratch []byte) {
	pages := scratch[:roundUpToPage(int64(len(scratch)))]
	clear(pages[len(scratch):])
	b.addPages(offset, pages)
}

func (b *batch) addPages(offset int64, pages []byte) {
	if len(pages) == 0 {
		return
	}
	if len(b.runs) == 0 || b.runs[len(b.runs)-1].end != offset {
		b.runs = append(b.runs, pageRun{extent: extent{start: offset, end: offset}})
	}
	run := &b.runs[len(b.runs)-1]
	run.buffers = append(run.buffers, pages)
	run.end += int64(len(pages))
}

// reset prepares for the next batch after this one is durable.
func (b *batch) reset() {
	for _, scratch := range b.scratchBuffers {
		scratch.Release()
	}
	b.finished, b.runs, b.scratchBuffers = clearSlice(b.finished), clearSlice(b.runs), clearSlice(b.scratchBuffers)
	b.durableSequence = b.sequence
}

func clearSlice[Element any](elements []Element) []Element {
	clear(elements)
	return elements[:0]
}
