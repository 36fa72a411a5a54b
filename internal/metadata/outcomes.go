package metadata

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zalvora/zalstore/internal/metadata/metadatapb"
	"github.com/zalvora/zalstore/internal/protocol"
)

// filterPageBytes keeps the rows of a stored filter near the size of a table block.
const filterPageBytes = 32 << 10

// generation is a group of consecutive request outcomes (R5). Its rows have a key range of their own, so compactions
// stop rewriting them once it is sealed, and one range tombstone removes them all. Its filter answers the usual
// question, "has this new request an outcome?", from memory.
type generation struct {
	*metadatapb.Generation
	filter outcomeFilter
}

// loadGenerations reads the filters of the sealed generations, and rebuilds that of the open one.
func (m *machine) loadGenerations(r *reader) {
	sealed := slices.Collect(decodeRecords[metadatapb.Generation](r, r.scanPrefix(newKey(tableGeneration))))
	for _, description := range sealed {
		filter, byteCount := m.addGeneration(description), 0
		for _, page := range r.scanPrefix(makeFilterPrefix(description.Id)) {
			byteCount += copy(filter[byteCount:], page)
		}
		if byteCount != len(filter) {
			r.recordError(fmt.Errorf("filter of generation %d has %d bytes, expected %d", description.Id, byteCount, len(filter)))
		}
	}
	filter, prefix := m.addGeneration(m.state.OpenGeneration), makeOutcomeKey(m.state.OpenGeneration.Id, nil)
	for key := range r.scanPrefix(prefix) {
		probe := newFilterProbe(key[len(prefix):])
		filter.add(&probe)
	}
}

func (m *machine) addGeneration(description *metadatapb.Generation) outcomeFilter {
	filter := newOutcomeFilter(m.limits.outcomesPerGeneration)
	m.generations = append(m.generations, generation{description, filter})
	return filter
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
		key := makeOutcomeKey(g.Id, requestID)
		if value := m.batch.get(key); value != nil {
			return m.batch.decodeOutcome(key, value)
		}
	}
	return nil, 0
}

func (r *reader) decodeOutcome(key, value []byte) (outcome *protocol.Outcome, expiryLogTime int64) {
	d := decoder{remaining: value}
	outcome, expiryLogTime = &protocol.Outcome{}, int64(d.readUvarint())
	r.checkRow(key, d.err)
	r.checkRow(key, outcome.UnmarshalVT(d.remaining))
	return outcome, expiryLogTime
}

func (m *machine) storeOutcome(request *protocol.Request, outcome *protocol.Outcome) {
	expiry := request.DeadlineLogTime
	if request.HasIdempotencyToken {
		expiry = max(expiry, m.logTime+protocol.IdempotencyRetention.Milliseconds())
	}
	open, b := m.generations[len(m.generations)-1], m.batch
	b.scratch = b.appendRecord(binary.AppendUvarint(b.scratch[:0], uint64(expiry)), outcome)
	b.set(makeOutcomeKey(open.Id, request.Id), b.scratch)
	probe := newFilterProbe(request.Id)
	open.filter.add(&probe)
	open.ExpiryLogTime = max(open.ExpiryLogTime, expiry)
	if open.OutcomeCount++; open.OutcomeCount == m.limits.outcomesPerGeneration {
		m.sealGeneration(open)
	}
}

// sealGeneration stores the filter of the open generation, so that a restart need not scan its outcomes, and opens the
// next one.
func (m *machine) sealGeneration(open generation) {
	var pageIndex uint32
	for page := range slices.Chunk(open.filter, filterPageBytes) {
		m.batch.set(makeFilterPrefix(open.Id).addUint32(pageIndex), page)
		pageIndex++
	}
	m.batch.setRecord(newKey(tableGeneration).addUint32(open.Id), open.Generation)
	m.state.OpenGeneration = &metadatapb.Generation{Id: open.Id + 1}
	m.addGeneration(m.state.OpenGeneration)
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
