package s3_test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/aws-sdk-go-v2/service/sts"
	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/gateway/session"
	"github.com/zalvora/zalstore/test/testcluster"
)

func provideCredentials(value aws.Credentials) aws.CredentialsProviderFunc {
	return func(context.Context) (aws.Credentials, error) { return value, nil }
}

func (s *s3Suite) tryAssumeRole(caller aws.Credentials, input sts.AssumeRoleInput) (aws.Credentials, error) {
	input.RoleArn, input.RoleSessionName = new("arn:aws:iam::000000000000:role/any"), new("test")
	output, err := sts.New(sts.Options{
		BaseEndpoint: &s.plain.url, Region: "us-east-1", HTTPClient: s.httpClient, RetryMaxAttempts: 1,
		Credentials: provideCredentials(caller),
	}).AssumeRole(s.ctx, &input)
	if err != nil {
		return aws.Credentials{}, err
	}
	issued := output.Credentials
	return aws.Credentials{
		AccessKeyID: *issued.AccessKeyId, SecretAccessKey: *issued.SecretAccessKey, SessionToken: *issued.SessionToken,
		Expires: *issued.Expiration,
	}, nil
}

// assumeRole issues credentials through the plain gateway. policy may be nil.
func (s *s3Suite) assumeRole(parent client.AccessKey, policy *string) aws.Credentials {
	issued, err := s.tryAssumeRole(aws.Credentials{AccessKeyID: parent.ID, SecretAccessKey: parent.Secret},
		sts.AssumeRoleInput{Policy: policy})
	s.NoError(err)
	s.WithinDuration(time.Now().Add(time.Hour), issued.Expires, testcluster.WaitTimeout)
	return issued
}

// newSessionClient uses the other gateway.
func (s *s3Suite) newSessionClient(issued aws.Credentials) *s3.Client {
	return s.newSDKClient(s.secure.url, func(options *s3.Options) { options.Credentials = provideCredentials(issued) })
}

func (s *s3Suite) sendInSession(issued aws.Credentials, method, target string, header headers) response {
	signed := headers{"X-Amz-Security-Token": issued.SessionToken}
	for name, value := range header {
		signed[name] = value
	}
	return s.sendAs(client.AccessKey{ID: issued.AccessKeyID, Secret: issued.SecretAccessKey}, method, target, signed)
}

// formatSessionPolicy allows actions on the keys below "4/".
func (s *s3Suite) formatSessionPolicy(actions string) *string {
	return new(fmt.Sprintf(`{"Statement": [{"Effect": "Allow", "Action": %s, "Resource": "arn:aws:s3:::%s/4/*"},
		{"Effect": "Allow", "Action": "s3:ListBucket", "Resource": "arn:aws:s3:::%[2]s",
			"Condition": {"StringLike": {"s3:prefix": "4/*"}}}]}`, actions, s.bucket))
}

func (s *s3Suite) createUnrestrictedKey() client.AccessKey {
	return s.createAccessKey(client.Grant{Bucket: client.AllBuckets, Actions: client.AllActions})
}

