package state

import (
	"cmp"

	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

// maxBucketTagBytes holds 50 tags of 384 characters that take 4 bytes each.
const maxBucketTagBytes = 80 << 10

// updateBucket stores the changes that update makes to the description of the bucket with name.
func (m *Machine) updateBucket(name string, update func(*protocol.Bucket)) *protocol.Outcome {
	b := m.buckets.byName[name]
	if b == nil {
		return NewBucketNotFound(name)
	}
	update(b.Description)
	m.batch.setRecord(schema.MakeBucketKey(name), b.Bucket)
	return &protocol.Outcome{}
}

func (m *Machine) setBucketCORS(change *protocol.SetBucketCORS) *protocol.Outcome {
	return m.updateBucket(change.Bucket, func(b *protocol.Bucket) { b.CorsConfiguration = change.CorsConfiguration })
}

func (m *Machine) setBucketPolicy(change *protocol.SetBucketPolicy) *protocol.Outcome {
	b := m.buckets.byName[change.Bucket]
	if b != nil && b.Description.PublicAccessBlock.GetBlocksPublicPolicy() && len(change.Policy.GetPublicPrefixes()) > 0 {
		return newRefusal(protocol.Code_PUBLIC_ACCESS_BLOCKED,
			"the public access block of bucket %q has BlockPublicPolicy, which forbids a public policy", change.Bucket)
	}
	return m.updateBucket(change.Bucket, func(b *protocol.Bucket) { b.Policy = change.Policy })
}

func (m *Machine) setPublicAccessBlock(change *protocol.SetPublicAccessBlock) *protocol.Outcome {
	return m.updateBucket(change.Bucket, func(b *protocol.Bucket) { b.PublicAccessBlock = change.Block })
}

func (m *Machine) setBucketTags(change *protocol.SetBucketTags) *protocol.Outcome {
	return m.updateBucket(change.Bucket, func(b *protocol.Bucket) { b.Tags = change.Tags })
}

func (m *Machine) setBucketEncryption(change *protocol.SetBucketEncryption) *protocol.Outcome {
	return m.updateBucket(change.Bucket, func(b *protocol.Bucket) { b.Encryption = change.Encryption })
}

func (m *Machine) setOwnershipControls(change *protocol.SetOwnershipControls) *protocol.Outcome {
	return m.updateBucket(change.Bucket, func(b *protocol.Bucket) { b.LacksOwnershipControls = change.IsDeleted })
}

func validateCORSChange(change *protocol.SetBucketCORS) error {
	return validateRange("size of the CORS configuration", len(change.CorsConfiguration), 0, maxCORSBytes)
}

func validatePolicyChange(change *protocol.SetBucketPolicy) error {
	prefixBytes := 0
	for _, prefix := range change.Policy.GetPublicPrefixes() {
		prefixBytes += len(prefix) + 1 // The addition bounds the number of empty prefixes.
	}
	return cmp.Or(
		validateRange("size of the policy", len(change.Policy.GetDocument()), 0, protocol.MaxPolicyBytes),
		validateRange("size of the public prefixes", prefixBytes, 0, protocol.MaxPolicyBytes))
}

func validateBucketTagChange(change *protocol.SetBucketTags) error {
	return validateBucketTags(change.Tags)
}

func validateBucketTags(tags []*protocol.BucketTag) error {
	encodedBytes := (&protocol.Bucket{Tags: tags}).SizeVT()
	return validateRange("size of the bucket's tags", encodedBytes, 0, maxBucketTagBytes)
}
