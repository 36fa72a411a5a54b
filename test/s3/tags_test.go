package s3_test

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/minio/minio-go/v7"

	"github.com/zalvora/zalstore/test/testcluster"
)

func (s *s3Suite) requireTags(key string, expected map[string]string) {
	s.T().Helper()
	output, err := s.sdk.GetObjectTagging(s.ctx, &s3.GetObjectTaggingInput{Bucket: &s.bucket, Key: &key})
	s.NoError(err)
	actual := headers{}
	for _, tag := range output.TagSet {
		actual[*tag.Key] = *tag.Value
	}
	s.Equal(headers(expected), actual, key)
}

func formatTagging(keysAndValues ...string) string {
	var tags strings.Builder
	for index := 0; index < len(keysAndValues); index += 2 {
		fmt.Fprintf(&tags, "<Tag><Key>%s</Key><Value>%s</Value></Tag>", keysAndValues[index], keysAndValues[index+1])
	}
	return "<Tagging><TagSet>" + tags.String() + "</TagSet></Tagging>"
}

func (s *s3Suite) TestChangingTagsKeepsTheObject() {
	for _, size := range []int{0, 1000, 9 << 20} {
		content := testcluster.GenerateContent(size)
		s.requireStatus(200,
			s.sendSigned(http.MethodPut, "key", string(content),
				headers{"X-Amz-Tagging": "a+b=c%26d&empty", "Content-Type": "image/png"}))
		s.requireTags("key", headers{"a b": "c&d", "empty": ""})
		head := s.sendSigned(http.MethodHead, "key", "", nil).header
		s.Equal("2", head.Get("X-Amz-Tagging-Count"))
		s.NotContains(head, "X-Amz-Tagging")
		before, err := s.store.Head(s.ctx, s.bucket, "key")
		s.NoError(err)

		_, err = s.sdk.PutObjectTagging(s.ctx,
			&s3.PutObjectTaggingInput{Bucket: &s.bucket, Key: new("key"), Tagging: &types.Tagging{
				TagSet: []types.Tag{{Key: new("café"), Value: new("<+>")}},
			}})
		s.NoError(err)
		s.requireTags("key", headers{"café": "<+>"})
		s.requireStatus(204, s.sendSigned(http.MethodDelete, "key?tagging", "", nil))
		s.requireTags("key", headers{})
		s.requireContent("key", content)
		after, err := s.store.Head(s.ctx, s.bucket, "key")
		s.NoError(err)
		delete(before.Headers, "x-amz-tagging")
		s.Equal(before, after)
	}
}

func (s *s3Suite) TestEveryWriteStoresTags() {
	tags, content := headers{"a": "1"}, testcluster.GenerateContent(6<<20)
	info, err := s.newMinioClient(s.plain, false).PutObject(s.ctx, s.bucket, "multipart", bytes.NewReader(content),
		int64(len(content)),
		minio.PutObjectOptions{UserTags: tags, PartSize: 5 << 20})
	s.NoError(err)
	s.Contains(info.ETag, "-2")
	s.requireTags("multipart", tags)

	field := headers{"tagging": formatTagging("a", "1")}
	s.requireStatus(204, s.sendForm(s.presignForm(s.sdk, "form", field), field, "content"))
	s.requireTags("form", tags)

	for _, test := range []struct{ header, expected headers }{
		{headers{}, tags},
		{headers{"X-Amz-Metadata-Directive": "REPLACE"}, tags},
		{headers{"X-Amz-Tagging-Directive": "REPLACE", "X-Amz-Tagging": "b=2"}, headers{"b": "2"}},
		{headers{"X-Amz-Tagging-Directive": "REPLACE"}, headers{}},
	} {
		test.header["X-Amz-Copy-Source"] = s.bucket + "/form"
		s.requireStatus(200, s.sendSigned(http.MethodPut, "copy", "", test.header))
		s.requireTags("copy", test.expected)
	}
	s.putObject("form", nil)
	s.requireTags("form", headers{})

	s.allowPublicReads("*")
	s.NotContains(s.requireStatus(200, s.sendAnonymous(http.MethodHead, "multipart", nil)).header, "X-Amz-Tagging-Count")
}

func (s *s3Suite) TestCommandLineChangesTags() {
	path := s.bucket + "/key"
	s.cluster.MustRun("put", "tags_test.go", path, "--tag", "a=1,2", "--tag", "b==")
	s.Equal("a=1,2\nb==\n", s.cluster.MustRun("tag", "show", path))
	s.Equal(2, s.cluster.Run("tag", "set", path, "c").ExitCode)
	s.Equal(2, s.cluster.Run("tag", "set", path).ExitCode)
	s.cluster.MustRun("tag", "set", path, "c=3")
	s.requireTags("key", headers{"c": "3"})
	s.cluster.MustRun("tag", "remove", path)
	s.JSONEq("{}", s.cluster.MustRun("tag", "show", path, "--json"))
}

func (s *s3Suite) TestInvalidTagsChangeNothing() {
	s.requireStatus(200,
		s.sendSigned(http.MethodPut, "key", "content",
			headers{"X-Amz-Tagging": "a=1", "Cache-Control": strings.Repeat("a", 8000)}))
	for _, tagging := range []string{
		"a=1&a=2", "=1", "aws:a=1", "a=%0A", "a=%FF", strings.Repeat("k", 129), "a=" + strings.Repeat("v", 257),
		"a&b&c&d&e&f&g&h&i&j&k",
	} {
		s.requireFailure(
			"400 InvalidTag", s.sendSigned(http.MethodPut, "key", "other", headers{"X-Amz-Tagging": tagging}), tagging)
	}
	s.requireFailure("400 InvalidTag", s.sendSigned(http.MethodPut, "key?tagging", formatTagging("a", "2", "a", "3"), nil))
	s.requireFailure("400 MalformedXML", s.sendSigned(http.MethodPut, "key?tagging", "<Tagging/>", nil))
	s.requireFailure("404 NoSuchKey", s.sendSigned(http.MethodPut, "absent?tagging", formatTagging("a", "2"), nil))
	s.requireFailure("501 NotImplemented",
		s.sendSigned(http.MethodDelete, "key?tagging", "", headers{"If-Match": "other"}))
	s.requireFailure("501 NotImplemented", s.sendSigned(http.MethodDelete, "key", "", headers{"X-Amz-Tagging": "a=2"}))
	s.requireTags("key", headers{"a": "1"})
	s.requireContent("key", []byte("content"))
}

func (s *s3Suite) TestTagsDoNotCountTowardsTheHeaders() {
	s.requireStatus(200,
		s.sendSigned(http.MethodPut, "key", "content", headers{"Cache-Control": strings.Repeat("a", 8000)}))
	value := strings.Repeat("\u5199", 256)
	s.requireStatus(200, s.sendSigned(http.MethodPut, "key?tagging", formatTagging("a", value), nil))
	s.requireTags("key", headers{"a": value})
}
