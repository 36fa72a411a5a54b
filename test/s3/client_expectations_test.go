package s3_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/test/testcluster"
)

func (s *s3Suite) TestOnlyThePrivateACLIsReadAndSet() {
	s.putObject("key", []byte("content"))
	acl, err := s.sdk.GetObjectAcl(s.ctx, &s3.GetObjectAclInput{Bucket: &s.bucket, Key: new("key")})
	s.NoError(err)
	s.Len(acl.Grants, 1)
	s.Equal(types.PermissionFullControl, acl.Grants[0].Permission)
	s.Equal(types.TypeCanonicalUser, acl.Grants[0].Grantee.Type)
	s.Equal(acl.Owner.ID, acl.Grants[0].Grantee.ID)

	policy := &types.AccessControlPolicy{Owner: acl.Owner, Grants: acl.Grants}
	input := &s3.PutBucketAclInput{Bucket: &s.bucket, AccessControlPolicy: policy}
	_, err = s.sdk.PutBucketAcl(s.ctx, input)
	s.NoError(err)
	policy.Grants = append(policy.Grants, types.Grant{
		Permission: types.PermissionRead, Grantee: &types.Grantee{Type: types.TypeGroup, URI: new("AllUsers")},
	})
	_, err = s.sdk.PutBucketAcl(s.ctx, input)
	s.requireErrorCode("NotImplemented", err)

	for _, target := range []string{"?acl", "key?acl"} {
		s.requireStatus(200, s.sendSigned(http.MethodGet, target, "", nil))
		s.requireStatus(200, s.sendSigned(http.MethodPut, target, "", headers{"X-Amz-Acl": "private"}))
		s.requireStatus(501, s.sendSigned(http.MethodPut, target, "", headers{"X-Amz-Acl": "public-read"}))
		s.requireFailure("400 MalformedXML", s.sendSigned(http.MethodPut, target, "", nil))
		s.requireFailure("501 NotImplemented", s.sendSigned(http.MethodDelete, target, "", nil))
	}
	s.requireFailure("404 NoSuchKey", s.sendSigned(http.MethodPut, "absent?acl", "", headers{"X-Amz-Acl": "private"}))
	s.requireContent("key", []byte("content"))
}

func (s *s3Suite) TestAbsentConfigurationsHaveTheirOwnErrors() {
	for target, expected := range map[string]string{
		"?website": "NoSuchWebsiteConfiguration", "?replication": "ReplicationConfigurationNotFoundError",
	} {
		s.requireFailure("404 "+expected, s.sendSigned(http.MethodGet, target, "", nil))
		s.requireFailure("501 NotImplemented", s.sendSigned(http.MethodPut, target, "", nil))
	}
	s.requireFailure("404 ObjectLockConfigurationNotFoundError", s.sendSigned(http.MethodGet, "?object-lock", "", nil))
	s.bucket = "absent"
	s.requireFailure("404 NoSuchBucket", s.sendSigned(http.MethodGet, "?policy", "", nil))
}

func (s *s3Suite) TestRequestsWithoutFurtherEffectAreAccepted() {
	header := headers{"X-Amz-Expected-Bucket-Owner": "123456789012", "X-Amz-Bypass-Governance-Retention": "true"}
	s.requireStatus(200, s.sendSigned(http.MethodPut, "key", "content", header))
	s.Equal("content", s.sendSigned(http.MethodGet, "key", "", header).body)
	s.Contains(s.sendSigned(http.MethodGet, "?list-type=2&metadata=true", "", nil).body, "<Key>key</Key>")
	for _, url := range []string{s.presignV2(http.MethodGet, "key", 60), s.presignV4(http.MethodGet, "key", 60)} {
		s.Equal("content", s.sendUnsigned(http.MethodGet, url, "", headers{"X-Amz-Cf-Id": "id"}).body)
	}
	s.requireStatus(204, s.sendSigned(http.MethodDelete, "key", "", header))
}

func (s *s3Suite) TestErrorNamesARemovedSignedHeader() {
	request := s.signRequest(s.newRequest(http.MethodGet, s.getURL(s.plain, "key"), "", headers{"X-Amz-Meta-A": "1"}))
	request.Header.Del("X-Amz-Meta-A")
	actual := s.sendRequest(request)
	s.requireFailure("403 SignatureDoesNotMatch", actual)
	s.Contains(actual.body, "x-amz-meta-a is signed, but missing")
}

