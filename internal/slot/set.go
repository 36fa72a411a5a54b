package slot

import (
	"encoding/binary"
	"fmt"
	"iter"
	"math/bits"
	"strconv"
	"strings"
)

// Set is a set of slots. The zero value is empty, and sets are comparable with ==.
type Set [Count / 64]uint64

// NewRange returns the slots from first to last, inclusive.
func NewRange(first, last Number) Set {
	var set Set
	for number := first; number <= last; number++ {
		set.Add(number)
	}
	return set
}

// NewFullSet returns all slots.
func NewFullSet() Set {
	var set Set
	return set.Complement()
}

// DivideEqually returns the slots of the cell with cellIndex in a new cluster of cellCount cells, which divides them
// into ascending ranges.
func DivideEqually(cellIndex, cellCount int) Set {
	return NewRange(Number(cellIndex*Count/cellCount), Number((cellIndex+1)*Count/cellCount-1))
}

// Add inserts number.
func (s *Set) Add(number Number) {
	s[number/64] |= 1 << (number % 64)
}

// Contains reports whether number is in s.
func (s *Set) Contains(number Number) bool {
	return s[number/64]&(1<<(number%64)) != 0
}

// ContainsKey reports whether the slot of a key is in s.
func (s *Set) ContainsKey(bucket, key string) bool {
	return s.Contains(Compute(bucket, key))
}

// Len returns the number of slots in s.
func (s Set) Len() int {
	count := 0
	for _, word := range s {
		count += bits.OnesCount64(word)
	}
	return count
}

// IsEmpty reports whether s has no slot.
func (s Set) IsEmpty() bool {
	return s == Set{}
}

// Complement returns the slots that are not in s.
func (s Set) Complement() Set {
	for index := range s {
		s[index] = ^s[index]
	}
	return s
}

// Union returns the slots that are in s or in other.
func (s Set) Union(other Set) Set {
	for index := range s {
		s[index] |= other[index]
	}
	return s
}

// Intersect returns the slots that are in both s and other.
func (s Set) Intersect(other Set) Set {
	for index := range s {
		s[index] &= other[index]
	}
	return s
}

// Subtract returns the slots that are in s and not in other.
func (s Set) Subtract(other Set) Set {
	return s.Intersect(other.Complement())
}

// All yields the slots of s in ascending order.
func (s Set) All() iter.Seq[Number] {
	return func(yield func(Number) bool) {
		for index, word := range s {
			for ; word != 0; word &= word - 1 {
				if !yield(Number(index*64 + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}

// Ranges yields the first and last slot of each maximal range of s, in ascending order.
func (s Set) Ranges() iter.Seq2[Number, Number] {
	return func(yield func(Number, Number) bool) {
		var first Number
		for number := range s.All() {
			if number == 0 || !s.Contains(number-1) {
				first = number
			}
			if (number == Count-1 || !s.Contains(number+1)) && !yield(first, number) {
				return
			}
		}
	}
}

// String returns the text that ParseSet reads, such as "0-255,300", or "none" for the empty set.
func (s Set) String() string {
	var ranges []string
	for first, last := range s.Ranges() {
		if first == last {
			ranges = append(ranges, strconv.Itoa(int(first)))
		} else {
			ranges = append(ranges, fmt.Sprintf("%d-%d", first, last))
		}
	}
	if len(ranges) == 0 {
		return "none"
	}
	return strings.Join(ranges, ",")
}

// ParseSet reads slots and inclusive ranges that are separated by commas, such as "0-255,300".
func ParseSet(text string) (Set, error) {
	var set Set
	for element := range strings.SplitSeq(text, ",") {
		firstText, lastText, isRange := strings.Cut(element, "-")
		if !isRange {
			lastText = firstText
		}
		first, firstErr := strconv.ParseUint(strings.TrimSpace(firstText), 10, 16)
		last, lastErr := strconv.ParseUint(strings.TrimSpace(lastText), 10, 16)
		if firstErr != nil || lastErr != nil || first > last || last >= Count {
			return Set{}, fmt.Errorf("%q is neither a slot from 0 to %d nor an ascending range of slots, such as 0-255",
				element, Count-1)
		}
		set = set.Union(NewRange(Number(first), Number(last)))
	}
	return set, nil
}

// encodedRangeBytes is the size of two big-endian slot numbers.
const encodedRangeBytes = 4

// Encode returns the wire and storage format of s, which is the first and last slot of each range. It is nil for the
// empty set.
func (s Set) Encode() []byte {
	var encoded []byte
	for first, last := range s.Ranges() {
		encoded = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(encoded, uint16(first)), uint16(last))
	}
	return encoded
}

// DecodeSet is the inverse of Encode.
func DecodeSet(encoded []byte) (Set, error) {
	if len(encoded)%encodedRangeBytes != 0 {
		return Set{}, fmt.Errorf("slot set has %d bytes, which is no multiple of %d", len(encoded), encodedRangeBytes)
	}
	var set Set
	for minFirst := Number(0); len(encoded) > 0; encoded = encoded[encodedRangeBytes:] {
		first, last := Number(binary.BigEndian.Uint16(encoded)), Number(binary.BigEndian.Uint16(encoded[2:]))
		if first < minFirst || first > last || last >= Count {
			return Set{}, fmt.Errorf("slot set has the invalid or unordered range %d-%d", first, last)
		}
		set, minFirst = set.Union(NewRange(first, last)), last+1
	}
	return set, nil
}

// MarshalText implements encoding.TextMarshaler.
func (s Set) MarshalText() ([]byte, error) {
	return []byte(s.String()), nil
}
