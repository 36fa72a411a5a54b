package capacity

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
)

func TestUsableBytesDependOnLayoutAndDomains(t *testing.T) {
	const twoOfFour protocol.Layout = 1 << 4
	for _, test := range []struct {
		layout        protocol.Layout
		domainBytes   []int64
		expectedBytes int64
	}{
		{protocol.Replicated3, nil, 0},
		{protocol.Replicated3, []int64{90}, 30},
		{protocol.Replicated3, []int64{80, 10}, 10},
		{protocol.Replicated3, []int64{100, 100, 10, 10}, 20},
		{protocol.Replicated3, []int64{100, 10, 10, 10, 10}, 20},
		{twoOfFour, []int64{30, 30, 30, 30}, 60},
		{twoOfFour, []int64{100, 100, 100, 10, 10}, 40},
	} {
		var totalBytes int64
		for _, bytes := range test.domainBytes {
			totalBytes += bytes
		}
		require.Equal(t, test.expectedBytes, computeUsableBytes(test.layout, test.domainBytes, totalBytes), test)
	}
}