func (s *s3Suite) TestSessionReachesNoKeyOutsideItsPrefix() {
	s.putObject("4/a", []byte("own"))
	s.putObject("42/a", []byte("other"))
	foreignUpload := getUploadTarget(s.createUpload("42/a", "", ""))
	issued := s.assumeRole(s.createUnrestrictedKey(), s.formatSessionPolicy(`"s3:*"`))
	for _, request := range []string{
		"GET 42/a", "GET 42/a?tagging", "GET 42/a?acl", "GET 42/a?versionId=null", "GET 42/a?prefix=4/", "PUT 42/a",
		"PUT 42/a?tagging", "DELETE 42/a", "DELETE 42/a?tagging", "DELETE 42/a?versionId=null", "POST 42/a?uploads",
		"GET " + foreignUpload, "DELETE " + foreignUpload, "PUT " + foreignUpload + "&partNumber=1",
		"GET ", "GET ?list-type=2&prefix=4", "GET ?versions&prefix=4/", "GET ?uploads&prefix=4/",
		"GET ?policy", "GET ?lifecycle", "PUT ?versioning", "PUT ?cors", "PUT ", "DELETE ",
	} {
		method, target, _ := strings.Cut(request, " ")
		s.requireFailure("403 AccessDenied", s.sendInSession(issued, method, target, nil), request)
	}
	s.requireFailure("403 AccessDenied",
		s.sendInSession(issued, "PUT", "4/b", headers{"X-Amz-Copy-Source": s.bucket + "/42/a"}))
	for _, method := range []string{"GET", "DELETE"} {
		s.requireFailure("404 NoSuchUpload",
			s.sendInSession(issued, method, strings.Replace(foreignUpload, "42/a", "4/a", 1), nil), method)
	}

	sdk := s.newSessionClient(issued)
	form := s.presignForm(sdk, "42/a")
	s.requireFailure("403 AccessDenied", s.sendForm(form, nil, "content"))
	deleted, err := sdk.DeleteObjects(s.ctx, &s3.DeleteObjectsInput{
		Bucket: &s.bucket, Delete: &types.Delete{Objects: []types.ObjectIdentifier{{Key: new("4/a")}, {Key: new("42/a")}}},
	})
	s.NoError(err)
	s.Len(deleted.Errors, 1)
	s.Equal("AccessDenied", *deleted.Errors[0].Code)
	s.requireAbsent("4/a")
	s.requireContent("42/a", []byte("other"))
	s.Equal([]string{s.bucket}, s.listBuckets(sdk, ""))
}

func (s *s3Suite) TestSessionUploadsAndReadsThroughEveryInterface() {
	parent, policy := s.createUnrestrictedKey(), s.formatSessionPolicy(`["s3:GetObject", "s3:PutObject"]`)
	issued := s.assumeRole(parent, policy)
	sdk := s.newSessionClient(issued)
	_, err := sdk.PutObject(s.ctx,
		&s3.PutObjectInput{Bucket: &s.bucket, Key: new("4/sdk"), Body: strings.NewReader("sdk")})
	s.NoError(err)
	s.requireStatus(http.StatusNoContent, s.sendForm(s.presignForm(sdk, "4/form"), nil, "form"))
	presigned, err := s3.NewPresignClient(sdk).PresignGetObject(s.ctx,
		&s3.GetObjectInput{Bucket: &s.bucket, Key: new("4/sdk")})
	s.NoError(err)
	s.Equal("sdk", s.requireStatus(http.StatusOK, s.sendUnsigned(http.MethodGet, presigned.URL, "", nil)).body)

	provider := credentials.New(&credentials.STSAssumeRole{
		Client: s.httpClient, STSEndpoint: s.plain.url,
		Options: credentials.STSAssumeRoleOptions{AccessKey: parent.ID, SecretKey: parent.Secret, Policy: *policy},
	})
	minioClient, err := minio.New(s.plain.address, &minio.Options{Creds: provider, Transport: s.httpClient.Transport})
	s.NoError(err)
	content := testcluster.GenerateContent(17 << 20)
	_, err = minioClient.PutObject(s.ctx, s.bucket, "4/parts", strings.NewReader(string(content)), int64(len(content)),
		minio.PutObjectOptions{})
	s.NoError(err)
	s.requireContent("4/parts", content)
	listing, err := sdk.ListObjectsV2(s.ctx, &s3.ListObjectsV2Input{Bucket: &s.bucket, Prefix: new("4/")})
	s.NoError(err)
	s.Len(listing.Contents, 3)

	for _, request := range []string{
		"DELETE 4/sdk", "GET 4/sdk?versionId=null", "GET 4/sdk?tagging", "PUT 4/sdk?tagging",
	} {
		method, target, _ := strings.Cut(request, " ")
		s.requireFailure("403 AccessDenied", s.sendInSession(issued, method, target, nil), request)
	}
	s.requireFailure("403 AccessDenied", s.sendInSession(issued, "PUT", "4/sdk", headers{"X-Amz-Tagging": "a=b"}))
}

