package gateway

import (
	"bytes"
	"encoding/base64"
	"encoding/xml"
	"net/http"
	"strconv"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/gateway/checksum"
	"github.com/zalvora/zalstore/internal/s3/s3error"
)

const (
	checksumAlgorithmHeader = "X-Amz-Checksum-Algorithm"
	checksumTypeHeader      = "X-Amz-Checksum-Type"
	checksumElementPrefix   = "Checksum"
	compositeChecksumType   = "COMPOSITE"
	fullObjectChecksumType  = "FULL_OBJECT"
)

// findChecksumHeader returns the only x-amz-checksum-ALGORITHM header, or a nil algorithm if there is none.
func findChecksumHeader(header http.Header) (algorithm *checksum.Algorithm, encodedValue string, err error) {
	for _, candidate := range checksum.Algorithms {
		if _, ok := header[candidate.Header]; !ok {
			continue
		}
		if algorithm != nil {
			return nil, "", s3error.InvalidRequest.Errorf("the request has both a %s and a %s checksum, expected one",
				algorithm.Name, candidate.Name)
		}
		algorithm, encodedValue = candidate, joinHeader(header, candidate.Header)
	}
	return algorithm, encodedValue, nil
}

// compareChecksum accepts any checksum if expected is nil.
func compareChecksum(actual client.Checksum, expected []byte) error {
	if expected != nil && !bytes.Equal(actual.Value, expected) {
		return s3error.BadDigest.Errorf("the content has the %s checksum %s, expected %s",
			actual.Algorithm, base64.StdEncoding.EncodeToString(actual.Value), base64.StdEncoding.EncodeToString(expected))
	}
	return nil
}

// formatChecksum appends partCount to a composite checksum, unless it is 0.
func formatChecksum(stored client.Checksum, partCount int) string {
	text := base64.StdEncoding.EncodeToString(stored.Value)
	if stored.IsComposite && partCount > 0 {
		text += "-" + strconv.Itoa(partCount)
	}
	return text
}

// formatChecksumType returns "" if algorithmName is empty.
func formatChecksumType(algorithmName string, isComposite bool) string {
	switch {
	case algorithmName == "":
		return ""
	case isComposite:
		return compositeChecksumType
	default:
		return fullObjectChecksumType
	}
}

// getStoredAlgorithm returns nil for no checksum, and for one that a Go client stored under a name unknown to S3.
func getStoredAlgorithm(stored client.Checksum) *checksum.Algorithm {
	algorithm, _ := checksum.ParseAlgorithm(stored.Algorithm)
	return algorithm
}

func (r *request) setChecksumHeaders(stored client.Checksum, partCount int) {
	if algorithm := getStoredAlgorithm(stored); algorithm != nil {
		r.setHeader(algorithm.Header, formatChecksum(stored, partCount))
		r.setHeader(checksumTypeHeader, formatChecksumType(algorithm.Name, stored.IsComposite))
	}
}

// checksumElements is embedded in the documents that report a checksum.
type checksumElements struct {
	// Value is named after the algorithm, for example ChecksumCRC32.
	Value        *xmlElement
	ChecksumType string `xml:",omitempty"`
}

func newChecksumElements(stored client.Checksum, partCount int) checksumElements {
	algorithm := getStoredAlgorithm(stored)
	if algorithm == nil {
		return checksumElements{}
	}
	return checksumElements{
		Value: &xmlElement{
			XMLName: xml.Name{Local: checksumElementPrefix + algorithm.Name}, Text: formatChecksum(stored, partCount),
		},
		ChecksumType: formatChecksumType(algorithm.Name, stored.IsComposite),
	}
}
