package metadata

import (
	"bytes"
	"iter"

	"github.com/cockroachdb/pebble/v2"
)

// reader reads rows through one Pebble iterator, and so at one applied index. On an indexed batch it also sees the
// batch's writes.
//
// A failed read looks like an absent row and sets err. Whoever creates a reader must discard everything computed from
// it if close returns an error; readStore and batch.commit do, so that a corrupt table never becomes "not found".
type reader struct {
	source   pebble.Reader
	iterator *pebble.Iterator
	// flushed, if it is set, was acquired before the iterator opened.
	flushed *flushedView
	// scratch holds a value from flushed, or the limit of a seek.
	scratch []byte
	// skipsMemtables restricts the reader to what is durable.
	skipsMemtables bool
	// visitKey, if it is set, sees the deleted keys of a scan too. It returns false.
	visitKey func(key []byte) bool
	// slots restricts listings.
	slots slotFilter
	// isUnbounded is true while the iterator is ready for point lookups.
	isUnbounded bool
	err         error
	// isUnreadable is true if Pebble could not read its files.
	isUnreadable bool
}

func (r *reader) RecordError(err error) {
	if r.err == nil {
		r.err = err
	}
}

func (r *reader) recordStorageError(err error) {
	r.isUnreadable = r.isUnreadable || err != nil && r.err == nil
	r.RecordError(err)
}

// setBounds restricts the iterator to [start, end) and reports whether it is usable.
func (r *reader) setBounds(start, end []byte) bool {
	if r.err != nil {
		return false
	}
	options := pebble.IterOptions{
		LowerBound: start, UpperBound: end, OnlyReadGuaranteedDurable: r.skipsMemtables, SkipPoint: r.visitKey,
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
		r.recordStorageError(r.iterator.Error())
		return nil
	}
	value, err := r.iterator.ValueAndErr()
	if err != nil {
		r.recordStorageError(err)
		return nil
	}
	if value == nil {
		return []byte{}
	}
	return value
}

// Get returns the value of key, or nil if there is no such row. The value is valid until the next read.
func (r *reader) Get(key []byte) []byte {
	if r.err != nil || !r.isUnbounded && !r.setBounds(nil, nil) {
		return nil
	}
	if value, isKnown := r.flushed.get(key, r.scratch[:0]); isKnown {
		r.scratch = value
		return value
	}
	// SeekPrefixGE would load whole Bloom filters, for which the block cache has no room.
	r.scratch = append(append(r.scratch[:0], key...), 0)
	key = r.scratch[:len(key)]
	isValid := r.iterator.SeekGEWithLimit(key, r.scratch) == pebble.IterValid
	return r.getValue(isValid && bytes.Equal(r.iterator.Key(), key))
}

// ScanRange yields the rows in [start, end). Keys and values are valid for one iteration, and the loop body must not
// read through r.
func (r *reader) ScanRange(start, end []byte) iter.Seq2[[]byte, []byte] {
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

// close releases the iterator and returns the first error of any operation.
func (r *reader) close() error {
	if r.iterator != nil {
		r.RecordError(r.iterator.Close())
		r.iterator, r.isUnbounded = nil, false
	}
	return r.err
}
