package placement

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLimitedWeightIsTwiceTheMeanOfTheLimitedWeights(t *testing.T) {
	for _, weights := range [][]float64{{50, 1, 1, 1, 1, 1, 1, 1, 1}, {900, 50, 40, 1, 1, 2, 3, 1}} {
		candidates := []Candidate{{Weight: 0}}
		for _, weight := range weights {
			candidates = append(candidates, Candidate{Weight: weight})
		}
		LimitWeights(candidates)
		var sum float64
		for _, candidate := range candidates {
			sum += candidate.Weight
		}
		require.InDelta(t, 2*sum/float64(len(weights)), candidates[1].Weight, 1e-9, weights)
		require.InDelta(t, 1, candidates[len(weights)].Weight, 0, weights)
	}
}
