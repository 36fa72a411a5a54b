package consensuspb

import (
	"math"
	"math/rand/v2"
)

// GenerateID returns a random, nonzero ID for a cluster, a checkpoint or a witness register.
func GenerateID() uint64 {
	return rand.Uint64N(math.MaxUint64) + 1
}
