package s3_test

import (
	"net/http"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

func (s *s3Suite) TestServerSideEncryptionIsHonoured() {
	const name = "X-Amz-Server-Side-Encryption"
	for _, request := range []struct{ method, target, body, copySource string }{
		{http.MethodPut, "key", "content", ""}, {http.MethodPost, "key?uploads", "", ""},
		{http.MethodPut, "copy", "", s.bucket + "/key"},
	} {
		fields := headers{name: "AES256"}
		if request.copySource != "" {
			fields["X-Amz-Copy-Source"] = request.copySource
		}
		response := s.sendSigned(request.method, request.target, request.body, fields)
		s.requireStatus(200, response)
		s.Equal([]string{"AES256"}, response.header.Values(name), request.target)
		if delete(fields, name); request.method == http.MethodPut {
			s.Equal("AES256", s.sendSigned(request.method, request.target, request.body, fields).header.Get(name))
		}
	}
	s.requireFailure("400 InvalidArgument", s.sendSigned(http.MethodGet, "key", "", headers{name: "AES256"}))
	s.putObject("large", make([]byte, 9<<20))
	for _, key := range []string{"key", "large"} {
		s.Equal("AES256", s.sendSigned(http.MethodHead, key, "", nil).header.Get(name), key)
	}
	s.requireContent("copy", []byte("content"))

	output, err := s.sdk.GetBucketEncryption(s.ctx, &s3.GetBucketEncryptionInput{Bucket: &s.bucket})
	s.NoError(err)
	s.EqualValues("AES256",
		output.ServerSideEncryptionConfiguration.Rules[0].ApplyServerSideEncryptionByDefault.SSEAlgorithm)
}

func (s *s3Suite) TestCopyOntoItselfThatAsksForEncryptionKeepsItsHeaders() {
	s.requireStatus(200, s.sendSigned(http.MethodPut, "key", "content", headers{"Content-Type": "image/png"}))
	s.requireStatus(200, s.sendSigned(http.MethodPut, "key", "",
		headers{"X-Amz-Copy-Source": s.bucket + "/key", "X-Amz-Server-Side-Encryption": "AES256"}))
	s.Equal("image/png", s.sendSigned(http.MethodHead, "key", "", nil).header.Get("Content-Type"))
	s.requireContent("key", []byte("content"))
}
