package s3_test

import (
	"net/http"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/zalvora/zalstore/client"
)

const (
	wrongCRC32 = "AAAAAQ=="
	wrongMD5   = "AAAAAAAAAAAAAAAAAAAAAA=="
)

func (s *s3Suite) TestFormRefusesRestrictionsOutsideItsLeadingFields() {
	s.putObject("key", []byte("old"))
	for name, value := range (headers{
		"If-None-Match": "*", "If-Match": "other", "X-Amz-Checksum-Crc32": wrongCRC32, "Content-Md5": wrongMD5,
		"X-Amz-Object-Lock-Mode": "COMPLIANCE", "X-Amz-Server-Side-Encryption-Customer-Algorithm": "AES256",
	}) {
		body, header := s.encodeForm(s.presignForm(s.sdk, "key"), nil, "new")
		trailingField := strings.Replace(body, `name="submit"`, `name="`+name+`"`, 1)
		s.requireFailure("400 InvalidArgument",
			s.sendUnsigned(http.MethodPost, s.getURL(s.plain, ""), trailingField, header), name)
		header[name] = value
		s.requireFailure("501 NotImplemented", s.sendUnsigned(http.MethodPost, s.getURL(s.plain, ""), body, header), name)
	}
	s.requireContent("key", []byte("old"))
}

func (s *s3Suite) TestCopyEnforcesOrRefusesEveryRestriction() {
	s.putObject("source", []byte("new"))
	s.putObject("key", []byte("old"))
	const unmodifiedSince = "X-Amz-Copy-Source-If-Unmodified-Since"
	for _, target := range []string{getUploadTarget(s.createUpload("key", "", "")) + "&partNumber=1", "key"} {
		sendCopy := func(name, value string) response {
			return s.sendSigned(http.MethodPut, target, "", headers{"X-Amz-Copy-Source": s.bucket + "/source", name: value})
		}
		for _, test := range [][3]string{
			{"400 BadDigest", "X-Amz-Checksum-Crc32", wrongCRC32},
			{"400 BadDigest", "Content-Md5", wrongMD5},
			{"412 PreconditionFailed", unmodifiedSince, "Mon, 6 Jan 2020 00:00:00 GMT"},
			{"412 PreconditionFailed", unmodifiedSince, "Mon, 06 Jan 2020 00:00:00 +0100"},
			{"400 InvalidArgument", unmodifiedSince, "yesterday"},
			{"400 InvalidArgument", "X-Amz-Copy-Source-If-Match", ""},
		} {
			s.requireFailure(test[0], sendCopy(test[1], test[2]), test)
		}
		s.requireContent("key", []byte("old"))
		s.requireStatus(200, sendCopy("X-Amz-Checksum-Crc32", s.encodeChecksum("CRC32", []byte("new"))))
		s.requireStatus(200, sendCopy("Content-Md5", s.encodeChecksum("MD5", nil)))
	}
}

func (s *s3Suite) TestOperationRefusesRestrictionsThatItCannotEnforce() {
	upload := getUploadTarget(s.createUpload("key", "", ""))
	for _, test := range [][4]string{
		{http.MethodPut, upload + "&partNumber=1", "If-None-Match", "*"},
		{http.MethodDelete, upload, "If-Match", "other"},
		{http.MethodPost, "key?uploads", "X-Amz-Checksum-Crc32", wrongCRC32},
		{http.MethodPut, "key", "X-Amz-Copy-Source-If-Match", "other"},
		{http.MethodPut, "key", "X-Amz-Mp-Object-Size", "1"},
		{http.MethodDelete, "", "If-Match", "other"},
	} {
		s.requireFailure("501 NotImplemented", s.sendSigned(test[0], test[1], "", headers{test[2]: test[3]}), test)
	}
}

func (s *s3Suite) TestCompletionObeysItsOwnConditionAndThatOfItsUpload() {
	etag := s.putObject("key", []byte("old"))
	complete := func(creation client.Condition, ifMatch string) response {
		created, err := s.store.CreateUpload(s.ctx, s.bucket, "key", &client.UploadOptions{Condition: creation})
		s.NoError(err)
		upload := &s3.CreateMultipartUploadOutput{Bucket: &s.bucket, Key: &created.Key, UploadId: &created.ID}
		return s.sendCompletion(upload, headers{"If-Match": ifMatch}, s.uploadPart(upload, 1, []byte("new")))
	}
	s.requireStatus(412, complete(client.Condition{IfAbsent: true}, "*"))
	s.requireStatus(412, complete(client.Condition{IfMatch: "other"}, "*"))
	s.requireStatus(412, complete(client.Condition{IfMatch: "other"}, etag))
	s.requireStatus(412, complete(client.Condition{IfMatch: "*"}, "other"))
	s.requireContent("key", []byte("old"))
	s.requireStatus(200, complete(client.Condition{IfMatch: etag}, etag))
}

func (s *s3Suite) TestRestrictionsThatHoldAreAccepted() {
	body, header := s.encodeForm(s.presignForm(s.sdk, "key"), nil, "new")
	header["X-Amz-Acl"], header["X-Amz-Server-Side-Encryption"] = "private", "AES256"
	body = strings.TrimSpace(body) + "\n"
	s.requireStatus(204, s.sendUnsigned(http.MethodPost, s.getURL(s.plain, ""), body, header))
	s.requireContent("key", []byte("new"))

	upload := s.createUpload("key", "", "")
	etag := *s.uploadPart(upload, 1, []byte("part")).ETag
	complete := func(size string) response {
		return s.sendSigned(http.MethodPost, getUploadTarget(upload), "<CompleteMultipartUpload><Part><LastModified/><Size>"+
			size+"</Size><PartNumber>1</PartNumber><ETag>"+etag+"</ETag></Part></CompleteMultipartUpload>", nil)
	}
	s.requireFailure("400 InvalidPart", complete("5"))
	s.requireStatus(200, complete("4"))
}
