package s3_test

import (
	"fmt"
	"net/http"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/aws-sdk-go-v2/service/sts"

	"github.com/zalvora/zalstore/client"
)

func (s *s3Suite) TestBucketTags() {
	bucket, expected := s.bucket+"-tagged", []types.Tag{{Key: new("café"), Value: new("<+>")}}
	creation := &s3.CreateBucketInput{
		Bucket: &bucket, CreateBucketConfiguration: &types.CreateBucketConfiguration{Tags: expected},
	}
	_, err := s.sdk.CreateBucket(s.ctx, creation)
	s.NoError(err)
	creation.CreateBucketConfiguration.Tags = []types.Tag{{Key: new("other"), Value: new("")}}
	_, err = s.sdk.CreateBucket(s.ctx, creation)
	s.requireErrorCode("BucketAlreadyOwnedByYou", err)
	output, err := s.sdk.GetBucketTagging(s.ctx, &s3.GetBucketTaggingInput{Bucket: &bucket})
	s.NoError(err)
	s.Equal(expected, output.TagSet)
	s.NoError(s.store.DeleteBucket(s.ctx, bucket))

	var keysAndValues []string
	for index := range client.MaxBucketTagCount {
		keysAndValues = append(keysAndValues, fmt.Sprintf("%0128d", index), strings.Repeat("é", client.MaxTagValueLength))
	}
	s.requireStatus(204, s.sendSigned(http.MethodPut, "?tagging", formatTagging(keysAndValues...), nil))
	for _, document := range []string{
		formatTagging(append(keysAndValues, "a", "b")...), formatTagging("a", "b", "a", "c"), formatTagging("aws:a", "b"),
	} {
		s.requireFailure("400 InvalidTag", s.sendSigned(http.MethodPut, "?tagging", document, nil))
	}
	info, err := s.store.GetBucket(s.ctx, s.bucket)
	s.NoError(err)
	s.Len(info.Tags, client.MaxBucketTagCount)
	s.requireStatus(204, s.sendSigned(http.MethodDelete, "?tagging", "", nil))
	s.requireFailure("404 NoSuchTagSet", s.sendSigned(http.MethodGet, "?tagging", "", nil))
}

func (s *s3Suite) TestDefaultEncryptionAcceptsOnlyAES256() {
	getRules := func() []types.ServerSideEncryptionRule {
		output, err := s.sdk.GetBucketEncryption(s.ctx, &s3.GetBucketEncryptionInput{Bucket: &s.bucket})
		s.NoError(err)
		return output.ServerSideEncryptionConfiguration.Rules
	}
	defaultRules := getRules()
	expected := []types.ServerSideEncryptionRule{{
		ApplyServerSideEncryptionByDefault: &types.ServerSideEncryptionByDefault{SSEAlgorithm: "AES256"},
		BlockedEncryptionTypes:             &types.BlockedEncryptionTypes{EncryptionType: []types.EncryptionType{"SSE-C"}},
		BucketKeyEnabled:                   new(true),
	}}
	_, err := s.sdk.PutBucketEncryption(s.ctx, &s3.PutBucketEncryptionInput{
		Bucket: &s.bucket, ServerSideEncryptionConfiguration: &types.ServerSideEncryptionConfiguration{Rules: expected},
	})
	s.NoError(err)
	formatDefault := func(algorithm, rest string) string {
		return "<ApplyServerSideEncryptionByDefault><SSEAlgorithm>" + algorithm + "</SSEAlgorithm>" + rest +
			"</ApplyServerSideEncryptionByDefault>"
	}
	for _, refusal := range []struct{ rule, failure string }{
		{"", "400 MalformedXML"},
		{formatDefault("AES128", ""), "400 MalformedXML"},
		{formatDefault("AES256", "<Future/>"), "400 MalformedXML"},
		{formatDefault("AES256", "<KMSMasterKeyID>a</KMSMasterKeyID>"), "400 InvalidArgument"},
		{formatDefault("aws:kms", ""), "501 NotImplemented"},
		{"<BlockedEncryptionTypes><EncryptionType>NONE</EncryptionType></BlockedEncryptionTypes>", "501 NotImplemented"},
	} {
		document := "<ServerSideEncryptionConfiguration><Rule>" + refusal.rule + "</Rule></ServerSideEncryptionConfiguration>"
		s.requireFailure(refusal.failure, s.sendSigned(http.MethodPut, "?encryption", document, nil), refusal.rule)
	}
	s.Equal(expected, getRules())
	s.requireStatus(204, s.sendSigned(http.MethodDelete, "?encryption", "", nil))
	s.Equal(defaultRules, getRules())
}

