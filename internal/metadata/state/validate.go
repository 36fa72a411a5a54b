package state

import (
	"cmp"
	"crypto/md5"
	"fmt"

	"github.com/zalvora/zalstore/internal/protocol"
)

// These limits bound the size of rows and the work of one command.
const (
	maxNameBytes     = 512
	maxCORSBytes     = 64 << 10
	maxGrantCount    = 1000
	maxChunksPerPart = 1 << 14
)

func validateRange[T int | uint32](name string, value, minimum, maximum T) error {
	if value < minimum || value > maximum {
		return fmt.Errorf("%s is %d, expected %d to %d", name, value, minimum, maximum)
	}
	return nil
}

func validateRequest(request *protocol.Request) error {
	if length := len(request.GetId()); length != protocol.RequestIDBytes {
		return fmt.Errorf("request ID has %d bytes, expected %d", length, protocol.RequestIDBytes)
	}
	return nil
}

func validateDigests(digests *protocol.Digests) error {
	return cmp.Or(
		validateRange("MD5 length", len(digests.GetMd5()), 0, md5.Size),
		validateRange("checksum length", len(digests.GetChecksum()), 0, protocol.MaxChecksumBytes),
		validateChecksumAlgorithm(digests.GetChecksumAlgorithm()))
}

func validateChecksumAlgorithm(name string) error {
	return validateRange("length of the checksum algorithm", len(name), 0, protocol.MaxChecksumAlgorithmBytes)
}
