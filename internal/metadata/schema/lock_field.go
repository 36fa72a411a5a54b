package schema

import (
	"encoding/binary"

	"github.com/zalvora/zalstore/internal/protocol"
)

// Lock is the Object Lock of a version (R34). The zero value protects nothing and is not stored. Its layout is:
//
//	uvarint  Mode << 1 | 1 if HasLegalHold
//	uvarint  RetainUntilUnixMillis
type Lock struct {
	RetainUntilUnixMillis int64
	Mode                  protocol.RetentionMode
	HasLegalHold          bool
}

// NewLock accepts a nil message.
func NewLock(message *protocol.ObjectLock) Lock {
	return Lock{message.GetRetainUntilUnixMs(), message.GetMode(), message.GetHasLegalHold()}
}

// ToMessage returns nil for the zero value.
func (l Lock) ToMessage() *protocol.ObjectLock {
	if l == (Lock{}) {
		return nil
	}
	return &protocol.ObjectLock{Mode: l.Mode, RetainUntilUnixMs: l.RetainUntilUnixMillis, HasLegalHold: l.HasLegalHold}
}

// IsRetained reports whether the retention lasts beyond nowUnixMillis.
func (l Lock) IsRetained(nowUnixMillis int64) bool {
	return l.Mode != protocol.RetentionMode_RETENTION_NONE && l.RetainUntilUnixMillis > nowUnixMillis
}

// IsProtected reports whether the version has a legal hold, or is retained at nowUnixMillis.
func (l Lock) IsProtected(nowUnixMillis int64) bool {
	return l.HasLegalHold || l.IsRetained(nowUnixMillis)
}

// appendField appends the optional field, or nothing for the zero value.
func (l Lock) appendField(buffer []byte) []byte {
	if l == (Lock{}) {
		return buffer
	}
	value := append(make([]byte, 0, 1+binary.MaxVarintLen64), byte(l.Mode)<<1)
	if l.HasLegalHold {
		value[0] |= 1
	}
	return appendOptionalField(buffer, tagLock, binary.AppendUvarint(value, uint64(l.RetainUntilUnixMillis)))
}

func (l *Lock) decodeField(value []byte) (isValid bool) {
	d := decoder{remaining: value}
	flags := d.readUvarint()
	l.Mode, l.HasLegalHold = protocol.RetentionMode(flags>>1), flags&1 != 0
	l.RetainUntilUnixMillis = int64(d.readUvarint())
	return d.err == nil && len(d.remaining) == 0 && flags>>1 <= uint64(protocol.RetentionMode_RETENTION_COMPLIANCE)
}
