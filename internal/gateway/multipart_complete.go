package gateway

import (
	"cmp"
	"encoding/xml"
	"strconv"
	"strings"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/gateway/checksum"
	"github.com/zalvora/zalstore/internal/s3/s3error"
)

type completeRequest struct {
	XMLName xml.Name        `xml:"CompleteMultipartUpload"`
	Parts   []completedPart `xml:"Part"`
}

type completedPart struct {
	PartNumber int
	ETag       string
	// Some clients repeat these two from ListParts.
	Size         *int64
	LastModified string
	Checksums    []xmlElement `xml:",any"`
}

type completeResult struct {
	Location string
	Bucket   string
	Key      echoedKey
	ETag     string
	checksumElements
}

// completion is what a CompleteMultipartUpload request claims about the object. Every claim is optional except parts.
type completion struct {
	parts        []completedPart
	size         string
	algorithm    *checksum.Algorithm
	checksum     string
	checksumType string
}

func (h *handler) completeUpload(r *request) error {
	condition, err := parseWriteCondition(r.Header)
	if err != nil {
		return err
	}
	claims, err := r.readCompletion()
	if err != nil {
		return err
	}
	parts := make([]client.Part, len(claims.parts))
	for index, part := range claims.parts {
		parts[index] = client.Part{Number: part.PartNumber, ETag: unquoteETag(part.ETag)}
	}
	object, err := h.client.CompleteUpload(r.ctx, r.getUpload(), parts,
		&client.CompleteOptions{Condition: condition, Verify: claims.verify})
	if err != nil {
		return err
	}
	r.setWrittenVersionHeader(object)
	return r.sendResult("CompleteMultipartUploadResult", completeResult{
		Location: r.getObjectURL(), Bucket: r.bucket, Key: echoedKey(r.key), ETag: quoteETag(object.ETag),
		checksumElements: newChecksumElements(object.Checksum, object.PartCount),
	})
}

func (r *request) readCompletion() (_ *completion, err error) {
	claims := &completion{size: r.Header.Get("X-Amz-Mp-Object-Size"), checksumType: r.Header.Get(checksumTypeHeader)}
	if claims.algorithm, claims.checksum, err = findChecksumHeader(r.Header); err != nil {
		return nil, err
	}
	if claims.algorithm != nil {
		// In this operation the header describes the object, not the request body.
		r.Header.Del(claims.algorithm.Header)
	}
	var document completeRequest
	if err := r.readXML(maxListDocumentBytes, &document); err != nil {
		return nil, err
	}
	if partCount := len(document.Parts); partCount == 0 || partCount > client.MaxPartCount {
		return nil, s3error.MalformedXML.Errorf("the request lists %d parts, expected 1 to %d",
			partCount, client.MaxPartCount)
	}
	claims.parts = document.Parts
	return claims, nil
}

// verify compares the claims with storedParts, which is parallel to c.parts, and returns the object's checksum.
func (c *completion) verify(upload client.UploadInfo, storedParts []client.Part) (client.Checksum, error) {
	if err := c.verifyParts(storedParts); err != nil {
		return client.Checksum{}, err
	}
	algorithm, isComposite, err := c.selectChecksum(upload)
	if algorithm == nil || err != nil {
		return client.Checksum{}, err
	}
	actual, err := combineChecksums(algorithm, isComposite, storedParts)
	if c.algorithm == nil || err != nil {
		return actual, err
	}
	expected, err := algorithm.DecodeValue(strings.TrimSuffix(c.checksum, "-"+strconv.Itoa(len(storedParts))))
	return actual, cmp.Or(err, compareChecksum(actual, expected))
}

func (c *completion) verifyParts(storedParts []client.Part) error {
	var totalBytes int64
	for index, stored := range storedParts {
		totalBytes += stored.Size
		if size := c.parts[index].Size; size != nil && *size != 0 && *size != stored.Size {
			return s3error.InvalidPart.Errorf("part %d has %d bytes, expected %d", stored.Number, stored.Size, *size)
		}
		for _, element := range c.parts[index].Checksums {
			algorithmName, isChecksum := strings.CutPrefix(element.XMLName.Local, checksumElementPrefix)
			expected := strings.TrimSpace(element.Text)
			if !isChecksum {
				return s3error.MalformedXML.Errorf("part %d has the unexpected element %s", stored.Number, element.XMLName.Local)
			}
			if expected != "" &&
				(algorithmName != stored.Checksum.Algorithm || expected != formatChecksum(stored.Checksum, 0)) {
				return s3error.InvalidPart.Errorf("part %d was not uploaded with the %s checksum %s",
					stored.Number, algorithmName, expected)
			}
		}
	}
	if c.size != "" && c.size != strconv.FormatInt(totalBytes, 10) {
		return s3error.InvalidRequest.Errorf("x-amz-mp-object-size is %q, but the parts have %d bytes", c.size, totalBytes)
	}
	return nil
}

// selectChecksum returns the upload's kind of checksum or, if it has none, the kind that the request claims.
func (c *completion) selectChecksum(upload client.UploadInfo) (_ *checksum.Algorithm, isComposite bool, _ error) {
	algorithm, err := checksum.ParseAlgorithm(upload.ChecksumAlgorithm)
	switch uploadType := formatChecksumType(upload.ChecksumAlgorithm, upload.ChecksumIsComposite); {
	case err != nil, algorithm == nil && c.algorithm == nil:
		return nil, false, err
	case algorithm == nil:
		isComposite, err = parseChecksumType(c.algorithm, c.checksumType)
		return c.algorithm, isComposite, err
	case cmp.Or(c.algorithm, algorithm) != algorithm:
		return nil, false, s3error.InvalidRequest.Errorf("the request has a %s checksum, but the upload uses %s",
			c.algorithm.Name, algorithm.Name)
	case !strings.EqualFold(cmp.Or(c.checksumType, uploadType), uploadType):
		return nil, false, s3error.BadDigest.Errorf("x-amz-checksum-type is %q, but the upload uses %s",
			c.checksumType, uploadType)
	default:
		return algorithm, upload.ChecksumIsComposite, nil
	}
}

func combineChecksums(
	algorithm *checksum.Algorithm, isComposite bool, storedParts []client.Part,
) (client.Checksum, error) {
	parts := make([]checksum.Part, len(storedParts))
	for index, stored := range storedParts {
		if stored.Checksum.Algorithm != algorithm.Name {
			return client.Checksum{}, s3error.InvalidPart.Errorf("part %d has no %s checksum", stored.Number, algorithm.Name)
		}
		parts[index] = checksum.Part{Value: stored.Checksum.Value, SizeBytes: stored.Size}
	}
	combine := algorithm.CombineCRCs
	if isComposite {
		combine = algorithm.ComputeComposite
	}
	return client.Checksum{Algorithm: algorithm.Name, Value: combine(parts), IsComposite: isComposite}, nil
}
