// Package bench generates load against a blob store, verifies every answer and reports rates and latencies.
//
// Releases are compared by running the same workload, so the distributions in this file must not change.
package bench

import (
	"fmt"
	"math"
	"math/rand/v2"
)

const (
	// maxSizeRatio caps an object's size at this multiple of the mean: 8 MB originals among 400 KB photos.
	maxSizeRatio = 20
	maxMeanBytes = 64 << 20
)

// Workload describes the objects and the mix of operations. Whatever is not a put or a delete is a get.
type Workload struct {
	MeanBytes int `json:"mean_bytes"`
	// SizeSigma is the standard deviation of the logarithm of the size. 0 gives every object MeanBytes.
	SizeSigma     float64 `json:"size_sigma"`
	PutPercent    float64 `json:"put_percent"`
	DeletePercent float64 `json:"delete_percent"`
	// OverwritePercent is the share of the puts that go to an existing key, which is selected as for a get.
	OverwritePercent float64 `json:"overwrite_percent"`
	// IsUniform makes gets select all keys equally often.
	IsUniform bool `json:"uniform"`
	// HasAscendingKeys makes the names sort in the order of their creation, as names with a date do.
	HasAscendingKeys bool `json:"ascending_keys,omitempty"`
	// RangeBytes, if not 0, makes each get read that many bytes at a random offset.
	RangeBytes int `json:"range_bytes,omitempty"`
	// KeyCount is the number of objects that are written before the measurement.
	KeyCount int `json:"key_count"`
	// KeySetName, if it is set, selects the initial keys together with KeyCount, MeanBytes and SizeSigma. Only the first
	// run writes them.
	KeySetName string `json:"-"`
}

// Validate returns an error that names the first field that is out of range.
func (w Workload) Validate() error {
	switch {
	case w.MeanBytes < 1 || w.MeanBytes > maxMeanBytes:
		return fmt.Errorf("mean size is %d bytes, expected 1 to %d", w.MeanBytes, maxMeanBytes)
	case !isWithin(w.SizeSigma, 1.25):
		return fmt.Errorf("size sigma is %g, expected 0 to 1.25", w.SizeSigma)
	case !isWithin(w.PutPercent, 100) || !isWithin(w.DeletePercent, 100-w.PutPercent):
		return fmt.Errorf("put percent %g and delete percent %g must not be negative or exceed 100 together",
			w.PutPercent, w.DeletePercent)
	case !isWithin(w.OverwritePercent, 100):
		return fmt.Errorf("overwrite percent is %g, expected 0 to 100", w.OverwritePercent)
	case w.RangeBytes > 0 && w.OverwritePercent+w.DeletePercent > 0:
		return fmt.Errorf("overwrite percent is %g and delete percent %g, expected 0 with range reads",
			w.OverwritePercent, w.DeletePercent)
	case w.KeySetName != "" && w.DeletePercent+w.OverwritePercent > 0:
		return fmt.Errorf("deletes and overwrites would change key set %q, which later runs verify", w.KeySetName)
	case w.KeyCount < 1:
		return fmt.Errorf("key count is %d, expected at least 1", w.KeyCount)
	}
	return nil
}

func isWithin(value, maximum float64) bool {
	return value >= 0 && value <= maximum
}

// Operation names a kind of request.
type Operation string

// The operations of a workload.
const (
	OperationPut    Operation = "put"
	OperationGet    Operation = "get"
	OperationDelete Operation = "delete"
)

var operations = []Operation{OperationPut, OperationGet, OperationDelete}

func (w Workload) selectOperation() Operation {
	switch percent := rand.Float64() * 100; {
	case percent < w.PutPercent:
		return OperationPut
	case percent < w.PutPercent+w.DeletePercent:
		return OperationDelete
	default:
		return OperationGet
	}
}

// computeSize returns the log-normal size of the put with the given sequence number. The quantiles follow the
// golden-ratio sequence, so every run has the same sizes, and the few hottest keys are a fair sample of them.
func (w Workload) computeSize(sequence uint64) int {
	_, quantile := math.Modf(float64(sequence+1) * math.Phi)
	ratio := math.Exp(w.SizeSigma*math.Sqrt2*math.Erfinv(2*quantile-1) - w.SizeSigma*w.SizeSigma/2)
	return max(1, int(float64(w.MeanBytes)*min(ratio, maxSizeRatio)))
}

// selectKeyIndex selects among keyCount keys in order of creation. Unless the workload is uniform, ranks have a Zipf
// distribution with exponent 1, and count from the oldest key (popular) or the newest (recent) equally often.
func (w Workload) selectKeyIndex(keyCount int) int {
	if w.IsUniform {
		return rand.IntN(keyCount)
	}
	rank := min(int(math.Pow(float64(keyCount+1), rand.Float64())), keyCount)
	if rand.IntN(2) == 0 {
		return rank - 1
	}
	return keyCount - rank
}
