package schema

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// historyFields records what the remaining versions of a key do not show. It is zero before cluster version 2 and in
// a bucket without versioning. Its layout is:
//
//	uvarint     1 if IsFirstVersion
//	version ID  ChangeID, if it is set
//	uvarint     ChangedUnixMillis, if ChangeID is set
//	2 uvarints  HiddenSinceUnixMillis and HiddenUntilUnixMillis, if they are not 0
type historyFields struct {
	// IsFirstVersion is protocol.Object.IsFirstVersion.
	IsFirstVersion bool
	// ChangeID is protocol.Object.ChangeId.
	ChangeID VersionID
	// ChangedUnixMillis is the date of that change.
	ChangedUnixMillis int64
	// HiddenSinceUnixMillis and HiddenUntilUnixMillis are those of protocol.Object.
	HiddenSinceUnixMillis, HiddenUntilUnixMillis int64
}

// HasChanged reports whether ChangeID is set.
func (h *historyFields) HasChanged() bool {
	return h.ChangeID != VersionID{}
}

// appendHistoryField appends the optional field, or nothing for the zero value.
func (h *historyFields) appendHistoryField(buffer []byte) []byte {
	if *h == (historyFields{}) {
		return buffer
	}
	value := make([]byte, 1, 6*binary.MaxVarintLen64)
	if h.IsFirstVersion {
		value[0] = 1
	}
	if h.HasChanged() {
		value = binary.AppendUvarint(appendVersionID(value, h.ChangeID), uint64(h.ChangedUnixMillis))
	}
	if h.HiddenSinceUnixMillis != 0 {
		value = binary.AppendUvarint(value, uint64(h.HiddenSinceUnixMillis))
		value = binary.AppendUvarint(value, uint64(h.HiddenUntilUnixMillis))
	}
	return appendOptionalField(buffer, tagHistory, value)
}

func (h *historyFields) decodeHistoryField(value []byte) (isValid bool) {
	d := decoder{remaining: value}
	flag := d.readUvarint()
	h.IsFirstVersion = flag == 1
	if len(d.remaining) > 0 {
		h.ChangeID, h.ChangedUnixMillis = d.readVersionID(), int64(d.readUvarint())
	}
	if len(d.remaining) > 0 {
		h.HiddenSinceUnixMillis, h.HiddenUntilUnixMillis = int64(d.readUvarint()), int64(d.readUvarint())
	}
	return d.err == nil && len(d.remaining) == 0 && flag <= 1
}

// GetRevision returns protocol.Object.Revision.
func (o *ObjectRow) GetRevision() uint64 {
	return xxh3.HashSeed(binary.BigEndian.AppendUint64(nil, o.GetVersion()), o.ChangeID.Counter)
}
