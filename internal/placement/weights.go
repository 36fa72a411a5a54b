package placement

import "slices"

// maxWeightRatio bounds a volume's weight in relation to the mean, so that an empty disk is not overloaded with puts.
const maxWeightRatio = 2

// maxSmallClusterSize is the number of volumes up to which even one that receives every put has only about
// maxWeightRatio times the mean: 7/3. A strict limit there would only send more puts to nearly full volumes.
const maxSmallClusterSize = 7

// LimitWeights lowers the weights of candidates until none exceeds maxWeightRatio times the mean of the positive ones.
// In a small cluster, that is the mean from before the call.
func LimitWeights(candidates []Candidate) {
	var sum float64
	weights := make([]float64, 0, len(candidates))
	for _, candidate := range candidates {
		if candidate.Weight > 0 {
			sum, weights = sum+candidate.Weight, append(weights, candidate.Weight)
		}
	}
	slices.Sort(weights)
	// Each lowered weight also lowers the mean. If k of n are lowered, limit * n = maxWeightRatio * (k * limit + sum),
	// where sum covers the others.
	divisor := float64(max(len(weights), 1)) / maxWeightRatio
	for _, weight := range slices.Backward(weights) {
		if weight <= sum/divisor || divisor <= 1 || len(weights) <= maxSmallClusterSize {
			break
		}
		sum, divisor = sum-weight, divisor-1
	}
	for index := range candidates {
		candidates[index].Weight = min(candidates[index].Weight, sum/divisor)
	}
}
