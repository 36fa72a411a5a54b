package chunkstore

import (
	"math"
	"math/bits"

	"github.com/zalvora/zalstore/internal/base/disk"
)

const pagesPerWord = 64

// pageSet is a bitmap of the pages of a segment.
type pageSet []uint64

func newPageSet(extents []extent) (pages pageSet) {
	for _, added := range extents {
		pages.addExtent(added)
	}
	return pages
}

// intersects reports whether s holds a page that target touches.
func (s pageSet) intersects(target extent) bool {
	endPage := min(roundUpToPage(target.end)/disk.PageBytes, int64(len(s))*pagesPerWord)
	for page := target.start / disk.PageBytes; page < endPage; page++ {
		if s[page/pagesPerWord]>>(page%pagesPerWord)&1 != 0 {
			return true
		}
	}
	return false
}

// addExtent adds every page that target touches.
func (s *pageSet) addExtent(target extent) {
	endPage := roundUpToPage(target.end) / disk.PageBytes
	for int64(len(*s))*pagesPerWord < endPage {
		*s = append(*s, 0)
	}
	for page := target.start / disk.PageBytes; page < endPage; {
		count := min(endPage-page, pagesPerWord-page%pagesPerWord)
		(*s)[page/pagesPerWord] |= math.MaxUint64 >> (pagesPerWord - count) << (page % pagesPerWord)
		page += count
	}
}

func (s pageSet) countBytes() (byteCount int64) {
	for _, word := range s {
		byteCount += int64(bits.OnesCount64(word)) * disk.PageBytes
	}
	return byteCount
}

// subtract returns the maximal extents of pages that are in s and not in excluded.
func (s pageSet) subtract(excluded pageSet) []extent {
	var extents []extent
	for wordIndex, word := range s {
		if wordIndex < len(excluded) {
			word &^= excluded[wordIndex]
		}
		for ; word != 0; word &= word - 1 {
			offset := int64(wordIndex*pagesPerWord+bits.TrailingZeros64(word)) * disk.PageBytes
			if len(extents) == 0 || extents[len(extents)-1].end != offset {
				extents = append(extents, extent{start: offset})
			}
			extents[len(extents)-1].end = offset + disk.PageBytes
		}
	}
	return extents
}

// getEndOffset returns the end of the last page in s, or 0.
func (s pageSet) getEndOffset() int64 {
	for index := len(s) - 1; index >= 0; index-- {
		if s[index] != 0 {
			return int64(index*pagesPerWord+bits.Len64(s[index])) * disk.PageBytes
		}
	}
	return 0
}
