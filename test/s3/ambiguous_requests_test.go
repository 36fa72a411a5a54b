package s3_test

import (
	"net/http"
	"strings"
)

func (s *s3Suite) TestDocumentThatIsOnlyPartlyUnderstoodChangesNothing() {
	for _, key := range []string{"a", "ab", "b", " "} {
		s.putObject(key, []byte("content"))
	}
	const entry = "<Object><Key>a</Key></Object>"
	for _, content := range []string{
		"<Object><Key>a<i>x</i>b</Key></Object>",
		"<Object><Key> <i>x</i></Key></Object>",
		"<Object><Key>a</Key><Key>b</Key></Object>",
		"<Object><Key>a</Key><VersionId><i>1</i></VersionId></Object>",
		"<Object><Key>a</Key><VersionId>1</VersionId><VersionId>null</VersionId></Object>",
		"<Object>b<Key>a</Key></Object>",
		"<Object><Key>a</Key>" + strings.Repeat("<i/>", 100) + "</Object>",
		entry + "<object><Key>b</Key></object>",
		entry + "<Quiet>true</Quiet><Quiet>false</Quiet>",
		entry + "</Delete>garbage<Delete>",
		entry + "</Delete><Delete>" + entry,
	} {
		body := "<Delete>" + content + "</Delete>"
		s.requireFailure("400 MalformedXML", s.sendSigned(http.MethodPost, "?delete", body, nil), body)
	}
	const document = "<Delete>" + entry + "</Delete>"
	for _, body := range []string{document + "text", document + "<", "text" + document, "<!DOCTYPE a>" + document} {
		s.requireFailure("400 MalformedXML", s.sendSigned(http.MethodPost, "?delete", body, nil), body)
	}
	s.requireFailure("501 NotImplemented", s.sendSigned(http.MethodPost, "?delete", document, headers{"If-Match": "a"}))
	const emptyVersion = "<Delete><Object><Key>a</Key><VersionId/></Object></Delete>"
	s.Contains(s.sendSigned(http.MethodPost, "?delete", emptyVersion, nil).body, "<Code>InvalidArgument</Code>")
	s.Equal([]string{" ", "a", "ab", "b"}, s.listV2(listQuery{pageSize: 1000}))

	const edited = "\ufeff<?xml version=\"1.0\"?>\r\n<!-- keys -->\r\n<Delete xmlns=\"any\">\r\n" +
		"\t<Object><Key><![CDATA[a]]>b</Key></Object>\r\n</Delete>\r\n"
	s.requireStatus(200, s.sendSigned(http.MethodPost, "?delete", edited, nil))
	s.Equal([]string{" ", "a", "b"}, s.listV2(listQuery{pageSize: 1000}))
}

func (s *s3Suite) TestEveryDocumentIsParsedStrictly() {
	const rule = "<AllowedOrigin>*</AllowedOrigin><AllowedMethod>GET</AllowedMethod>"
	for body, target := range map[string]string{
		"<Other><CORSRule>" + rule + "</CORSRule></Other>":                                  "?cors",
		"<CORSConfiguration><CORSRule>" + rule + "<Origin/></CORSRule></CORSConfiguration>": "?cors",
		"<CreateBucketConfiguration/>garbage":                                               "",
	} {
		s.requireFailure("400 MalformedXML", s.sendSigned(http.MethodPut, target, body, nil), body)
	}
	const parts = "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><PartNumber>2</PartNumber>" +
		"<ETag>a</ETag></Part></CompleteMultipartUpload>"
	s.requireFailure("400 MalformedXML", s.sendSigned(http.MethodPost, "key?uploadId=1", parts, nil))
}

func (s *s3Suite) TestEmptyOrRepeatedParameterChangesNothing() {
	s.putObject("key", []byte("content"))
	for _, query := range []string{"versionId=", "versionId", "versionId=null&versionId=1", "uploadId=1&uploadId=2"} {
		s.requireFailure("400 InvalidArgument", s.sendSigned(http.MethodDelete, "key?"+query, "", nil), query)
	}
	source := headers{"X-Amz-Copy-Source": s.bucket + "/key?versionId="}
	s.requireFailure("400 InvalidArgument", s.sendSigned(http.MethodPut, "copy", "", source))
	s.Equal("content", s.sendSigned(http.MethodGet, "key?v=1&v=2", "", nil).body)
}

func (s *s3Suite) TestPragmaIsNotStored() {
	for _, expected := range []string{"", "no-cache", "max-age=60"} {
		header := headers{"Pragma": "no-cache"}
		if expected != "" {
			header["Cache-Control"] = expected
		}
		s.requireStatus(200, s.sendSigned(http.MethodPut, "key", "content", header))
		s.Equal(expected, s.sendSigned(http.MethodHead, "key", "", nil).header.Get("Cache-Control"))
	}
}
