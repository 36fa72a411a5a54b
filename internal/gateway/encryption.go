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
	if err := h.requireEncryption(r, s3error.NotImplemented); err != nil {
		return err
	}
	r.setHeader(encryptionHeader, encryptionAlgorithm)
	return nil
}

// setWrittenEncryptionHeader follows a successful put or copy, which a cluster without a root key would have refused.
func (r *request) setWrittenEncryptionHeader() {
	if !r.hasSentStatus {
		r.setHeader(encryptionHeader, encryptionAlgorithm)
	}
}

// requireEncryption fails with code in a cluster that does not encrypt.
func (h *handler) requireEncryption(r *request, code s3error.Code) error {
	isEncrypting, err := h.client.IsEncrypting(r.ctx)
	if err == nil && !isEncrypting {
		return code.Errorf("server-side encryption needs 'zalstore cluster-version raise'")
	}
	return err
}
