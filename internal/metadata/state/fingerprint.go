package state

import (
	"github.com/zeebo/xxh3"

	"github.com/zalvora/zalstore/internal/metadata/metadatapb"
	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

// sampleIntervalMillis is the log time between two samples. The log alone selects their entries, so coordinators have
// samples at common indexes however they batch.
const sampleIntervalMillis = 1000

// Fingerprint adds up a hash of the whole logical state, in any order of calls (R19).
type Fingerprint struct {
	Sum    uint64
	buffer []byte
}

// AddState adds the state row, and with it the sums of all other rows.
func (f *Fingerprint) AddState(row *metadatapb.State) {
	logical := row.CloneVT()
	logical.AppliedIndex, logical.AppliedTerm, logical.Group = 0, 0, nil // They are current only between batches.
	f.addRecord(logical, schema.TableState)
}

// AddInDoubt adds a transaction that is in doubt.
func (f *Fingerprint) AddInDoubt(prepare *protocol.Prepare) {
	f.addRecord(prepare, schema.TableDelta)
}

// AddCounters adds the counters of a volume.
func (f *Fingerprint) AddCounters(id protocol.VolumeID, counters *schema.VolumeCounters) {
	f.buffer = counters.AppendTo(f.buffer[:0], id)
	f.Sum += xxh3.HashSeed(f.buffer, schema.TableVolume)
}

func (f *Fingerprint) addRecord(record schema.Record, seed uint64) {
	f.buffer, _ = appendRecord(f.buffer[:0], record) // The generated encoders do not fail.
	f.Sum += xxh3.HashSeed(f.buffer, seed)
}

// takeSample records the fingerprint after the entry at index, if it is the first in its second of log time.
func (m *Machine) takeSample(index uint64, previousLogTime int64) {
	if !m.batch.isSumming() || m.logTime/sampleIntervalMillis == previousLogTime/sampleIntervalMillis {
		return
	}
	m.buckets.writeObjectCounts()
	var fingerprint Fingerprint
	fingerprint.AddState(m.state)
	for _, prepare := range m.transactions.inDoubt {
		fingerprint.AddInDoubt(prepare)
	}
	for _, v := range m.volumes.all {
		fingerprint.AddCounters(v.description.VolumeId, &v.counters)
	}
	m.samples = append(m.samples, &protocol.StateSample{Index: index, Fingerprint: fingerprint.Sum})
}
