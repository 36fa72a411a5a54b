package disk

import (
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ListNumberedFiles returns, in ascending order, the number of each entry of directory whose name consists of prefix,
// a decimal Number and suffix.
func ListNumberedFiles[Number uint32 | uint64](fs vfs.FS, directory, prefix, suffix string) ([]Number, error) {
	names, err := fs.List(directory)
	if err != nil {
		return nil, err
	}
	var numbers []Number
	for _, name := range names {
		rest, hasPrefix := strings.CutPrefix(name, prefix)
		digits, hasSuffix := strings.CutSuffix(rest, suffix)
		if number, err := strconv.ParseUint(digits, 10, 64); hasPrefix && hasSuffix && err == nil &&
			number <= uint64(^Number(0)) {
			numbers = append(numbers, Number(number))
		}
	}
	slices.Sort(numbers)
	return numbers, nil
}
