// Package md5test provides content for the tests of code that compares ETags.
package md5test

import (
	"encoding/hex"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// GetCollision returns two different messages with the same size and MD5 digest.
func GetCollision(t testing.TB) (original, colliding []byte) {
	// The collision that Wang and Yu published in 2005.
	original, err := hex.DecodeString(
		"d131dd02c5e6eec4693d9a0698aff95c2fcab58712467eab4004583eb8fb7f8955ad340609f4b30283e488832571415a" +
			"085125e8f7cdc99fd91dbdf280373c5bd8823e3156348f5bae6dacd436c919c6dd53e2b487da03fd02396306d248cda0" +
			"e99f33420f577ee8ce54b67080a80d1ec69821bcb6a8839396f9652b6ff72a70")
	require.NoError(t, err)
	colliding = slices.Clone(original)
	for _, index := range []int{19, 45, 59, 83, 109, 123} {
		colliding[index] ^= 0x80
	}
	return original, colliding
}
