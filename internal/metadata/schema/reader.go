package schema

import (
	"bytes"
	"fmt"
	"iter"
)

// Reader reads rows at one applied index. A failed read looks like an absent row and is recorded. Whoever creates a
// Reader discards everything that was computed from it after an error, so its users need not check each read.
type Reader interface {
	// Get returns the value of key, or nil if there is no such row. The value is valid until the next read.
	Get(key []byte) []byte
	// ScanRange yields the rows in [start, end). Keys and values are valid for one iteration, and the loop body must
	// not read through the same Reader.
	ScanRange(start, end []byte) iter.Seq2[[]byte, []byte]
	// RecordError keeps err if it is the first that is not nil.
	RecordError(err error)
}

// Record is a row value in protobuf encoding.
type Record interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
}

// CheckRow records err, the result of decoding the row at key, and reports whether it is nil.
func CheckRow(r Reader, key []byte, err error) bool {
	if err != nil {
		r.RecordError(fmt.Errorf("row %q: %w", string(key), err))
	}
	return err == nil
}

// GetRecord decodes the value of key into result and reports whether the row exists.
func GetRecord(r Reader, key []byte, result Record) bool {
	value := r.Get(key)
	return value != nil && CheckRow(r, key, result.UnmarshalVT(value))
}

// ScanPrefix is Reader.ScanRange for the keys that start with prefix.
func ScanPrefix(r Reader, prefix []byte) iter.Seq2[[]byte, []byte] {
	return r.ScanRange(prefix, MakePrefixEnd(prefix))
}

// FindFirstRow returns a copy of the first row in [start, end), or nil.
func FindFirstRow(r Reader, start, end []byte) (key, value []byte) {
	for key, value := range r.ScanRange(start, end) {
		return bytes.Clone(key), bytes.Clone(value)
	}
	return nil, nil
}

// DecodeRecords yields the values of rows, a scan of r, as new messages of type T.
func DecodeRecords[T any, P interface {
	*T
	Record
}](r Reader, rows iter.Seq2[[]byte, []byte]) iter.Seq[*T] {
	return func(yield func(*T) bool) {
		for key, value := range rows {
			result := new(T)
			if !CheckRow(r, key, P(result).UnmarshalVT(value)) || !yield(result) {
				return
			}
		}
	}
}
