package gateway

import (
	"bytes"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"hash"
	"net/http"
	"strings"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/gateway/awschunked"
	"github.com/zalvora/zalstore/internal/gateway/checksum"
	"github.com/zalvora/zalstore/internal/s3/s3error"
)

// digests compares content, which it receives through Write, with the hashes that a request declares. Package client
// checks the MD5, which it computes for the ETag anyway.
type digests struct {
	expectedMD5 []byte

	sha256         hash.Hash
	expectedSHA256 []byte

	// The checksum is computed and stored if algorithm is set, even without an expected value.
	algorithm        *checksum.Algorithm
	checksum         hash.Hash
	expectedChecksum []byte
	// trailerSource, if not nil, has the expected checksum once the content has been read.
	trailerSource *awschunked.Reader
}

// parseHeaders reads Content-MD5 and the checksum from request headers or form fields.
func (d *digests) parseHeaders(header http.Header) (err error) {
	if values, ok := header["Content-Md5"]; ok {
		if d.expectedMD5, err = base64.StdEncoding.DecodeString(values[0]); err != nil || len(d.expectedMD5) != md5.Size {
			return s3error.InvalidDigest.Errorf("Content-MD5 %q is not the base64 encoding of %d bytes", values[0], md5.Size)
		}
	}
	algorithm, encodedValue, err := findChecksumHeader(header)
	if err != nil {
		return err
	}
	if algorithm != nil {
		d.algorithm, d.checksum = algorithm, algorithm.New()
		d.expectedChecksum, err = algorithm.DecodeValue(encodedValue)
		return err
	}
	if err := d.selectAlgorithm(header.Get("X-Amz-Sdk-Checksum-Algorithm")); err != nil {
		return err
	}
	return d.selectAlgorithm(header.Get(checksumAlgorithmHeader))
}

// selectAlgorithm makes d compute the named checksum. An empty name changes nothing.
func (d *digests) selectAlgorithm(name string) error {
	algorithm, err := checksum.ParseAlgorithm(name)
	if algorithm == nil || algorithm == d.algorithm {
		return err
	}
	if d.algorithm != nil {
		return s3error.InvalidRequest.Errorf("the request has a %s checksum, expected %s", d.algorithm.Name, algorithm.Name)
	}
	d.algorithm, d.checksum = algorithm, algorithm.New()
	return nil
}

func (d *digests) expectSHA256(encoded string) (err error) {
	if d.expectedSHA256, err = hex.DecodeString(encoded); err != nil || len(d.expectedSHA256) != sha256.Size {
		return s3error.InvalidArgument.Errorf("x-amz-content-sha256 is %q, expected a SHA-256, UNSIGNED-PAYLOAD or a "+
			"supported STREAMING-* value", encoded)
	}
	d.sha256 = sha256.New()
	return nil
}

func (d *digests) expectTrailer(lowerCaseName string, source *awschunked.Reader) error {
	algorithmName, isChecksum := strings.CutPrefix(lowerCaseName, "x-amz-checksum-")
	if !isChecksum || algorithmName == "" || d.expectedChecksum != nil {
		return s3error.InvalidRequest.Errorf("x-amz-trailer is %q, expected the name of the request's only checksum",
			lowerCaseName)
	}
	d.trailerSource = source
	return d.selectAlgorithm(algorithmName)
}

// newPutOptions returns options under which a write commits only if every digest matches.
func (d *digests) newPutOptions() *client.PutOptions {
	options := &client.PutOptions{ExpectedMD5: d.expectedMD5}
	if d.sha256 != nil || d.checksum != nil {
		options.Tee, options.Verify = d, d.verify
	}
	return options
}

func (d *digests) Write(content []byte) (int, error) {
	if d.sha256 != nil {
		d.sha256.Write(content)
	}
	if d.checksum != nil {
		d.checksum.Write(content)
	}
	return len(content), nil
}

// Reset lets a copy start over with another version of its source.
func (d *digests) Reset() {
	if d.sha256 != nil {
		d.sha256.Reset()
	}
	if d.checksum != nil {
		d.checksum.Reset()
	}
}

// verify runs after the last Write and returns the checksum to store.
func (d *digests) verify() (_ client.Checksum, err error) {
	if d.sha256 != nil {
		if actual := d.sha256.Sum(nil); !bytes.Equal(actual, d.expectedSHA256) {
			return client.Checksum{},
				s3error.XAmzContentSHA256Mismatch.Errorf("the body has the SHA-256 %x, expected %x", actual, d.expectedSHA256)
		}
	}
	if d.algorithm == nil {
		return client.Checksum{}, nil
	}
	if d.trailerSource != nil {
		if d.expectedChecksum, err = d.algorithm.DecodeValue(d.trailerSource.TrailerValue()); err != nil {
			return client.Checksum{}, err
		}
	}
	actual := client.Checksum{Algorithm: d.algorithm.Name, Value: d.checksum.Sum(nil)}
	return actual, compareChecksum(actual, d.expectedChecksum)
}
