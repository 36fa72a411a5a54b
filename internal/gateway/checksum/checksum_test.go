package checksum

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/zalvora/zalstore/internal/s3/s3error"
)

func computeChecksum(algorithm *Algorithm, content []byte) []byte {
	state := algorithm.New()
	state.Write(content)
	return state.Sum(nil)
}

func TestCRCsHaveTheirStandardCheckValues(t *testing.T) {
	for name, expected := range map[string]string{"crc32": "cbf43926", "CRC32C": "e3069283",
		"Crc64Nvme": "ae8b14860a799888"} {
		algorithm, err := ParseAlgorithm(name)
		require.NoError(t, err)
		require.Equal(t, expected, hex.EncodeToString(computeChecksum(algorithm, []byte("123456789"))))
	}
}

func TestMalformedNamesAndValuesAreRejected(t *testing.T) {
	_, err := ParseAlgorithm("CRC16")
	require.ErrorIs(t, err, s3error.InvalidRequest)
	for _, encoded := range []string{"", "AAAAAA==", "not base64!!"} {
		_, err = CRC64NVME.DecodeValue(encoded)
		require.ErrorIs(t, err, s3error.InvalidRequest)
	}
}

func TestCombinedCRCEqualsCRCOfConcatenation(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		algorithm := rapid.SampledFrom(Algorithms).Filter((*Algorithm).IsCRC).Draw(t, "algorithm")
		var whole []byte
		var parts []Part
		for _, content := range rapid.SliceOf(rapid.SliceOf(rapid.Byte())).Draw(t, "parts") {
			content = append(content, make([]byte, rapid.IntRange(0, 1<<17).Draw(t, "padding"))...)
			whole = append(whole, content...)
			parts = append(parts, Part{Value: computeChecksum(algorithm, content), SizeBytes: int64(len(content))})
		}
		require.Equal(t, computeChecksum(algorithm, whole), algorithm.CombineCRCs(parts))
	})
}