func (s *s3Suite) TestLatin1HeaderIsStoredAsUTF8AndReturnedUnchanged() {
	for _, name := range []string{"caf\xe9.jpg", "café.jpg"} {
		header := headers{"Content-Disposition": "inline; filename=" + name, "X-Amz-Meta-Name": name}
		s.requireStatus(200, s.sendSigned(http.MethodPut, "key", "content", header))
		head := s.sendSigned(http.MethodHead, "key", "", nil)
		s.Equal("inline; filename="+name, head.header.Get("Content-Disposition"))
		s.Equal(name, head.header.Get("X-Amz-Meta-Name"))
		stored, err := s.store.Head(s.ctx, s.bucket, "key")
		s.NoError(err)
		s.Equal("café.jpg", stored.Headers["x-amz-meta-name"])
	}
}

func (s *s3Suite) TestCopyOntoItselfMustChangeSomething() {
	s.putObject("key", []byte("content"))
	header := headers{"X-Amz-Copy-Source": s.bucket + "/key"}
	s.requireFailure("400 InvalidRequest", s.sendSigned(http.MethodPut, "key", "", header))
	header["X-Amz-Checksum-Algorithm"] = "SHA256"
	s.requireStatus(200, s.sendSigned(http.MethodPut, "key", "", header))
}

func (s *s3Suite) TestPartsAndCopiesOfAMultipartObjectHaveChecksums() {
	contents := [][]byte{
		testcluster.GenerateContent(client.MinPartBytes), testcluster.GenerateContent(client.MinPartBytes),
		[]byte("end"),
	}
	checksumMode := headers{"X-Amz-Checksum-Mode": "ENABLED"}
	for _, numbers := range [][]int32{{1, 2, 3}, {2, 3, 7}} {
		upload, err := s.sdk.CreateMultipartUpload(s.ctx, &s3.CreateMultipartUploadInput{
			Bucket: &s.bucket, Key: new("key"), ChecksumAlgorithm: types.ChecksumAlgorithmCrc32,
		})
		s.NoError(err)
		uploadPart := func(number int32, content io.Reader) types.CompletedPart {
			part, err := s.sdk.UploadPart(s.ctx, &s3.UploadPartInput{
				Bucket: &s.bucket, Key: new("key"), UploadId: upload.UploadId, PartNumber: &number, Body: content,
			})
			s.NoError(err)
			return types.CompletedPart{PartNumber: &number, ETag: part.ETag}
		}
		for number := range int32(5) {
			uploadPart(number+1, strings.NewReader("replaced or omitted"))
		}
		var completed types.CompletedMultipartUpload
		for index, number := range numbers {
			completed.Parts = append(completed.Parts, uploadPart(number, bytes.NewReader(contents[index])))
		}
		_, err = s.sdk.CompleteMultipartUpload(s.ctx, &s3.CompleteMultipartUploadInput{
			Bucket: &s.bucket, Key: new("key"), UploadId: upload.UploadId, MultipartUpload: &completed,
		})
		s.NoError(err)
		for index, content := range contents {
			part := s.sendSigned(http.MethodGet, fmt.Sprint("key?partNumber=", index+1), "", checksumMode)
			s.Equal(s.encodeChecksum("CRC32", content), part.header.Get("X-Amz-Checksum-Crc32"),
				"%v, %d", numbers, index)
		}
	}
	s.requireStatus(200, s.sendSigned(http.MethodPut, "copy", "", headers{"X-Amz-Copy-Source": s.bucket + "/key"}))
	for _, target := range []string{"copy", "copy?partNumber=1"} {
		head := s.sendSigned(http.MethodHead, target, "", checksumMode)
		s.Equal(s.encodeChecksum("CRC32", bytes.Join(contents, nil)), head.header.Get("X-Amz-Checksum-Crc32"))
	}
}

func (s *s3Suite) TestResponsesHaveTheHeadersOfHTTPAndS3() {
	first, second := s.sendSigned(http.MethodPut, "key", "a", nil), s.sendSigned(http.MethodPatch, "key", "b", nil)
	s.Len(first.header.Get("X-Amz-Request-Id"), 16)
	s.NotEqual(first.header.Get("X-Amz-Request-Id"), second.header.Get("X-Amz-Request-Id"))
	s.Contains(second.body, "<RequestId>"+second.header.Get("X-Amz-Request-Id")+"<")
	s.Equal("GET, HEAD, PUT, DELETE, POST, OPTIONS", s.requireStatus(405, second).header.Get("Allow"))
}

func (s *s3Suite) TestAbsentBucketIsReportedInsteadOfContinue() {
	s.bucket = "absent"
	connection := s.sendHeaders(s.plain, http.MethodPut, "key", 400_000, headers{"Expect": "100-continue"})
	s.requireFailure("404 NoSuchBucket", s.receiveResponse(connection))
}
