package gateway

import (
	"encoding/xml"
	"slices"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/s3/s3error"
)

const customerKeyEncryption = "SSE-C"

type encryptionConfiguration struct {
	XMLName xml.Name `xml:"ServerSideEncryptionConfiguration"`
	Rule    struct {
		Default          *defaultEncryption `xml:"ApplyServerSideEncryptionByDefault"`
		BucketKeyEnabled bool
		Blocked          *blockedEncryption `xml:"BlockedEncryptionTypes"`
	}
}

type defaultEncryption struct {
	Algorithm string `xml:"SSEAlgorithm"`
	KeyID     string `xml:"KMSMasterKeyID,omitempty"`
}

type blockedEncryption struct {
	Types []string `xml:"EncryptionType"`
}

// parseOptions refuses a configuration that asks for anything but the encryption that every bucket has.
func (c *encryptionConfiguration) parseOptions() (options client.BucketEncryption, err error) {
	rule := c.Rule
	switch {
	case rule.Default == nil && rule.Blocked == nil:
		return options, s3error.MalformedXML.Errorf(
			"Rule has neither ApplyServerSideEncryptionByDefault nor BlockedEncryptionTypes")
	case rule.Default == nil:
	case slices.Contains([]string{"aws:kms", "aws:kms:dsse", "aws:fsx"}, rule.Default.Algorithm):
		return options, s3error.NotImplemented.Errorf("SSEAlgorithm is %s, but only %s is supported",
			rule.Default.Algorithm, encryptionAlgorithm)
	case rule.Default.Algorithm != encryptionAlgorithm:
		return options, s3error.MalformedXML.Errorf("SSEAlgorithm is %q, expected %s", rule.Default.Algorithm,
			encryptionAlgorithm)
	case rule.Default.KeyID != "":
		return options, s3error.InvalidArgument.Errorf("KMSMasterKeyID is not allowed with %s", encryptionAlgorithm)
	}
	if rule.Blocked != nil && !slices.Equal(rule.Blocked.Types, []string{customerKeyEncryption}) {
		return options, s3error.NotImplemented.Errorf("BlockedEncryptionTypes is %q, but %s is always blocked",
			rule.Blocked.Types, customerKeyEncryption)
	}
	return client.BucketEncryption{IsBucketKeyEnabled: rule.BucketKeyEnabled, BlocksCustomerKeys: rule.Blocked != nil}, nil
}

// getBucketEncryption reports the rule that every bucket of an encrypting cluster has.
func (h *handler) getBucketEncryption(r *request) error {
	bucket, err := h.getBucketConfiguration(r.ctx, r.bucket)
	if err != nil {
		return err
	}
	if err := h.requireEncryption(r, s3error.NoSuchEncryptionConfiguration); err != nil {
		return err
	}
	var configuration encryptionConfiguration
	configuration.Rule.Default = &defaultEncryption{Algorithm: encryptionAlgorithm}
	configuration.Rule.BucketKeyEnabled = bucket.Encryption.IsBucketKeyEnabled
	if bucket.Encryption.BlocksCustomerKeys {
		configuration.Rule.Blocked = &blockedEncryption{Types: []string{customerKeyEncryption}}
	}
	return r.sendResult("ServerSideEncryptionConfiguration", configuration)
}

func (h *handler) putBucketEncryption(r *request) error {
	var configuration encryptionConfiguration
	if err := r.readXML(maxConfigurationDocumentBytes, &configuration); err != nil {
		return err
	}
	options, err := configuration.parseOptions()
	if err != nil {
		return err
	}
	if err := h.requireEncryption(r, s3error.NotImplemented); err != nil {
		return err
	}
	return h.client.SetBucketEncryption(r.ctx, r.bucket, options)
}

// deleteBucketEncryption restores the default, which as in S3 is still encryption.
func (h *handler) deleteBucketEncryption(r *request) error {
	return r.sendNoContent(h.client.SetBucketEncryption(r.ctx, r.bucket, client.BucketEncryption{}))
}
