package state

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"

	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	// maxSettingsPageBytes is the size after which a page takes no further record.
	maxSettingsPageBytes = 64 << 10
	// maxSettingBytes exceeds the value of the largest record, that of a lifecycle.
	maxSettingBytes = defaultMaxListBytes + 1<<10
)

// scanSettings yields the records of a range in ascending key. The loop body must not read through r.
func scanSettings(r schema.Reader, keys *protocol.SettingRange) iter.Seq[*protocol.SettingRecord] {
	return func(yield func(*protocol.SettingRecord) bool) {
		start := keys.GetStart()
		for _, kind := range settingKinds {
			var firstName string
			if len(start) > 0 && start[0] == kind.prefix {
				firstName = string(start[1:])
			} else if !keys.ContainsKey([]byte{kind.prefix}) {
				continue
			}
			for name, value := range kind.scan(r, firstName) {
				key := MakeSettingKey(kind.prefix, name)
				if !keys.ContainsKey(key) || !yield(&protocol.SettingRecord{Key: key, Value: value}) {
					return
				}
			}
		}
	}
}

// ReadSettings returns the first page of the records in keys.
func ReadSettings(r schema.Reader, keys *protocol.SettingRange) *protocol.SettingsPage {
	return fillSettingsPage(keys, scanSettings(r, keys))
}

// DivideSettings returns the pages that replace all settings with records, which are in ascending key.
func DivideSettings(records []*protocol.SettingRecord) (pages []*protocol.SettingsPage) {
	for keys := new(protocol.SettingRange); ; {
		page := fillSettingsPage(keys, slices.Values(records))
		if pages, records = append(pages, page), records[len(page.Records):]; len(records) == 0 {
			return pages
		}
		keys = &protocol.SettingRange{Start: page.Range.End}
	}
}

// fillSettingsPage returns the first page of records, which are all that keys has.
func fillSettingsPage(keys *protocol.SettingRange, records iter.Seq[*protocol.SettingRecord]) *protocol.SettingsPage {
	page := &protocol.SettingsPage{Range: &protocol.SettingRange{Start: keys.GetStart(), End: keys.GetEnd()}}
	pageBytes := 0
	for record := range records {
		if pageBytes >= maxSettingsPageBytes {
			page.Range.End = record.Key
			break
		}
		page.Records, pageBytes = append(page.Records, record), pageBytes+record.SizeVT()
	}
	return page
}

func validateSettingsPage(page *protocol.SettingsPage) error {
	var previousKey []byte
	for _, record := range page.GetRecords() {
		if findSettingKind(record.Key) == nil {
			return fmt.Errorf("setting %.80q has no known kind", record.Key)
		}
		if !page.Range.ContainsKey(record.Key) || bytes.Compare(previousKey, record.Key) >= 0 {
			return fmt.Errorf("setting %.80q is out of order or outside the range of its page", record.Key)
		}
		if _, err := findSettingKind(record.Key).decode(string(record.Key[1:]), record.Value); err != nil {
			return fmt.Errorf("setting %.80q: %w", record.Key, err)
		}
		previousKey = record.Key
	}
	return nil
}

// installSettings makes the records in the range of a valid page equal to those of the page. It changes
// nothing if checkBucketReplacement refuses.
func (m *Machine) installSettings(page *protocol.SettingsPage, isCommanded bool) (isChanged bool, _ *protocol.Outcome) {
	nextValues, previousValues := map[string][]byte{}, map[string][]byte{}
	for _, record := range page.GetRecords() {
		nextValues[string(record.Key)] = record.Value
	}
	var removedKeys [][]byte
	for record := range scanSettings(m.readCurrentRows(), page.GetRange()) {
		nextValue, isKept := nextValues[string(record.Key)]
		if record.Key[0] == SettingBucket {
			var refusal *protocol.Outcome
			if isKept, refusal = checkBucketReplacement(m.buckets.byName[string(record.Key[1:])], nextValue); refusal != nil {
				return false, refusal
			}
		}
		if isKept {
			previousValues[string(record.Key)] = record.Value
		} else {
			removedKeys = append(removedKeys, record.Key)
		}
	}
	for _, key := range removedKeys {
		if kind := findSettingKind(key); kind.remove != nil {
			kind.remove(m, string(key[1:]))
			isChanged = true
		}
	}
	for _, record := range page.GetRecords() {
		// The removal of a bucket may have removed a record that was equal.
		if previous, isFound := previousValues[string(record.Key)]; !isFound || !bytes.Equal(previous, record.Value) ||
			len(removedKeys) > 0 {
			install, _ := findSettingKind(record.Key).decode(string(record.Key[1:]), record.Value) // It has been validated.
			install(m, isCommanded)
			isChanged = true
		}
	}
	return isChanged, nil
}

