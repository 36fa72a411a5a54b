package awschunked

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/s3/s3error"
)

const (
	checksumName  = "x-amz-checksum-crc32"
	checksumValue = "NhCmhg=="
	unsignedBody  = "3\r\nhel\r\n2\r\nlo\r\n0\r\n" + checksumName + ":" + checksumValue + "\r\n\r\n"
)

func TestReaderRejectsEveryTruncation(t *testing.T) {
	for length := range len(unsignedBody) - len("\r\n") {
		_, err := io.ReadAll(NewReader(strings.NewReader(unsignedBody[:length]), nil, checksumName))
		require.Error(t, err, "%q", unsignedBody[:length])
	}
}

func TestReaderRejectsMalformedBodies(t *testing.T) {
	for body, expected := range map[string]error{
		"-1\r\n":                             s3error.InvalidRequest,
		"ffffffffffffffff\r\n":               s3error.InvalidRequest,
		"2\r\nabc\r\n0\r\n":                  s3error.InvalidRequest,
		strings.Repeat("0", 1000):            s3error.InvalidRequest,
		"7fffffffffffffff\r\nabc":            io.ErrUnexpectedEOF,
		"0\r\n\r\n":                          s3error.MalformedTrailer,
		"0\r\nother:value\r\n\r\n":           s3error.MalformedTrailer,
		unsignedBody + "1\r\na\r\n":          s3error.MalformedTrailer,
		unsignedBody + checksumName + ":a\n": s3error.MalformedTrailer,
		"0" + strings.Repeat("\r\n", 100):    s3error.MalformedTrailer,
	} {
		_, err := io.ReadAll(NewReader(strings.NewReader(body), nil, checksumName))
		require.ErrorIs(t, err, expected, "%q", body)
	}
}

func FuzzUnsignedRoundTrip(f *testing.F) {
	f.Add([]byte(unsignedBody), uint8(2))
	f.Fuzz(func(t *testing.T, content []byte, chunkSize uint8) {
		var body bytes.Buffer
		for chunk := range slices.Chunk(content, int(chunkSize)+1) {
			fmt.Fprintf(&body, "%x\r\n%s\r\n", len(chunk), chunk)
		}
		body.WriteString("0\r\n\r\n")
		actual, err := io.ReadAll(NewReader(iotest.DataErrReader(iotest.HalfReader(&body)), nil, ""))
		require.NoError(t, err)
		require.Equal(t, string(content), string(actual))

		// Arbitrary input decodes to the same result however the network splits it.
		expected, expectedErr := io.ReadAll(NewReader(bytes.NewReader(content), nil, checksumName))
		actual, err = io.ReadAll(NewReader(iotest.OneByteReader(bytes.NewReader(content)), nil, checksumName))
		require.Equal(t, expectedErr, err)
		require.Equal(t, expected, actual)
	})
}
