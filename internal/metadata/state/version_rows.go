package state

import (
	"github.com/zalvora/zalstore/internal/metadata/schema"
)

// Every change of an object row passes through replaceVersionRows, which derives the row's table and the key's index
// row from the row itself.

// getVersions returns the versions of name, which are valid until the next change of one of them.
func (m *Machine) getVersions(name ObjectName) schema.KeyVersions {
	var index schema.VersionIndexRow
	if m.buckets.byName[name.Bucket].hasVersioning() {
		index = m.versionIndexes.get(name)
	}
	return schema.KeyVersions{
		Reader: m.batch, Bucket: name.Bucket, Key: name.Key, Current: m.objects.get(name), Index: index, HasIndex: true,
	}
}

// replaceVersion is replaceVersionRows that also maintains the usage of b and the removed dates.
func (m *Machine) replaceVersion(b *bucket, key string, previous, next *schema.ObjectRow) {
	m.countVersion(b, key, previous, -1)
	m.countVersion(b, key, next, +1)
	name := ObjectName{b.Description.Name, key}
	if next.Kind == schema.ObjectAbsent {
		m.recordRemovedDate(name, previous)
	}
	m.replaceVersionRows(name, previous, next)
}

func (m *Machine) countVersion(b *bucket, key string, version *schema.ObjectRow, sign int64) {
	if version.Kind == schema.ObjectAbsent {
		return
	}
	switch usage := m.buckets.changeUsage(b); {
	case version.IsDeleteMarker:
		usage.DeleteMarkerCount += uint64(sign)
	case version.IsLatest():
		usage.ObjectCount += uint64(sign)
		m.recordSizeChange(b, key, sign*version.GetSize())
	default:
		usage.NoncurrentCount += uint64(sign)
		usage.NoncurrentBytes += uint64(sign * version.GetSize())
	}
}

// replaceVersionRows removes the row of previous, which must be unmodified, and writes that of next. Either may be
// absent. It frees no content.
func (m *Machine) replaceVersionRows(name ObjectName, previous, next *schema.ObjectRow) {
	if next.Kind == schema.ObjectSingleChunk {
		checkChunk(m.batch, &next.Chunk)
	}
	m.trackVersion(name, previous, next)
	if next.IsCurrentObject() {
		m.objects.set(name, next)
	} else if previous.IsCurrentObject() {
		m.objects.set(name, &schema.ObjectRow{})
	}
	b := m.batch
	if previous.Kind != schema.ObjectAbsent && !previous.IsCurrentObject() {
		b.scratch = previous.AppendTo(b.scratch[:0])
		b.deleteKnown(schema.MakeVersionKey(name.Bucket, name.Key, previous.GetVersionID()), b.scratch)
		m.setIndexedID(name, previous, nil)
	}
	if next.Kind != schema.ObjectAbsent && !next.IsCurrentObject() {
		b.scratch = next.AppendTo(b.scratch[:0])
		b.replaceKnown(schema.MakeVersionKey(name.Bucket, name.Key, next.GetVersionID()), nil, b.scratch)
		m.setIndexedID(name, next, new(next.GetVersionID()))
	}
}

// setIndexedID sets those fields of the index row of name to id that stand for version, a row of schema.TableVersion.
func (m *Machine) setIndexedID(name ObjectName, version *schema.ObjectRow, id *schema.VersionID) {
	if !version.IsLatest() && !version.IsNullVersion() {
		return
	}
	index := m.versionIndexes.get(name)
	if version.IsLatest() {
		index.LatestMarker = id
	}
	if version.IsNullVersion() {
		index.NullVersion = id
	}
	m.versionIndexes.set(name, index)
}
