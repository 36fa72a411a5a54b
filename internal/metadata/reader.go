package metadata

import (
	"fmt"
	"iter"

	"github.com/cockroachdb/pebble/v2"
)

// record is a row value in protobuf encoding.
type record interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
}

// reader reads rows through one Pebble iterator, and so at one applied index. On an indexed batch it also sees the
// batch's writes.
//
// A failed read looks like an absent row and sets err. Whoever creates a reader must discard everything computed from
// it if close returns an error; readStore and batch.commit do, so that a corrupt table never becomes "not found".
type reader struct {
	source   pebble.Reader
	iterator *pebble.Iterator
	// skipsMemtables restricts the reader to what is durable.
	skipsMemtables bool
	// isUnbounded is true while the iterator is ready for point lookups.
	isUnbounded bool
	err         error
}

func (r *reader) recordError(err error) {
	if r.err == nil {
		r.err = err
	}
}

// checkRow records err, the result of decoding the row at key, and reports whether it is nil.
func (r *reader) checkRow(key []byte, err error) bool {
	if err != nil {
		r.recordError(fmt.Errorf("row %q: %w", string(key), err))
	}
	return err == nil
}

// setBounds restricts the iterator to [start, end) and reports whether it is usable.
func (r *reader) setBounds(start, end []byte) bool {
	if r.err != nil {
		return false
	}
	// Most lookups are for absent keys, which only the bottom level's filters keep off the disk.
	options := pebble.IterOptions{
		LowerBound: start, UpperBound: end, UseL6Filters: true, OnlyReadGuaranteedDurable: r.skipsMemtables,
	}
	if r.iterator == nil {
		initialOptions := options // Only this copy escapes to the heap.
		r.iterator, r.err = r.source.NewIter(&initialOptions)
	} else {
		r.iterator.SetOptions(&options)
	}
	r.isUnbounded = start == nil && end == nil
	return r.err == nil
}

// getValue returns the value at the iterator if isValid, the result of positioning it, is true, and otherwise nil.
func (r *reader) getValue(isValid bool) []byte {
	if !isValid {
		r.recordError(r.iterator.Error())
		return nil
	}
	value, err := r.iterator.ValueAndErr()
	if err != nil {
		r.recordError(err)
		return nil
	}
	if value == nil {
		return []byte{}
	}
	return value
}

// get returns the value of key, or nil if there is no such row. The value is valid until the next read.
func (r *reader) get(key []byte) []byte {
	if r.err != nil || !r.isUnbounded && !r.setBounds(nil, nil) {
		return nil
	}
	return r.getValue(r.iterator.SeekPrefixGE(key))
}

// getRecord decodes the value of key into result and reports whether the row exists.
func (r *reader) getRecord(key []byte, result record) bool {
	value := r.get(key)
	return value != nil && r.checkRow(key, result.UnmarshalVT(value))
}

// scanRange yields the rows in [start, end). Keys and values are valid for one iteration, and the loop body must not
// read through r.
func (r *reader) scanRange(start, end []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		if !r.setBounds(start, end) {
			return
		}
		value := r.getValue(r.iterator.First())
		for value != nil && yield(r.iterator.Key(), value) && r.err == nil {
			value = r.getValue(r.iterator.Next())
		}
	}
}

func (r *reader) scanPrefix(prefix []byte) iter.Seq2[[]byte, []byte] {
	return r.scanRange(prefix, makePrefixEnd(prefix))
}

// decodeRecords yields the values of rows, a scan of r, as new messages of type T.
func decodeRecords[T any, P interface {
	*T
	record
}](r *reader, rows iter.Seq2[[]byte, []byte]) iter.Seq[*T] {
	return func(yield func(*T) bool) {
		for key, value := range rows {
			result := new(T)
			if !r.checkRow(key, P(result).UnmarshalVT(value)) || !yield(result) {
				return
			}
		}
	}
}

// close releases the iterator and returns the first error of any operation.
func (r *reader) close() error {
	if r.iterator != nil {
		r.recordError(r.iterator.Close())
		r.iterator, r.isUnbounded = nil, false
	}
	return r.err
}
