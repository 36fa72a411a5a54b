package metadata

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zalvora/zalstore/internal/metadata/metadatapb"
	"github.com/zalvora/zalstore/internal/protocol"
)

// sectionPageBytes keeps the rows of a stored filter or index near the size of a table block.
const sectionPageBytes = 32 << 10

// generation is a group of consecutive request outcomes (R5). Its rows have a key range of their own, so compactions
// stop rewriting them once it is sealed, and one range tombstone removes them all. Its filter answers the usual
// question, "has this new request an outcome?", from memory.
//
// Outcome rows are keyed by position, because appending to a memtable costs far less than inserting a random key.
type generation struct {
	*metadatapb.Generation
	filter outcomeFilter
	// index is nil in a sealed generation, which reads its stored pages after a hit in the filter.
	index outcomeIndex
}

// loadGenerations reads the filters of the sealed generations, and rebuilds that of the open one.
func (m *machine) loadGenerations(r *reader) {
	sealed := slices.Collect(decodeRecords[metadatapb.Generation](r, r.scanPrefix(newKey(tableGeneration))))
	for _, description := range sealed {
		filter, byteCount := newOutcomeFilter(m.limits.outcomesPerGeneration), 0
		m.generations = append(m.generations, generation{Generation: description, filter: filter})
		for _, page := range r.scanPrefix(makeSectionPrefix(description.Id, sectionFilter)) {
			byteCount += copy(filter[byteCount:], page)
		}
		if byteCount != len(filter) {
			r.recordError(fmt.Errorf("filter of generation %d has %d bytes, expected %d", description.Id, byteCount, len(filter)))
		}
	}
	open := m.addOpenGeneration()
	for key, value := range r.scanPrefix(makeSectionPrefix(open.Id, sectionOutcomes)) {
		d := decoder{remaining: value}
		open.addRequest(d.readFixed(protocol.RequestIDBytes), parseLastUint32(key))
		r.checkRow(key, d.err)
	}
}

func (m *machine) addOpenGeneration() generation {
	idCount := m.limits.outcomesPerGeneration
	open := generation{m.state.OpenGeneration, newOutcomeFilter(idCount), newOutcomeIndex(idCount)}
	m.generations = append(m.generations, open)
	return open
}

func (g generation) addRequest(requestID []byte, position uint32) {
	probe := newFilterProbe(requestID)
	g.filter.add(&probe)
	g.index.add(&probe, position)
}

// findFinalOutcome returns nil if request may still take effect, and otherwise its stored outcome or a refusal.
func (m *machine) findFinalOutcome(request *protocol.Request) *protocol.Outcome {
	if outcome, expiry := m.findStoredOutcome(request.Id); outcome != nil && m.logTime <= expiry {
		if request.DeadlineLogTime > expiry {
			// This retry came through another client, which may repeat it until its own deadline.
			m.storeOutcome(request, outcome)
		}
		return outcome
	}
	if m.logTime > request.DeadlineLogTime {
		return newRefusal(protocol.Code_DEADLINE_EXCEEDED, "request deadline %d is before log time %d",
			request.DeadlineLogTime, m.logTime)
	}
	return nil
}

func (m *machine) findStoredOutcome(requestID []byte) (outcome *protocol.Outcome, expiryLogTime int64) {
	probe := newFilterProbe(requestID)
	for _, g := range slices.Backward(m.generations) {
		if !g.filter.mayContain(&probe) {
			continue
		}
		getSlot := m.newSlotReader(g)
		positions, _ := searchOutcomeIndex(&probe, countIndexSlots(m.limits.outcomesPerGeneration), getSlot)
		for _, position := range positions {
			key := makeSectionPrefix(g.Id, sectionOutcomes).addUint32(position)
			if storedID, outcome, expiry := m.batch.decodeOutcome(key, m.batch.get(key)); bytes.Equal(storedID, requestID) {
				return outcome, expiry
			}
		}
	}
	return nil, 0
}

// newSlotReader returns outcomeIndex.getSlot for the index of g, wherever that is kept.
func (m *machine) newSlotReader(g generation) func(slotIndex int) uint32 {
	if g.index != nil {
		return g.index.getSlot
	}
	const slotsPerPage = sectionPageBytes / indexSlotBytes
	var page outcomeIndex
	pageIndex := -1
	return func(slotIndex int) uint32 {
		if slotIndex/slotsPerPage != pageIndex {
			pageIndex = slotIndex / slotsPerPage
			page = m.batch.get(makeSectionPrefix(g.Id, sectionIndex).addUint32(uint32(pageIndex)))
		}
		if slotIndex%slotsPerPage >= len(page)/indexSlotBytes {
			m.batch.recordError(fmt.Errorf("index of generation %d lacks slot %d", g.Id, slotIndex))
			return 0
		}
		return page.getSlot(slotIndex % slotsPerPage)
	}
}

func (r *reader) decodeOutcome(key, value []byte) (requestID []byte, outcome *protocol.Outcome, expiryLogTime int64) {
	d := decoder{remaining: value}
	requestID, outcome, expiryLogTime = d.readFixed(protocol.RequestIDBytes), &protocol.Outcome{}, int64(d.readUvarint())
	r.checkRow(key, d.err)
	r.checkRow(key, outcome.UnmarshalVT(d.remaining))
	return requestID, outcome, expiryLogTime
}

func (m *machine) storeOutcome(request *protocol.Request, outcome *protocol.Outcome) {
	expiry := request.DeadlineLogTime
	if request.HasIdempotencyToken {
		expiry = max(expiry, m.logTime+protocol.IdempotencyRetention.Milliseconds())
	}
	open, b := &m.generations[len(m.generations)-1], m.batch
	b.scratch = b.appendRecord(binary.AppendUvarint(append(b.scratch[:0], request.Id...), uint64(expiry)), outcome)
	b.set(makeSectionPrefix(open.Id, sectionOutcomes).addUint32(open.OutcomeCount), b.scratch)
	open.addRequest(request.Id, open.OutcomeCount)
	open.ExpiryLogTime = max(open.ExpiryLogTime, expiry)
	if open.OutcomeCount++; open.OutcomeCount == m.limits.outcomesPerGeneration {
		m.sealGeneration(open)
	}
}

// sealGeneration stores the filter and the index of the open generation, so that a restart need not scan its outcomes,
// and opens the next one.
func (m *machine) sealGeneration(open *generation) {
	m.writeSection(open.Id, sectionFilter, open.filter)
	m.writeSection(open.Id, sectionIndex, open.index)
	open.index = nil
	m.batch.setRecord(newKey(tableGeneration).addUint32(open.Id), open.Generation)
	m.state.OpenGeneration = &metadatapb.Generation{Id: open.Id + 1}
	m.addOpenGeneration()
}

func (m *machine) writeSection(generationID uint32, section byte, content []byte) {
	var pageIndex uint32
	for page := range slices.Chunk(content, sectionPageBytes) {
		m.batch.set(makeSectionPrefix(generationID, section).addUint32(pageIndex), page)
		pageIndex++
	}
}

func (m *machine) removeExpiredGenerations() {
	m.generations = slices.DeleteFunc(m.generations, func(g generation) bool {
		isExpired := g.ExpiryLogTime < m.logTime && g.Generation != m.state.OpenGeneration
		if isExpired {
			m.batch.delete(newKey(tableGeneration).addUint32(g.Id))
			m.batch.deletePrefix(newKey(tableOutcome).addUint32(g.Id))
		}
		return isExpired
	})
}
