package s3_test

import (
	"io"
	"maps"
	"mime/multipart"
	"net/http"
	"net/url"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/zalvora/zalstore/test/testcluster"
)

func (s *s3Suite) presignForm(sdk *s3.Client, key string, conditions ...any) *s3.PresignedPostRequest {
	form, err := s3.NewPresignClient(sdk).PresignPostObject(s.ctx, &s3.PutObjectInput{Bucket: &s.bucket, Key: &key},
		func(options *s3.PresignPostOptions) { options.Conditions = conditions })
	s.NoError(err)
	return form
}

func (s *s3Suite) encodeForm(form *s3.PresignedPostRequest, extraFields headers, content string) (string, headers) {
	var body strings.Builder
	writer := multipart.NewWriter(&body)
	fields := maps.Clone(form.Values)
	maps.Copy(fields, extraFields)
	for name, value := range fields {
		s.NoError(writer.WriteField(name, value))
	}
	file, err := writer.CreateFormFile("file", `C:\Pictures\my photo.jpg`)
	s.NoError(err)
	_, err = io.WriteString(file, content)
	s.NoError(err)
	s.NoError(writer.WriteField("submit", "Upload"))
	s.NoError(writer.Close())
	return body.String(), headers{"Content-Type": writer.FormDataContentType()}
}

func (s *s3Suite) sendForm(form *s3.PresignedPostRequest, extraFields headers, content string) response {
	body, header := s.encodeForm(form, extraFields, content)
	return s.sendUnsigned(http.MethodPost, s.getURL(s.plain, ""), body, header)
}

func (s *s3Suite) TestFormStoresFile() {
	form := s.presignForm(s.sdk, "user/${filename}",
		[]any{"starts-with", "$key", "user/"}, []any{"starts-with", "$Content-Type", "image/"},
		headers{"x-amz-meta-album": "1"})
	for _, size := range []int{0, 400_000, 9 << 20} {
		content := testcluster.GenerateContent(size)
		actual := s.requireStatus(204,
			s.sendForm(form, headers{"content-type": "image/jpeg", "x-amz-meta-album": "1"}, string(content)))
		s.Equal(computeETag(content), actual.header.Get("ETag"))
		s.Equal(s.getURL(s.plain, "user/my%20photo.jpg"), actual.header.Get("Location"))
		s.requireContent("user/my photo.jpg", content)
	}
	head := s.sendSigned(http.MethodHead, "user/my%20photo.jpg", "", nil)
	s.Equal("image/jpeg", head.header.Get("Content-Type"))
	s.Equal("1", head.header.Get("X-Amz-Meta-Album"))
}

func (s *s3Suite) TestFormSuccessActions() {
	form := s.presignForm(s.sdk, "a&b", []any{"starts-with", "$success_action_status", ""},
		[]any{"starts-with", "$success_action_redirect", ""})
	s.Empty(s.requireStatus(200, s.sendForm(form, headers{"success_action_status": "200"}, "content")).body)
	s.Contains(s.requireStatus(201, s.sendForm(form, headers{"success_action_status": "201"}, "content")).body,
		"<Key>a&amp;b</Key>")
	redirect := s.requireStatus(303,
		s.sendForm(form, headers{"success_action_redirect": "http://localhost/done?album=1"}, "content"))
	expected := url.Values{"album": {"1"}, "bucket": {s.bucket}, "key": {"a&b"}, "etag": {computeETag([]byte("content"))}}
	s.Equal("http://localhost/done?"+expected.Encode(), redirect.header.Get("Location"))
}

func (s *s3Suite) TestFormPolicyIsEnforced() {
	form := s.presignForm(s.sdk, "key", []any{"content-length-range", 5, 7},
		[]any{"starts-with", "$acl", ""}, []any{"starts-with", "$x-amz-checksum-crc32", ""})
	s.requireFailure("400 EntityTooSmall", s.sendForm(form, nil, "1234"))
	s.requireFailure("400 EntityTooLarge", s.sendForm(form, nil, "12345678"))
	for _, test := range []struct {
		expected string
		fields   headers
	}{
		{"403 AccessDenied", headers{"key": "other"}},
		{"403 AccessDenied", headers{"Content-Type": "text/html"}},
		{"403 AccessDenied", headers{"policy": ""}},
		{"403 SignatureDoesNotMatch", headers{"policy": s.presignForm(s.sdk, "key").Values["policy"]}},
		{"400 InvalidArgument", headers{"KEY": "other"}},
		{"400 BadDigest", headers{"x-amz-checksum-crc32": "AAAAAA=="}},
		{"400 MaxPostPreDataLengthExceededError", headers{"x-ignore-padding": strings.Repeat("a", 70_000)}},
		{"501 NotImplemented", headers{"acl": "public-read"}},
	} {
		s.requireFailure(test.expected, s.sendForm(form, test.fields, "content"))
	}
	body, header := s.encodeForm(form, nil, "1234567")
	s.requireFailure("400 IncompleteBody",
		s.sendUnsigned(http.MethodPost, s.getURL(s.plain, ""), body[:strings.Index(body, "\n1234567")+7], header))
	s.requireFailure("403 AccessDenied", s.sendUnsigned(http.MethodPost, s.plain.url+"/"+s.createBucket(), body, header))
	s.requireFailure("400 MalformedPOSTRequest", s.sendUnsigned(http.MethodPost, s.getURL(s.plain, ""), body, nil))
	s.Empty(s.listV2(listQuery{pageSize: 1000}))
	s.requireStatus(204, s.sendForm(form, nil, "1234567"))
}

