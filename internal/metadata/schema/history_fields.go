package schema

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/zeebo/xxh3"
)

// historyFields records what the remaining versions of a key do not show. It is zero before cluster version 2 and in
// a bucket without versioning. Its layout is:
//
//	uvarint     1 + AbsentSinceUnixMillis if IsFirstVersion, or 0
//	version ID  ChangeID, if it is set
//	uvarint     ChangedUnixMillis, if ChangeID is set
//	uvarints    HiddenUnixMillis, which needs a ChangeID
type historyFields struct {
	// IsFirstVersion and AbsentSinceUnixMillis are those of protocol.Object.
	IsFirstVersion        bool
	AbsentSinceUnixMillis int64
	// ChangeID is protocol.Object.ChangeId.
	ChangeID VersionID
	// ChangedUnixMillis is the date of that change.
	ChangedUnixMillis int64
	// HiddenUnixMillis is protocol.Object.HiddenUnixMs. Copies of a row share it, so it is never modified.
	HiddenUnixMillis []int64
}

// maxHiddenDates is odd, so that the first date of a truncated list is a promotion.
const maxHiddenDates = 2*16 + 1

// AddHiddenInterval records a promotion.
func (h *historyFields) AddHiddenInterval(noncurrentUnixMillis, promotedUnixMillis int64) {
	dates := append(slices.Clip(h.HiddenUnixMillis), noncurrentUnixMillis, promotedUnixMillis)
	h.HiddenUnixMillis = dates[max(len(dates)-maxHiddenDates, 0):]
}

// HasChanged reports whether ChangeID is set.
func (h *historyFields) HasChanged() bool {
	return h.ChangeID != VersionID{}
}

func (h *historyFields) hasHistory() bool {
	return h.IsFirstVersion || h.HasChanged()
}

// appendHistoryField appends the optional field, or nothing for the zero value.
func (h *historyFields) appendHistoryField(buffer []byte) []byte {
	if !h.hasHistory() {
		return buffer
	}
	var flag uint64
	if h.IsFirstVersion {
		flag = 1 + uint64(h.AbsentSinceUnixMillis)
	}
	value := binary.AppendUvarint(make([]byte, 0, 6*binary.MaxVarintLen64), flag)
	if h.HasChanged() {
		value = binary.AppendUvarint(appendVersionID(value, h.ChangeID), uint64(h.ChangedUnixMillis))
	}
	for _, unixMillis := range h.HiddenUnixMillis {
		value = binary.AppendUvarint(value, uint64(unixMillis))
	}
	return appendOptionalField(buffer, tagHistory, value)
}

func (h *historyFields) decodeHistoryField(value []byte) (isValid bool) {
	d := decoder{remaining: value}
	flag := d.readUvarint()
	h.IsFirstVersion, h.AbsentSinceUnixMillis = flag > 0, int64(max(flag, 1)-1)
	if len(d.remaining) > 0 {
		h.ChangeID, h.ChangedUnixMillis = d.readVersionID(), int64(d.readUvarint())
	}
	for d.err == nil && len(d.remaining) > 0 && len(h.HiddenUnixMillis) < maxHiddenDates {
		h.HiddenUnixMillis = append(h.HiddenUnixMillis, int64(d.readUvarint()))
	}
	return d.err == nil && len(d.remaining) == 0 && flag <= math.MaxInt64
}

// GetRevision returns protocol.Object.Revision.
func (o *ObjectRow) GetRevision() uint64 {
	return xxh3.HashSeed(binary.BigEndian.AppendUint64(nil, o.GetVersion()), o.ChangeID.Counter)
}