// readCurrentRows returns a reader that includes the rows which are otherwise written only at the end of the batch,
// except for those of objects. What Apply reads through it does not depend on where the batch began.
func (m *Machine) readCurrentRows() schema.Reader {
	m.buckets.writeObjectCounts()
	return currentStateReader{m.batch}
}

type currentStateReader struct{ *rowBatch }

func (r currentStateReader) Get(key []byte) []byte {
	if key[0] == schema.TableState {
		return r.appendRecord([]byte{}, r.state)
	}
	return r.rowBatch.Get(key)
}

// checkBucketReplacement tells whether b remains when its record gets nextValue, which is nil for none. It refuses a
// value under which versions of b would be unreachable.
func checkBucketReplacement(b *bucket, nextValue []byte) (isKept bool, refusal *protocol.Outcome) {
	if nextValue == nil {
		return false, checkBucketIsEmpty(b)
	}
	next := &protocol.Bucket{}
	_ = next.UnmarshalVT(nextValue) // It has been validated.
	if !b.Description.IsSameBucket(next) && !b.usage.HasVersions() {
		return false, nil
	}
	if b.hasVersioning() && next.Versioning == protocol.Versioning_VERSIONING_UNSET {
		return false, newRefusal(protocol.Code_BUCKET_VERSIONED, "bucket %q has versioning, which cannot be unset", next.Name)
	}
	return true, checkKeepsLock(b, next.Lock, next.Versioning)
}

func decodeAccessKeySetting(id string, value []byte) (installSetting, error) {
	accessKey := &protocol.AccessKey{}
	err := accessKey.UnmarshalVT(value)
	install := func(m *Machine, _ bool) {
		if !m.isRevoked(id) {
			m.storeAccessKey(accessKey)
		}
	}
	return install,
		cmp.Or(err, checkSettingName(accessKey.Id, id), validateAccessKey(&protocol.CreateAccessKey{AccessKey: accessKey}))
}

func decodeBucketSetting(name string, value []byte) (installSetting, error) {
	description := &protocol.Bucket{}
	err := description.UnmarshalVT(value)
	install := func(m *Machine, isCommanded bool) {
		if b := m.buckets.byName[name]; b == nil {
			m.addBucket(description)
		} else {
			keepSuspension(b.Description.Lock, description.Lock, isCommanded)
			b.Description = description
			m.batch.setRecord(schema.MakeBucketKey(name), b.Bucket)
		}
		m.installNotifications(m.buckets.byName[name])
		m.buckets.recordSettings(name)
	}
	return install, cmp.Or(err, checkSettingName(description.Name, name), protocol.ValidateBucketName(name))
}

func decodeLifecycleSetting(bucketName string, value []byte) (installSetting, error) {
	next := &protocol.Lifecycle{}
	err := next.UnmarshalVT(value)
	install := func(m *Machine, isCommanded bool) {
		if b := m.buckets.byName[bucketName]; b != nil {
			// Only a client ends a suspension.
			next.IsSuspended = next.IsSuspended || !isCommanded && b.lifecycle.GetIsSuspended()
			m.setLifecycle(&protocol.SetLifecycle{Bucket: bucketName, Lifecycle: next})
		}
	}
	return install, cmp.Or(err, protocol.ValidateLifecycleRules(next.Rules))
}

func decodeDataKeySetting(_ string, value []byte) (installSetting, error) {
	if len(value) != 4 {
		return nil, fmt.Errorf("data key generation has %d bytes, expected 4", len(value))
	}
	return func(m *Machine, _ bool) { m.RaiseDataKeyGeneration(binary.BigEndian.Uint32(value)) }, nil
}

func checkSettingName(actual, expected string) error {
	if actual != expected {
		return fmt.Errorf("value has the name %.64q, expected %.64q", actual, expected)
	}
	return nil
}
