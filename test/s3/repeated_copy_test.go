package s3_test

import (
	"net/http"
	"strconv"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

func (s *s3Suite) TestRetriedCopyNamesTheSourceVersionThatItCopied() {
	const sourceVersionHeader = "X-Amz-Copy-Source-Version-Id"
	s.setVersioning("Enabled")
	for _, target := range []string{"copy", getUploadTarget(s.createUpload("copy", "", "")) + "&partNumber=1"} {
		for _, size := range []int{0, 10, 9 << 20} {
			content := strings.Repeat("a", size)
			expected := s.putVersion("source", content)
			header := headers{"X-Amz-Copy-Source": s.bucket + "/source", "Amz-Sdk-Invocation-Id": strconv.Itoa(size)}
			for index, changeSource := range []func(){
				func() {},
				func() { s.putVersion("source", content) },
				func() { s.putVersion("source", "other") },
				func() { s.addDeleteMarker("source") },
			} {
				changeSource()
				copied := s.requireStatus(200, s.sendSigned(http.MethodPut, target, "", header))
				s.Equal(expected, copied.header.Get(sourceVersionHeader), "%s, %d bytes, change %d", target, size, index)
			}
		}
	}
}

func (s *s3Suite) TestCopyIntoASuspendedBucketNamesTheNullVersion() {
	s.setVersioning("Suspended")
	s.putObject("source", []byte("photo"))
	copied := s.sendSigned(http.MethodPut, "copy", "", headers{"X-Amz-Copy-Source": s.bucket + "/source"})
	s.Equal("null", copied.header.Get(versionIDHeader))
}

func (s *s3Suite) TestRetriedPartReturnsItsResultAfterTheCompletion() {
	content := strings.Repeat("a", 9<<20)
	etag := s.putObject("source", []byte(content))
	for body, header := range map[string]headers{content: {}, "": {"X-Amz-Copy-Source": s.bucket + "/source"}} {
		upload := s.createUpload("key", "", "")
		sendPart := func(invocationID string) response {
			header["Amz-Sdk-Invocation-Id"] = invocationID
			return s.sendSigned(http.MethodPut, getUploadTarget(upload)+"&partNumber=1", body, header)
		}
		s.requireStatus(200, sendPart("first"))
		s.requireStatus(200, s.sendCompletion(upload, nil, types.CompletedPart{PartNumber: new(int32(1)), ETag: &etag}))
		repetition := s.requireStatus(200, sendPart("first"))
		s.Contains(repetition.header.Get("ETag")+repetition.body, strings.Trim(etag, `"`))
		s.requireFailure("404 NoSuchUpload", sendPart("second"))
	}
}