func (s *s3Suite) TestSessionEndsWithItsParentAndHasNoMoreAccess() {
	s.putObject("4/a", []byte("content"))
	reader := s.createAccessKey(client.Grant{Bucket: s.bucket})
	issued := s.assumeRole(reader, s.formatSessionPolicy(`"s3:*"`))
	s.requireStatus(http.StatusOK, s.sendInSession(issued, "GET", "4/a", nil))
	s.requireFailure("403 AccessDenied", s.sendInSession(issued, "PUT", "4/a", nil))
	s.NoError(s.store.RevokeAccessKey(s.ctx, reader.ID))
	s.waitUntil("the session is refused", func() bool { return s.sendInSession(issued, "GET", "4/a", nil).status == 403 })

	unscoped := s.assumeRole(s.createUnrestrictedKey(), nil)
	s.requireStatus(http.StatusOK, s.sendInSession(unscoped, "PUT", "any", nil))
	s.requireFailure("403 AccessDenied", s.sendInSession(unscoped, "DELETE", "?policy", nil))
	s.requireFailure("403 AccessDenied", s.sendInSession(unscoped, "DELETE", "?cors", nil))
	_, err := s.tryAssumeRole(unscoped, sts.AssumeRoleInput{})
	s.requireErrorCode("AccessDenied", err)
}

func (s *s3Suite) TestChangedOrExpiredSessionTokenIsRefused() {
	parent := s.createUnrestrictedKey()
	issued := s.assumeRole(parent, s.formatSessionPolicy(`"s3:GetObject"`))
	token, err := session.ParseToken(issued.SessionToken, issued.AccessKeyID, time.Now())
	s.NoError(err)

	changed := issued
	token.Scope = nil
	changed.SessionToken, err = token.Encode()
	s.NoError(err)
	s.requireFailure("403 SignatureDoesNotMatch", s.sendInSession(changed, "PUT", "4/a", nil))
	changed.SessionToken = ""
	s.requireFailure("403 InvalidAccessKeyId", s.sendInSession(changed, "PUT", "4/a", nil))
	changed.SessionToken = "text"
	s.requireFailure("400 InvalidToken", s.sendInSession(changed, "PUT", "4/a", nil))

	token.ExpiryUnix = time.Now().Unix() - 1
	changed.SessionToken, err = token.Encode()
	s.NoError(err)
	changed.SecretAccessKey, err = session.DeriveSecret(parent.Secret, changed.SessionToken)
	s.NoError(err)
	s.requireFailure("400 ExpiredToken", s.sendInSession(changed, "PUT", "4/a", nil))
	s.requireAbsent("4/a")
}

func (s *s3Suite) TestAssumeRoleRefusesWhatItWouldNotEnforce() {
	parent := s.createUnrestrictedKey()
	caller := aws.Credentials{AccessKeyID: parent.ID, SecretAccessKey: parent.Secret}
	for _, request := range []struct {
		input    sts.AssumeRoleInput
		expected string
	}{
		{sts.AssumeRoleInput{Policy: new("")}, "MalformedPolicyDocument"},
		{sts.AssumeRoleInput{DurationSeconds: new(int32(899))}, "ValidationError"},
		{sts.AssumeRoleInput{DurationSeconds: new(int32(43201))}, "ValidationError"},
		{sts.AssumeRoleInput{ExternalId: new("external")}, "NotImplemented"},
	} {
		_, err := s.tryAssumeRole(caller, request.input)
		s.requireErrorCode(request.expected, err)
	}
	caller.SecretAccessKey = "wrong"
	_, err := s.tryAssumeRole(caller, sts.AssumeRoleInput{})
	s.requireErrorCode("SignatureDoesNotMatch", err)
}
