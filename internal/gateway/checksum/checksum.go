// Package checksum implements the checksum algorithms of the S3 API.
package checksum

import (
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"hash"
	"hash/crc32"
	"net/http"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/minio/crc64nvme"
	"github.com/zeebo/xxh3"

	"github.com/zalvora/zalstore/internal/s3/s3error"
)

// Algorithm is a checksum algorithm. Its values are big-endian.
type Algorithm struct {
	// Name is the upper-case name in the S3 API.
	Name string
	// Header is the canonical name of the HTTP header that carries a value.
	Header string
	New    func() hash.Hash

	sizeBytes int
	// polynomial is in reversed bit order, and 0 unless the algorithm is a CRC.
	polynomial uint64
}

const nvmePolynomial = 0x9a6c9329ac4bc9b5

// CRC64NVME is the only algorithm for which S3 defines no composite checksum.
var CRC64NVME = newAlgorithm("CRC64NVME", nvmePolynomial, func() hash.Hash { return crc64nvme.New() })

// Algorithms lists every algorithm.
var Algorithms = []*Algorithm{
	newAlgorithm("CRC32", crc32.IEEE, func() hash.Hash { return crc32.NewIEEE() }),
	newAlgorithm("CRC32C", crc32.Castagnoli, func() hash.Hash { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) }),
	CRC64NVME,
	newAlgorithm("MD5", 0, md5.New),
	newAlgorithm("SHA1", 0, sha1.New),
	newAlgorithm("SHA256", 0, sha256.New),
	newAlgorithm("SHA512", 0, sha512.New),
	newAlgorithm("XXHASH64", 0, func() hash.Hash { return xxhash.New() }),
	newAlgorithm("XXHASH3", 0, func() hash.Hash { return xxh3.New() }),
	newAlgorithm("XXHASH128", 0, func() hash.Hash { return xxh3.New128() }),
}

func newAlgorithm(name string, polynomial uint64, newHash func() hash.Hash) *Algorithm {
	header := http.CanonicalHeaderKey("x-amz-checksum-" + name)
	return &Algorithm{Name: name, Header: header, New: newHash, sizeBytes: newHash().Size(), polynomial: polynomial}
}

// ParseAlgorithm returns the algorithm with the given name in any letter case, or nil for an empty name.
func ParseAlgorithm(name string) (*Algorithm, error) {
	if name == "" {
		return nil, nil
	}
	for _, algorithm := range Algorithms {
		if strings.EqualFold(algorithm.Name, name) {
			return algorithm, nil
		}
	}
	return nil, s3error.InvalidRequest.Errorf("the checksum algorithm %q is not supported", name)
}

// DecodeValue decodes a base64 checksum and checks its length.
func (a *Algorithm) DecodeValue(encoded string) ([]byte, error) {
	value, err := base64.StdEncoding.DecodeString(encoded)
	if err != nil || len(value) != a.sizeBytes {
		return nil, s3error.InvalidRequest.Errorf("the %s checksum %q is not the base64 encoding of %d bytes",
			a.Name, encoded, a.sizeBytes)
	}
	return value, nil
}
