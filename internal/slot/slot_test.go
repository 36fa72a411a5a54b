package slot_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/slot"
)

func TestComputeMatchesGoldenVectors(t *testing.T) {
	actual := []slot.Number{
		slot.Compute("photos", "a"),
		slot.Compute("photos", "2027/01/10/IMG_0001.jpg"),
		slot.Compute("thumbnails", "2027/01/10/IMG_0001.jpg"),
		slot.Compute("photos", "größe/写真.png"),
		slot.Compute("photos", strings.Repeat("k", 1024)),
	}
	require.Equal(t, []slot.Number{967, 552, 1173, 2886, 2447}, actual)
}

func TestComputeSpreadsAscendingKeys(t *testing.T) {
	var keyCounts [16]int
	for index := range 160_000 {
		keyCounts[slot.Compute("photos", fmt.Sprintf("2027/%08d", index))/256]++
	}
	for _, keyCount := range keyCounts {
		require.InDelta(t, 10_000, keyCount, 400)
	}
}

func TestSetSurvivesTextAndEncoding(t *testing.T) {
	for _, text := range []string{"0", "4095", "0-4095", "0-255,300,302-303,4000-4095", "63-64"} {
		set, err := slot.ParseSet(text)
		require.NoError(t, err)
		require.Equal(t, text, set.String())
		decoded, err := slot.DecodeSet(set.Encode())
		require.NoError(t, err)
		require.Equal(t, set, decoded)
	}
	set, err := slot.ParseSet(" 7, 1 - 3,2-4\n")
	require.NoError(t, err)
	require.Equal(t, []slot.Number{1, 2, 3, 4, 7}, slices.Collect(set.All()))
}

func TestInvalidSetsAreRejected(t *testing.T) {
	for _, text := range []string{"", "4096", "5-4", "-1", "1-", "1,,2", "a", "1-2-3", "0-65536"} {
		_, err := slot.ParseSet(text)
		require.ErrorContains(t, err, "neither a slot", text)
	}
	for _, encoded := range [][]byte{{0}, {0, 2, 0, 1}, {0, 0, 16, 0}, {0, 0, 0, 5, 0, 5, 0, 6}} {
		_, err := slot.DecodeSet(encoded)
		require.Error(t, err, encoded)
	}
}

func TestDivideEquallyPartitionsTheSlots(t *testing.T) {
	for _, cellCount := range []int{1, 3, 16, 63} {
		remaining := slot.NewFullSet()
		for cellIndex := range cellCount {
			share := slot.DivideEqually(cellIndex, cellCount)
			require.InDelta(t, slot.Count/cellCount, share.Len(), 1)
			require.Equal(t, share, remaining.Intersect(share))
			remaining = remaining.Subtract(share)
		}
		require.True(t, remaining.IsEmpty())
	}
}
