// Package quorum calls several nodes at once and counts their answers.
package quorum

// Count returns the number of elements that satisfy predicate.
func Count[T any](elements []T, predicate func(T) bool) int {
	count := 0
	for _, element := range elements {
		if predicate(element) {
			count++
		}
	}
	return count
}

// HoldsForMajority reports whether more than half of elements satisfy predicate.
func HoldsForMajority[T any](elements []T, predicate func(T) bool) bool {
	return Count(elements, predicate) > len(elements)/2
}

// HoldsForAll reports whether every element satisfies predicate.
func HoldsForAll[T any](elements []T, predicate func(T) bool) bool {
	return Count(elements, predicate) == len(elements)
}