func (s *s3Suite) TestOwnershipControlsAcceptOnlyBucketOwnerEnforced() {
	putOwnership := func(ownership types.ObjectOwnership) error {
		_, err := s.sdk.PutBucketOwnershipControls(s.ctx, &s3.PutBucketOwnershipControlsInput{
			Bucket:            &s.bucket,
			OwnershipControls: &types.OwnershipControls{Rules: []types.OwnershipControlsRule{{ObjectOwnership: ownership}}},
		})
		return err
	}
	s.requireStatus(200, s.sendSigned(http.MethodGet, "?ownershipControls", "", nil))
	s.requireStatus(204, s.sendSigned(http.MethodDelete, "?ownershipControls", "", nil))
	s.requireErrorCode("NotImplemented", putOwnership("ObjectWriter"))
	s.requireErrorCode("MalformedXML", putOwnership("Future"))
	s.requireFailure("404 OwnershipControlsNotFoundError", s.sendSigned(http.MethodGet, "?ownershipControls", "", nil))
	s.NoError(putOwnership("BucketOwnerEnforced"))
	output, err := s.sdk.GetBucketOwnershipControls(s.ctx, &s3.GetBucketOwnershipControlsInput{Bucket: &s.bucket})
	s.NoError(err)
	s.Equal([]types.OwnershipControlsRule{{ObjectOwnership: "BucketOwnerEnforced"}}, output.OwnershipControls.Rules)
}

func (s *s3Suite) TestPublicAccessBlockIsEnforced() {
	putBlock := func(block types.PublicAccessBlockConfiguration) {
		_, err := s.sdk.PutPublicAccessBlock(s.ctx,
			&s3.PutPublicAccessBlockInput{Bucket: &s.bucket, PublicAccessBlockConfiguration: &block})
		s.NoError(err)
	}
	s.requireFailure("404 NoSuchPublicAccessBlockConfiguration",
		s.sendSigned(http.MethodGet, "?publicAccessBlock", "", nil))
	s.putObject("public/a", []byte("content"))
	s.allowPublicReads("public/*")

	putBlock(types.PublicAccessBlockConfiguration{BlockPublicPolicy: new(true), BlockPublicAcls: new(true)})
	output, err := s.sdk.GetPublicAccessBlock(s.ctx, &s3.GetPublicAccessBlockInput{Bucket: &s.bucket})
	s.NoError(err)
	s.Equal(&types.PublicAccessBlockConfiguration{
		BlockPublicPolicy: new(true), BlockPublicAcls: new(true), IgnorePublicAcls: new(false),
		RestrictPublicBuckets: new(false),
	}, output.PublicAccessBlockConfiguration)
	s.requireFailure("403 AccessDenied", s.sendSigned(http.MethodPut, "?policy", s.formatPolicy("s3:GetObject", "*"), nil))
	s.ErrorIs(s.store.SetPublicPrefixes(s.ctx, s.bucket, ""), client.ErrPublicAccessBlocked)
	s.Contains(s.cluster.Run("bucket", "policy", "set", s.bucket, "--public-prefix", "a").Stderr, "BlockPublicPolicy")
	for _, acl := range []string{"public-read", "public-read-write", "authenticated-read"} {
		s.requireFailure("403 AccessDenied", s.sendSigned(http.MethodPut, "public/a", "other", headers{"X-Amz-Acl": acl}))
	}
	s.requireFailure("400 MalformedXML", s.sendSigned(http.MethodPut, "?publicAccessBlock",
		"<PublicAccessBlockConfiguration><Future>true</Future></PublicAccessBlockConfiguration>", nil))
	s.Equal("content", s.sendAnonymous(http.MethodGet, "public/a", nil).body)

	putBlock(types.PublicAccessBlockConfiguration{RestrictPublicBuckets: new(true)})
	s.requireFailure("403 AccessDenied", s.sendAnonymous(http.MethodGet, "public/a", nil))
	s.requireStatus(204, s.sendSigned(http.MethodDelete, "?publicAccessBlock", "", nil))
	s.Equal("content", s.sendAnonymous(http.MethodGet, "public/a", nil).body)

	s.Contains(s.cluster.MustRun("bucket", "policy", "block", s.bucket), "has no public keys")
	s.requireFailure("403 AccessDenied", s.sendAnonymous(http.MethodGet, "public/a", nil))
	s.Contains(s.cluster.MustRun("bucket", "policy", "unblock", s.bucket), "Anyone may get")
	s.Equal("content", s.sendAnonymous(http.MethodGet, "public/a", nil).body)
}

func (s *s3Suite) TestCallerIdentityNamesTheAccessKey() {
	options := s.sdk.Options()
	credentials, err := options.Credentials.Retrieve(s.ctx)
	s.NoError(err)
	output, err := sts.New(sts.Options{
		BaseEndpoint: &s.plain.url, Region: options.Region, Credentials: options.Credentials,
	}).GetCallerIdentity(s.ctx, &sts.GetCallerIdentityInput{})
	s.NoError(err)
	s.Equal(credentials.AccessKeyID, *output.UserId)
	s.Equal("000000000000", *output.Account)
}
