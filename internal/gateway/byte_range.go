package gateway

import (
	"errors"
	"strconv"
	"strings"
)

// byteRange is a range in the form of client.GetOptions: a negative offset selects a suffix, and length 0 everything
// from offset on.
type byteRange struct {
	offset, length int64
}

// offsetBits saturates byte offsets far above any object size, but low enough that sums cannot overflow.
const offsetBits = 61

// parseByteRange parses a Range header with one range. HTTP requires that any other value is ignored.
func parseByteRange(header string) (_ byteRange, isValid bool) {
	const unit = "bytes="
	if !hasPrefixFold(header, unit) {
		return byteRange{}, false
	}
	firstText, lastText, hasHyphen := strings.Cut(strings.TrimSpace(header[len(unit):]), "-")
	first, hasFirst := parseByteOffset(firstText)
	last, hasLast := parseByteOffset(lastText)
	switch {
	case hasFirst && hasLast && first <= last:
		return byteRange{offset: first, length: last - first + 1}, true
	case hasFirst && hasHyphen && lastText == "":
		return byteRange{offset: first}, true
	case firstText == "" && hasLast && last == 0:
		// An empty suffix is valid, but no object satisfies it.
		return byteRange{offset: 1 << offsetBits}, true
	case firstText == "" && hasLast:
		return byteRange{offset: -last}, true
	default:
		return byteRange{}, false
	}
}

func parseByteOffset(text string) (int64, bool) {
	offset, err := strconv.ParseUint(text, 10, offsetBits)
	// ParseUint stops at an overflow, without checking the remaining characters.
	return int64(offset), err == nil || errors.Is(err, strconv.ErrRange) && strings.Trim(text, "0123456789") == ""
}

func (b byteRange) isSatisfiable(objectBytes int64) bool {
	return max(b.offset, 0) < objectBytes
}
