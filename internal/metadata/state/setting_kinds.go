package state

import (
	"encoding/binary"
	"iter"

	"github.com/zalvora/zalstore/internal/metadata/metadatapb"
	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

// Cells exchange settings as records, both for one change and to fill a new or restored cell (R32). A command of
// scopeSetting names the record that it changes, and needs no further code to reach every cell.

// The first byte of a record's key selects its kind. Records are installed in key order, so a bucket precedes what
// belongs to it.
const (
	// (access key ID) -> protocol.AccessKey
	settingAccessKey = 'a'
	// SettingBucket is (bucket name) -> protocol.Bucket, with every field that the message has.
	SettingBucket = 'b'
	// () -> protocol.CellState.ClosedBucket
	settingClosedBucket = 'c'
	// SettingDataKey is () -> the big-endian generation of the data key.
	SettingDataKey = 'g'
	// (bucket name) -> protocol.Lifecycle without its revision
	settingLifecycle = 'l'
	// (bucket name) -> protocol.Feed with its limits and its shared ID
	settingFeed = 'n'
	// (target name) -> protocol.NotificationTarget
	settingTarget = 't'
)

// settingKind maps between the rows of a cell and the records of one kind.
type settingKind struct {
	prefix byte
	// isNamedAfterBucket makes reads of the bucket's configuration wait for the delivery of a change.
	isNamedAfterBucket bool
	// hasSecret keeps the values out of dumps.
	hasSecret bool
	// scan yields the names, from firstName on in ascending order, and the values. It may read through r only before the
	// first one.
	scan func(r schema.Reader, firstName string) iter.Seq2[string, []byte]
	// decode checks a value, and returns the function that installs it.
	decode func(name string, value []byte) (installSetting, error)
	// remove is nil if the setting is kept although the sender lacks it.
	remove func(m *Machine, name string)
}

// installSetting stores a record. isCommanded tells a client's change from a copy of the current value.
type installSetting func(m *Machine, isCommanded bool)

// settingKinds is in ascending prefix.
var settingKinds = []settingKind{
	{
		prefix: settingAccessKey, hasSecret: true, decode: decodeAccessKeySetting, remove: (*Machine).removeAccessKey,
		scan: scanTableAsSettings(schema.TableAccessKey, func(key *protocol.AccessKey) schema.Record { return key }),
	},
	{
		prefix: SettingBucket, isNamedAfterBucket: true, decode: decodeBucketSetting, remove: (*Machine).removeBucket,
		scan: scanTableAsSettings(schema.TableBucket, func(b *metadatapb.Bucket) schema.Record { return b.Description }),
	},
	{
		prefix: settingClosedBucket,
		scan:   scanSingleSetting(func(r schema.Reader) []byte { return []byte(schema.GetCellState(r).ClosedBucket) }),
		decode: func(_ string, value []byte) (installSetting, error) {
			return func(m *Machine, _ bool) { m.closeBucket(string(value)) }, protocol.ValidateBucketName(string(value))
		},
		remove: func(m *Machine, _ string) { m.closeBucket("") },
	},
	{
		prefix: SettingDataKey, decode: decodeDataKeySetting,
		scan: scanSingleSetting(func(r schema.Reader) []byte {
			return binary.BigEndian.AppendUint32(nil, schema.GetState(r).DataKeyGeneration)
		}),
	},
	{
		prefix: settingLifecycle, isNamedAfterBucket: true, decode: decodeLifecycleSetting,
		scan: scanTableAsSettings(schema.TableLifecycle, func(stored *protocol.Lifecycle) schema.Record {
			stored.Revision = 0
			return stored
		}),
		remove: removeFromBucket((*Machine).removeLifecycle),
	},
	{
		prefix: settingFeed, isNamedAfterBucket: true, decode: decodeFeedSetting,
		remove: removeFromBucket((*Machine).removeFeed),
		scan:   scanTableAsSettings(schema.TableFeed, selectSharedFeed),
	},
	{
		prefix: settingTarget, hasSecret: true, decode: decodeTargetSetting, remove: (*Machine).removeTarget,
		scan: scanTableAsSettings(schema.TableTarget, func(t *protocol.NotificationTarget) schema.Record { return t }),
	},
}

// removeFromBucket returns a settingKind.remove for a record whose bucket may have been removed with it.
func removeFromBucket(remove func(*Machine, *bucket)) func(*Machine, string) {
	return func(m *Machine, name string) {
		if b := m.buckets.byName[name]; b != nil {
			remove(m, b)
		}
	}
}

// findSettingKind returns nil if key has no known prefix.
func findSettingKind(key []byte) *settingKind {
	for index := range settingKinds {
		if len(key) > 0 && key[0] == settingKinds[index].prefix {
			return &settingKinds[index]
		}
	}
	return nil
}

// RemoveSecretSettings clears the values in page that contain a secret, or may. page may be nil.
func RemoveSecretSettings(page *protocol.SettingsPage) {
	for _, record := range page.GetRecords() {
		if kind := findSettingKind(record.Key); kind == nil || kind.hasSecret {
			record.Value = nil
		}
	}
}

// MakeSettingKey returns the key of the record with name.
func MakeSettingKey(prefix byte, name string) []byte {
	return append([]byte{prefix}, name...)
}

// ListBucketSettingKeys returns the keys of the records that a bucket can have.
func ListBucketSettingKeys(bucketName string) (keys [][]byte) {
	for _, kind := range settingKinds {
		if kind.isNamedAfterBucket {
			keys = append(keys, MakeSettingKey(kind.prefix, bucketName))
		}
	}
	return keys
}

// nameBucketSetting returns a rule.settingKey for a command that changes a record of its bucket.
func nameBucketSetting[T interface{ GetBucket() string }](prefix byte) func(T) []byte {
	return func(message T) []byte { return MakeSettingKey(prefix, message.GetBucket()) }
}

// nameSingleSetting returns a rule.settingKey for a kind with one record.
func nameSingleSetting[T any](prefix byte) func(T) []byte {
	return func(T) []byte { return MakeSettingKey(prefix, "") }
}

// scanTableAsSettings returns a settingKind.scan for a table whose keys are the names.
func scanTableAsSettings[T any, P interface {
	*T
	schema.Record
}](table byte, selectShared func(P) schema.Record) func(schema.Reader, string) iter.Seq2[string, []byte] {
	return func(r schema.Reader, firstName string) iter.Seq2[string, []byte] {
		return func(yield func(string, []byte) bool) {
			start, end := schema.NewKey(table).AddString(firstName), schema.MakePrefixEnd(schema.NewKey(table))
			for key, encoded := range r.ScanRange(start, end) {
				row := P(new(T))
				if !schema.CheckRow(r, key, row.UnmarshalVT(encoded)) {
					return
				}
				value, err := appendRecord([]byte{}, selectShared(row))
				if !schema.CheckRow(r, key, err) || !yield(string(key[1:]), value) {
					return
				}
			}
		}
	}
}

// scanSingleSetting returns a settingKind.scan for one record without a name, which is absent if its value is empty.
func scanSingleSetting(getValue func(schema.Reader) []byte) func(schema.Reader, string) iter.Seq2[string, []byte] {
	return func(r schema.Reader, firstName string) iter.Seq2[string, []byte] {
		return func(yield func(string, []byte) bool) {
			if value := getValue(r); firstName == "" && len(value) > 0 {
				yield("", value)
			}
		}
	}
}
