package gateway

import (
	"net/http"
	"slices"

	"github.com/zalvora/zalstore/internal/s3/s3error"
)

const (
	encryptionHeader    = "X-Amz-Server-Side-Encryption"
	encryptionAlgorithm = "AES256"
)

// confirmEncryption answers a write whose headers or form fields ask for encryption, or refuses it in a cluster that
// does not encrypt.
func (h *handler) confirmEncryption(r *request, fields http.Header) error {
	if !slices.Contains(fields[encryptionHeader], encryptionAlgorithm) {
		return nil
	}
	if isEncrypting, err := h.client.IsEncrypting(r.ctx); err != nil {
		return err
	} else if !isEncrypting {
		return s3error.NotImplemented.Errorf("server-side encryption needs 'zalstore cluster-version raise'")
	}
	r.setHeader(encryptionHeader, encryptionAlgorithm)
	return nil
}

// getBucketEncryption reports the rule that every bucket of an encrypting cluster has.
func (h *handler) getBucketEncryption(r *request) error {
	if err := h.checkTargetExists(r); err != nil {
		return err
	}
	if isEncrypting, err := h.client.IsEncrypting(r.ctx); err != nil {
		return err
	} else if !isEncrypting {
		return s3error.NoSuchEncryptionConfiguration.Errorf("the cluster encrypts nothing before 'zalstore " +
			"cluster-version raise'")
	}
	return r.sendResult("ServerSideEncryptionConfiguration", struct {
		Algorithm string `xml:"Rule>ApplyServerSideEncryptionByDefault>SSEAlgorithm"`
	}{encryptionAlgorithm})
}