func (s *s3Suite) TestFormExpandsFileNameInEveryField() {
	form := s.presignForm(s.sdk, "key",
		[]any{"starts-with", "$Content-Disposition", "attachment"},
		[]any{"starts-with", "$x-amz-meta-name", "my photo"})
	fields := headers{"Content-Disposition": `attachment; filename="${filename}"`, "x-amz-meta-name": "${filename}"}
	s.requireStatus(204, s.sendForm(form, fields, "content"))
	head := s.sendSigned(http.MethodHead, "key", "", nil)
	s.Equal(`attachment; filename="my photo.jpg"`, head.header.Get("Content-Disposition"))
	s.Equal("my photo.jpg", head.header.Get("X-Amz-Meta-Name"))

	fields["x-ignore-padding"] = strings.Repeat("${filename}", 5500)
	s.requireFailure("400 MaxPostPreDataLengthExceededError", s.sendForm(form, fields, "content"))
}

func (s *s3Suite) TestRetriedFormTakesEffectOnce() {
	body, header := s.encodeForm(s.presignForm(s.sdk, "key"), nil, "content")
	header["Amz-Sdk-Invocation-Id"] = "form"
	s.requireStatus(204, s.sendUnsigned(http.MethodPost, s.getURL(s.plain, ""), body, header))
	s.requireStatus(204, s.sendSigned(http.MethodDelete, "key", "", nil))
	s.requireStatus(204, s.sendUnsigned(http.MethodPost, s.getURL(s.plain, ""), body, header))
	s.requireAbsent("key")
}

func (s *s3Suite) TestFormNeverTruncatesAFileAtItsBoundary() {
	body, header := s.encodeForm(s.presignForm(s.sdk, "key"), nil, "<content>")
	firstLine, _, _ := strings.Cut(body, "\r\n")
	delimiter := "\r\n" + firstLine
	beforeFile, _, _ := strings.Cut(body, "<content>")
	sendRemainder := func(remainder string) response {
		return s.sendUnsigned(http.MethodPost, s.getURL(s.plain, ""), beforeFile+remainder, header)
	}
	for _, suffix := range []string{
		"", "--", "--rest", "--\r\nrest", " rest", "\nrest", "\r\nrest", "\r\n\r\nrest", "\r\nName: value",
		"--\r\n" + strings.Repeat("rest", 100_000), "--\r\n" + strings.Repeat("r\n", 1000),
		"\r\nContent-Disposition: form-data; name=\"file\"\r\n\r\nrest",
	} {
		s.requireStatus(400, sendRemainder("start"+delimiter+suffix+delimiter+"--\r\n"))
		s.requireAbsent("key")
	}
	for _, ending := range []string{"", "\r\n", " rest", "--rest", "\r\nName: value\r\n", "--\r\nrest" + delimiter} {
		s.requireStatus(400, sendRemainder("start"+delimiter+ending))
		s.requireAbsent("key")
	}
	for _, ending := range []string{"--", "--\n", "--\r\n", "--\r\n\r\n", "--\r\nepilogue\r\n"} {
		content := "start" + delimiter + "x" + ending
		s.requireStatus(204, sendRemainder(content+delimiter+ending))
		s.requireContent("key", []byte(content))
	}
}

func (s *s3Suite) TestFormRefusesLateDelimitersAndFilesOfAnyName() {
	body, header := s.encodeForm(s.presignForm(s.sdk, "key"), nil, "<content>")
	delimiter, _, _ := strings.Cut(body, "\r\n")
	beforeFile, _, _ := strings.Cut(body, "<content>")
	sendEnding := func(ending string) response {
		ending = strings.NewReplacer("--BB", delimiter, "<field>", "Content-Disposition: form-data; name=").Replace(ending)
		return s.sendUnsigned(http.MethodPost, s.getURL(s.plain, ""), beforeFile+"start\r\n"+ending, header)
	}
	for _, ending := range []string{
		"--BB rest\r\n--BB--\n", "--BB rest\r\n", "--BB--\r\nrest\r\n--BB--\n", "--BB--\nrest\r\n--BB--\n",
		"--BB\n<field>If-None-Match\n\n*\n--BB--\n", "--BB\r\n<field>file2; filename=b.jpg\r\n\r\nsecond\r\n--BB--\r\n",
	} {
		s.requireFailure("400 MalformedPOSTRequest", sendEnding(ending))
		s.requireAbsent("key")
	}
	// A browser sends an empty part for a file input without a selection.
	for _, ending := range []string{"--BB-- \nepilogue\n", "--BB\r\n<field>file2; filename=\"\"\r\n\r\n\r\n--BB--\r\n"} {
		s.requireStatus(204, sendEnding(ending))
		s.requireContent("key", []byte("start"))
	}
}
