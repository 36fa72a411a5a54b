package s3_test

import (
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/testutil/knownbug"
)

func (s *s3Suite) TestVersion2URLCreatesButNeverReplacesOrDeletes() {
	putURL := s.presignV2(http.MethodPut, "key", 3600)
	for range 2 {
		repetition := s.requireStatus(200, s.sendUnsigned(http.MethodPut, putURL, "photo", nil))
		s.Equal(computeETag([]byte("photo")), repetition.header.Get("ETag"))
	}
	s.requireStatus(412, s.sendUnsigned(http.MethodPut, putURL, "photo", headers{"If-None-Match": "*"}))

	upload := s.createUpload("key", "", "")
	completion := "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" +
		*s.uploadPart(upload, 1, []byte("other")).ETag + "</ETag></Part></CompleteMultipartUpload>"
	for index, refusal := range []response{
		s.sendUnsigned(http.MethodPut, putURL, "other", nil),
		s.sendUnsigned(http.MethodPut, putURL, "", nil),
		s.sendUnsigned(http.MethodPut, putURL, "other", headers{"If-Match": "*"}),
		s.sendUnsigned(http.MethodPut, putURL, "photo", headers{"Cache-Control": "no-store"}),
		s.sendUnsigned(http.MethodPost, s.presignV2(http.MethodPost, getUploadTarget(upload), 3600), completion, nil),
		s.sendUnsigned(http.MethodDelete, s.presignV2(http.MethodDelete, "key", 3600), "", nil),
		s.sendUnsigned(http.MethodPost, s.presignV2(http.MethodPost, "?delete", 3600),
			"<Delete><Object><Key>key</Key></Object></Delete>", nil),
	} {
		s.requireFailure("403 AccessDenied", refusal, index)
		s.Contains(refusal.body, "s3v4")
	}
	s.requireContent("key", []byte("photo"))
}

// The URL has the same signature as one whose only parameter is a disposition with the whole quoted file name.
func (s *s3Suite) TestVersion2FileNameCannotBeSplitIntoParameters() {
	s.putObject("key", []byte("photo"))
	sendGet := func(disposition string) response {
		target := "key?response-content-disposition=" + url.QueryEscape(disposition) +
			"&response-content-type=text&response-expires=%22"
		return s.sendUnsigned(http.MethodGet, s.presignV2(http.MethodGet, target, 3600), "", nil)
	}
	s.requireStatus(200, sendGet(`inline;filename="a\"b"`))
	s.requireFailure("403 AccessDenied", sendGet(`inline;filename="a`))
	s.requireFailure("403 AccessDenied", sendGet(`inline;filename="a\"`))
}

// A success without a write would let an abandoned put that is still in doubt take effect afterwards (R4).
func (s *s3Suite) TestRepeatedVersion2PutIsAWrite() {
	var versions []client.Version
	for range 2 {
		s.requireStatus(200, s.sendUnsigned(http.MethodPut, s.presignV2(http.MethodPut, "key", 3600), "photo", nil))
		stored, err := s.store.Head(s.ctx, s.bucket, "key")
		s.NoError(err)
		versions = append(versions, stored.Version)
	}
	s.NotEqual(versions[0], versions[1])
}

func (s *s3Suite) TestRetriedVersion2PutReturnsItsFirstResult() {
	target := s.presignV2(http.MethodPut, "key", 3600)
	header := headers{"Amz-Sdk-Invocation-Id": "first-call"}
	for range 2 {
		s.requireStatus(200, s.sendUnsigned(http.MethodPut, target, "photo", header))
		_, err := s.store.Put(s.ctx, s.bucket, "key", nil, nil)
		s.NoError(err)
	}
}

func (s *s3Suite) TestRepeatedVersion2PutKeepsTheChecksum() {
	expected := client.Checksum{Algorithm: "CRC32", Value: []byte{0x14, 0xb7, 0x84, 0x18}}
	_, err := s.store.Put(s.ctx, s.bucket, "key", strings.NewReader("photo"),
		&client.PutOptions{Verify: func() (client.Checksum, error) { return expected, nil }})
	s.NoError(err)
	s.requireStatus(200, s.sendUnsigned(http.MethodPut, s.presignV2(http.MethodPut, "key", 3600), "photo", nil))
	stored, err := s.store.Head(s.ctx, s.bucket, "key")
	s.NoError(err)
	s.Equal(expected, stored.Checksum)
}

func (s *s3Suite) TestConcurrentEqualVersion2PutsSucceed() {
	target := s.presignV2(http.MethodPut, "key", 3600)
	responses := make([]response, 4)
	var puts sync.WaitGroup
	for index := range responses {
		puts.Go(func() { responses[index] = s.sendUnsigned(http.MethodPut, target, "photo", nil) })
	}
	puts.Wait()
	for _, actual := range responses {
		s.requireStatus(200, actual)
	}
}

func (s *s3Suite) TestRepeatedVersion2PutRevertsNoConcurrentTags() {
	for index := range 20 {
		key, expected := strconv.Itoa(index), map[string]string{"keep": "true"}
		target := s.presignV2(http.MethodPut, key, 3600)
		s.requireStatus(200, s.sendUnsigned(http.MethodPut, target, "photo", nil))
		var puts sync.WaitGroup
		for range 3 {
			puts.Go(func() { s.sendUnsigned(http.MethodPut, target, "photo", nil) })
		}
		for range index { // Varies the offset between the puts and SetTags.
			s.requireContent(key, []byte("photo"))
		}
		s.NoError(s.store.SetTags(s.ctx, s.bucket, key, expected))
		puts.Wait()
		stored, err := s.store.Head(s.ctx, s.bucket, key)
		s.NoError(err)
		s.Equal(expected, stored.GetTags())
	}
}

func (s *s3Suite) TestRetriedVersion2PutSucceedsAfterAChangeOfTags() {
	s.skipWithCells()
	knownbug.ExpectFailure(s.T(), knownbug.Bug{
		Title:   "A retry of a Version 2 upload gets 403 once its object has changed",
		Failure: "a Signature Version 2 URL cannot overwrite",
	})
	target := s.presignV2(http.MethodPut, "key", 3600)
	s.requireStatus(200, s.sendUnsigned(http.MethodPut, target, "photo", nil))
	s.NoError(s.store.SetTags(s.ctx, s.bucket, "key", map[string]string{"scanned": "true"}))
	s.requireStatus(200, s.sendUnsigned(http.MethodPut, target, "photo", nil))
}
