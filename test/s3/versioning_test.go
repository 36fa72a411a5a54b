package s3_test

import (
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/gateway"
)

const (
	versionIDHeader = "X-Amz-Version-Id"
	absentVersionID = "0123456789abcdef0123456789abcdef"
	oneTagDocument  = "<Tagging><TagSet><Tag><Key>state</Key><Value>old</Value></Tag></TagSet></Tagging>"
)

func (s *s3Suite) setVersioning(status types.BucketVersioningStatus) {
	s.T().Helper()
	_, err := s.sdk.PutBucketVersioning(s.ctx, &s3.PutBucketVersioningInput{
		Bucket: &s.bucket, VersioningConfiguration: &types.VersioningConfiguration{Status: status},
	})
	s.NoError(err)
	actual, err := s.sdk.GetBucketVersioning(s.ctx, &s3.GetBucketVersioningInput{Bucket: &s.bucket})
	s.NoError(err)
	s.Equal(status, actual.Status)
}

// putVersion returns the version ID, or "".
func (s *s3Suite) putVersion(key, content string) string {
	s.T().Helper()
	output, err := s.sdk.PutObject(s.ctx,
		&s3.PutObjectInput{Bucket: &s.bucket, Key: &key, Body: strings.NewReader(content)})
	s.NoError(err)
	return aws.ToString(output.VersionId)
}

func (s *s3Suite) addDeleteMarker(key string) string {
	s.T().Helper()
	output, err := s.sdk.DeleteObject(s.ctx, &s3.DeleteObjectInput{Bucket: &s.bucket, Key: &key})
	s.NoError(err)
	s.True(aws.ToBool(output.DeleteMarker))
	return *output.VersionId
}

// requireVersionHeaders sends a request without a body.
func (s *s3Suite) requireVersionHeaders(method, target string, status int, id string, isMarker bool) response {
	s.T().Helper()
	actual := s.requireStatus(status, s.sendSigned(method, target, "", nil), method, target)
	s.Equal(id, actual.header.Get(versionIDHeader), "%s %s", method, target)
	s.Equal(isMarker, actual.header.Get("X-Amz-Delete-Marker") == "true", "%s %s", method, target)
	return actual
}

func (s *s3Suite) requireVersion(target, id, content string) {
	s.T().Helper()
	s.Equal(content, s.requireVersionHeaders("GET", target, 200, id, false).body)
	s.requireVersionHeaders("HEAD", target, 200, id, false)
}

func (s *s3Suite) TestVersioningConfigurationIsStrict() {
	for content, expected := range map[string]string{
		"":                          "400 MalformedXML",
		"<Status>Disabled</Status>": "400 MalformedXML",
		"<Status>Enabled</Status><MfaDelete>Enabled</MfaDelete>":        "501 NotImplemented",
		"<Status>Enabled</Status><MfaDelete>true</MfaDelete>":           "400 MalformedXML",
		"<Status>Enabled</Status><ExcludeFolders>true</ExcludeFolders>": "400 MalformedXML",
	} {
		document := "<VersioningConfiguration>" + content + "</VersioningConfiguration>"
		s.requireFailure(expected, s.sendSigned("PUT", "?versioning", document, nil), content)
	}
	const document = "<VersioningConfiguration><Status>Enabled</Status><MfaDelete>Disabled</MfaDelete>" +
		"</VersioningConfiguration>"
	s.requireFailure("501 NotImplemented", s.sendSigned("PUT", "?versioning", document, headers{"X-Amz-Mfa": "1 2"}))
	s.Empty(s.putVersion("key", "unversioned"))
	s.requireVersion("key", "", "unversioned")
	s.requireVersionHeaders("DELETE", "key", 204, "", false)
	s.requireStatus(200, s.sendSigned("PUT", "?versioning", document, nil))
	s.NotEmpty(s.putVersion("key", "versioned"))
}

func (s *s3Suite) TestVersionsAndDeleteMarkers() {
	s.putVersion("key", "null")
	s.setVersioning("Enabled")
	s.requireVersion("key", "null", "null")
	first, second := s.putVersion("key", "first"), s.putVersion("key", "second")
	s.requireVersion("key", second, "second")
	marker := s.addDeleteMarker("key")
	for id, content := range map[string]string{"null": "null", first: "first", second: "second"} {
		s.requireVersion("key?versionId="+id, id, content)
	}
	s.Equal("ir", s.sendSigned("GET", "key?versionId="+first, "", headers{"Range": "bytes=1-2"}).body)
	unmodified := s.requireStatus(304, s.sendSigned("GET", "key?versionId="+first, "", headers{"If-None-Match": "*"}))
	s.Equal(first, unmodified.header.Get(versionIDHeader))

	s.requireFailure("404 NoSuchKey", s.requireVersionHeaders("GET", "key", 404, marker, true))
	s.requireVersionHeaders("HEAD", "key", 404, marker, true)
	s.requireVersionHeaders("GET", "absent", 404, "", false)
	for _, method := range []string{"GET", "HEAD"} {
		refusal := s.requireVersionHeaders(method, "key?versionId="+marker, 405, marker, true)
		s.Equal("DELETE", refusal.header.Get("Allow"))
		s.NotEmpty(refusal.header.Get("Last-Modified"))
	}
	s.requireFailure("404 NoSuchVersion", s.sendSigned("GET", "key?versionId="+absentVersionID, "", nil))
	s.requireFailure("404 NoSuchVersion", s.sendSigned("GET", "other?versionId="+first, "", nil))
	s.requireFailure("400 InvalidArgument", s.sendSigned("GET", "key?versionId=1", "", nil))
	s.requireFailure("400 InvalidArgument", s.sendSigned("DELETE", "key?versionId=1", "", nil))
	s.requireFailure("501 NotImplemented", s.sendSigned("PUT", "key?versionId="+first, "new", nil))
	s.requireFailure("409 BucketNotEmpty", s.sendSigned("DELETE", "", "", nil))
	s.NotContains(s.sendSigned("GET", "?list-type=2", "", nil).body, "<Key>")

	s.requireVersionHeaders("DELETE", "key?versionId="+marker, 204, marker, true)
	s.requireVersion("key", second, "second")
	for range 2 {
		s.requireVersionHeaders("DELETE", "key?versionId="+second, 204, second, false)
	}
	s.requireFailure("404 NoSuchVersion", s.sendSigned("GET", "key?versionId="+second, "", nil))
	s.requireVersion("key", first, "first")
	s.requireVersionHeaders("DELETE", "key?versionId=null", 204, "null", false)
	s.requireVersionHeaders("DELETE", "key?versionId="+first, 204, first, false)
	s.requireStatus(204, s.sendSigned("DELETE", "", "", nil))
}

func (s *s3Suite) TestSuspendedVersioningReplacesOnlyTheNullVersion() {
	s.putVersion("key", "original")
	s.setVersioning("Enabled")
	kept := s.putVersion("key", "kept")
	s.setVersioning("Suspended")
	s.Empty(s.putVersion("key", "replacement"))
	s.requireVersion("key?versionId=null", "null", "replacement")
	s.Equal("null", s.addDeleteMarker("key"))
	s.requireVersionHeaders("GET", "key?versionId=null", 405, "null", true)
	s.requireVersionHeaders("DELETE", "key?versionId=null", 204, "null", true)
	s.requireVersion("key", kept, "kept")
}

func (s *s3Suite) TestRetriedWritesAddOneVersion() {
	s.setVersioning("Enabled")
	for _, method := range []string{"PUT", "DELETE"} {
		header := headers{"Amz-Sdk-Invocation-Id": method}
		expected := s.sendSigned(method, "key", "", header).header.Get(versionIDHeader)
		s.NotEmpty(expected)
		s.Equal(expected, s.sendSigned(method, "key", "", header).header.Get(versionIDHeader))
	}
	s.Equal(2, strings.Count(s.sendSigned("GET", "?versions", "", nil).body, "<VersionId>"))
}

func (s *s3Suite) TestCopiesUploadsAndFormsNameTheirVersions() {
	s.putVersion("key", "null")
	s.setVersioning("Enabled")
	first := s.putVersion("key", "first")
	marker := s.addDeleteMarker("key")
	copyKey := func(query string) response {
		return s.sendSigned("PUT", "key", "", headers{"X-Amz-Copy-Source": s.bucket + "/key" + query})
	}
	s.requireFailure("400 InvalidRequest", copyKey("?versionId="+marker))
	s.requireFailure("404 NoSuchVersion", copyKey("?versionId="+absentVersionID))
	for id, content := range map[string]string{"null": "null", first: "first"} {
		copied := s.requireStatus(200, copyKey("?versionId="+id))
		s.Equal(id, copied.header.Get("X-Amz-Copy-Source-Version-Id"))
		s.NotEqual(id, copied.header.Get(versionIDHeader))
		s.requireVersion("key", copied.header.Get(versionIDHeader), content)
	}

	upload, err := s.sdk.CreateMultipartUpload(s.ctx, &s3.CreateMultipartUploadInput{Bucket: &s.bucket, Key: new("key")})
	s.NoError(err)
	s.putVersion("key", "second")
	part, err := s.sdk.UploadPartCopy(s.ctx, &s3.UploadPartCopyInput{
		Bucket: &s.bucket, Key: upload.Key, UploadId: upload.UploadId, PartNumber: new(int32(1)),
		CopySource: new(s.bucket + "/key?versionId=" + first),
	})
	s.NoError(err)
	s.Equal(&first, part.CopySourceVersionId)
	parts := []types.CompletedPart{{PartNumber: new(int32(1)), ETag: part.CopyPartResult.ETag}}
	for range 2 {
		completed, err := s.sdk.CompleteMultipartUpload(s.ctx, &s3.CompleteMultipartUploadInput{
			Bucket: &s.bucket, Key: upload.Key, UploadId: upload.UploadId,
			MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
		})
		s.NoError(err)
		s.requireVersion("key", aws.ToString(completed.VersionId), "first")
	}
	posted := s.requireStatus(204, s.sendForm(s.presignForm(s.sdk, "key"), nil, "form"))
	s.requireVersion("key", posted.header.Get(versionIDHeader), "form")
}

func (s *s3Suite) TestSubresourcesSelectAVersion() {
	s.setVersioning("Enabled")
	first, second := s.putVersion("key", "first"), s.putVersion("key", "second")
	tagged := s.requireStatus(200, s.sendSigned("PUT", "key?tagging&versionId="+first, oneTagDocument, nil))
	s.Equal(first, tagged.header.Get(versionIDHeader))
	s.Contains(s.requireVersionHeaders("GET", "key?tagging&versionId="+first, 200, first, false).body, "old")
	s.NotContains(s.requireVersionHeaders("GET", "key?tagging", 200, second, false).body, "old")
	s.requireVersionHeaders("DELETE", "key?tagging&versionId="+first, 204, first, false)
	s.NotContains(s.sendSigned("GET", "key?tagging&versionId="+first, "", nil).body, "old")
	s.requireVersionHeaders("GET", "key?acl&versionId="+first, 200, first, false)
	attributes, err := s.sdk.GetObjectAttributes(s.ctx, &s3.GetObjectAttributesInput{
		Bucket: &s.bucket, Key: new("key"), VersionId: &first, ObjectAttributes: []types.ObjectAttributes{"ObjectSize"},
	})
	s.NoError(err)
	s.Equal(&first, attributes.VersionId)
	s.EqualValues(len("first"), *attributes.ObjectSize)

	marker := s.addDeleteMarker("key")
	for _, method := range []string{http.MethodGet, http.MethodDelete} {
		s.requireFailure("405 MethodNotAllowed", s.sendSigned(method, "key?tagging&versionId="+marker, "", nil))
		s.requireFailure("404 NoSuchVersion", s.sendSigned(method, "key?tagging&versionId="+absentVersionID, "", nil))
	}
}

func (s *s3Suite) TestDeleteObjectsReportsVersionsAndMarkers() {
	s.setVersioning("Enabled")
	first, second, third := s.putVersion("a", "1"), s.putVersion("a", "2"), s.putVersion("a", "3")
	marker := s.addDeleteMarker("a")
	output, err := s.sdk.DeleteObjects(s.ctx, &s3.DeleteObjectsInput{Bucket: &s.bucket, Delete: &types.Delete{
		Objects: []types.ObjectIdentifier{
			{Key: new("a"), VersionId: &first}, {Key: new("a"), VersionId: &third}, {Key: new("a"), VersionId: &marker},
			{Key: new("b")},
		},
	}})
	s.NoError(err)
	newMarker := s.sendSigned("HEAD", "b", "", nil).header.Get(versionIDHeader)
	s.Equal([]types.DeletedObject{
		{Key: new("a"), VersionId: &first}, {Key: new("a"), VersionId: &third},
		{Key: new("a"), VersionId: &marker, DeleteMarker: new(true), DeleteMarkerVersionId: &marker},
		{Key: new("b"), DeleteMarker: new(true), DeleteMarkerVersionId: &newMarker},
	}, output.Deleted)
	s.requireVersion("a", second, "2")
}

func (s *s3Suite) TestDateConditionsSeeThePromotionOfAVersion() {
	s.setVersioning("Enabled")
	var dates []string
	var latestID string
	for _, content := range []string{"first", "second"} {
		latestID = s.putVersion("key", content)
		dates = append(dates, s.sendSigned("GET", "key", "", nil).header.Get("Last-Modified"))
		time.Sleep(time.Second)
	}
	s.requireStatus(204, s.sendSigned("DELETE", "key?versionId="+latestID, "", nil))
	promoted := s.requireStatus(200, s.sendSigned("GET", "key", "", headers{"If-Modified-Since": dates[1]}))
	s.Equal("first", promoted.body)
	s.Equal(dates[0], promoted.header.Get("Last-Modified"))
	s.requireStatus(412, s.sendSigned("GET", "key", "", headers{"If-Unmodified-Since": dates[1]}))
	target := "key?versionId=" + promoted.header.Get(versionIDHeader)
	s.requireStatus(304, s.sendSigned("GET", target, "", headers{"If-Modified-Since": dates[1]}))
	for _, date := range []string{dates[0], time.Now().Add(time.Second).UTC().Format(http.TimeFormat)} {
		s.requireStatus(304, s.sendSigned("GET", "key", "", headers{"If-Modified-Since": date}))
		s.requireStatus(200, s.sendSigned("GET", "key", "", headers{"If-Unmodified-Since": date}))
	}
}

func (s *s3Suite) TestDeleteObjectsDeletesAKeyAndItsNullVersionOnce() {
	s.putVersion("key", "null")
	s.setVersioning("Enabled")
	const document = "<Delete><Object><Key>key</Key></Object>" +
		"<Object><Key>key</Key><VersionId>null</VersionId></Object></Delete>"
	for range 2 {
		s.requireStatus(200, s.sendSigned("POST", "?delete", document, headers{"Amz-Sdk-Invocation-Id": s.bucket}))
		listing := s.sendSigned("GET", "?versions", "", nil).body
		s.Equal(1, strings.Count(listing, "<DeleteMarker>"))
		s.NotContains(listing, "<Version>")
	}
}

func (s *s3Suite) TestRetriedDeleteOfAKeyAndItsNullVersionHidesNothingAfterVersioningIsEnabled() {
	const keyEntry = "<Object><Key>%s</Key></Object>"
	const nullEntry = "<Object><Key>%s</Key><VersionId>null</VersionId>%s</Object>"
	keys := []string{"key-first", "null-first", "conditional"}
	document := "<Delete>" + fmt.Sprintf(keyEntry+nullEntry, keys[0], keys[0], "") +
		fmt.Sprintf(nullEntry+keyEntry, keys[1], "", keys[1]) +
		fmt.Sprintf(nullEntry+keyEntry, keys[2], "<ETag>"+computeETag([]byte("old"))+"</ETag>", keys[2]) + "</Delete>"
	putAndDelete := func(content string) {
		for _, key := range keys {
			s.requireStatus(200, s.sendSigned("PUT", key, content, nil))
		}
		s.requireStatus(200, s.sendSigned("POST", "?delete", document, headers{"Amz-Sdk-Invocation-Id": s.bucket}))
	}
	putAndDelete("old")
	s.Empty(s.listV2(listQuery{pageSize: 1000}))
	s.setVersioning("Enabled")
	putAndDelete("new")
	for _, key := range keys {
		s.requireContent(key, []byte("new"))
	}
}

func (s *s3Suite) TestRetriedDeleteOfAKeyAndItsNullVersionRepeatsTheirFailedConditions() {
	const document = "<Delete><Object><Key>key</Key><ETag>*</ETag></Object>" +
		"<Object><Key>key</Key><VersionId>null</VersionId><ETag>*</ETag></Object></Delete>"
	for _, status := range []types.BucketVersioningStatus{"Enabled", "Suspended"} {
		s.bucket = s.createBucket()
		requireFailedEntries := func() {
			result := s.sendSigned("POST", "?delete", document, headers{"Amz-Sdk-Invocation-Id": s.bucket})
			s.Equal(2, strings.Count(s.requireStatus(200, result).body, "<Error>"), result.body)
		}
		requireFailedEntries()
		s.setVersioning(status)
		s.putObject("key", []byte("new"))
		requireFailedEntries()
		s.requireContent("key", []byte("new"))
	}
}

func (s *s3Suite) TestDeleteObjectsRemovesANullVersionWhileVersioningIsEnabledConcurrently() {
	s.putObject("key", []byte("old"))
	// WriteThroughLog is called before each delete, and after the request has read the bucket.
	enableVersioning := sync.OnceValue(func() error {
		return s.store.SetVersioning(s.ctx, s.bucket, client.VersioningEnabled)
	})
	target := s.startGateway(gateway.Config{
		RequestLogger:   slog.New(slog.NewTextHandler(io.Discard, nil)),
		WriteThroughLog: func(func()) error { return enableVersioning() },
	})
	entries := []types.ObjectIdentifier{{Key: new("key")}, {Key: new("key"), VersionId: new("null")}}
	output, err := s.newSDKClient(target.url).DeleteObjects(s.ctx, &s3.DeleteObjectsInput{
		Bucket: &s.bucket, Delete: &types.Delete{Objects: entries},
	})
	s.NoError(err)
	s.Len(output.Deleted, 2)
	listing := s.sendSigned("GET", "?versions", "", nil).body
	s.NotContains(listing, "<Version>")
	s.Equal(1, strings.Count(listing, "<DeleteMarker>"))
}

func (s *s3Suite) TestDeleteOfAKeyAndItsNullVersionWithDifferentConditionsExposesNoOlderVersion() {
	var entries string
	s.setVersioning("Enabled")
	for index := range 20 {
		s.putObject(fmt.Sprint(index), []byte("older"))
		entries += fmt.Sprintf("<Object><Key>%d</Key><ETag>*</ETag></Object>"+
			"<Object><Key>%[1]d</Key><VersionId>null</VersionId></Object>", index)
	}
	s.setVersioning("Suspended")
	result := s.sendSigned("POST", "?delete", "<Delete>"+entries+"</Delete>", headers{"Amz-Sdk-Invocation-Id": s.bucket})
	s.NotContains(s.requireStatus(200, result).body, "<Error>")
	s.Empty(s.listV2(listQuery{pageSize: 1000}))
}

// The second release ran both entries at once under one token. The first request stores what its attempt stored if the
// null version's entry won.
func (s *s3Suite) TestRetriedDeleteOfAKeyAndItsNullVersionHidesNothingAfterAnUpgrade() {
	deleteEntries := func(entries string) string {
		return s.requireStatus(200, s.sendSigned("POST", "?delete", "<Delete>"+entries+"</Delete>",
			headers{"Amz-Sdk-Invocation-Id": s.bucket})).body
	}
	const nullEntry = "<Object><Key>key</Key><VersionId>null</VersionId></Object>"
	for _, status := range []types.BucketVersioningStatus{"Enabled", "Suspended"} {
		s.bucket = s.createBucket()
		s.putObject("key", []byte("old"))
		deleteEntries(nullEntry)
		s.setVersioning(status)
		s.putObject("key", []byte("new"))
		for range 2 {
			result := deleteEntries(nullEntry + "<Object><Key>key</Key></Object>")
			s.requireContent("key", []byte("new"))
			s.Equal(1, strings.Count(result, "<Code>InvalidBucketState</Code>"), result)
		}
	}
}

// A failed attempt of this release precedes the one of the second release.
func (s *s3Suite) TestRetriedDeleteOfAKeyAndItsNullVersionHidesNothingAfterAlternatingReleases() {
	const nullEntry = "<Object><Key>key</Key><VersionId>null</VersionId></Object>"
	const document = "<Delete>" + nullEntry + "<Object><Key>key</Key></Object></Delete>"
	header := headers{"Amz-Sdk-Invocation-Id": s.bucket}
	blocked := s.startGateway(gateway.Config{
		RequestLogger:   slog.New(slog.NewTextHandler(io.Discard, nil)),
		WriteThroughLog: func(func()) error { return os.ErrDeadlineExceeded },
	})
	s.putObject("key", []byte("old"))
	s.requireFailure("503 SlowDown",
		s.sendRequest(s.signRequest(s.newRequest("POST", s.getURL(blocked, "?delete"), document, header))))
	s.requireStatus(200, s.sendSigned("POST", "?delete", "<Delete>"+nullEntry+"</Delete>", header))
	s.setVersioning("Suspended")
	s.putObject("key", []byte("new"))
	s.Contains(s.requireStatus(200, s.sendSigned("POST", "?delete", document, header)).body, "InvalidBucketState")
	s.requireContent("key", []byte("new"))
}

// The first two requests store what the second release stored for a whole attempt in a versioned bucket.
func (s *s3Suite) TestRetriedDeleteOfAKeyAndItsNullVersionRepeatsTheMarkerOfAnEarlierRelease() {
	const nullEntry, keyEntry = "<Object><Key>key</Key><VersionId>null</VersionId></Object>",
		"<Object><Key>key</Key></Object>"
	deleteEntries := func(entries, invocationID string) string {
		return s.requireStatus(200, s.sendSigned("POST", "?delete", "<Delete>"+entries+"</Delete>",
			headers{"Amz-Sdk-Invocation-Id": invocationID})).body
	}
	s.setVersioning("Enabled")
	deleteEntries(nullEntry, s.bucket)
	deleteEntries(keyEntry, s.bucket+"/marker")
	s.putObject("key", []byte("new"))
	s.NotContains(deleteEntries(nullEntry+keyEntry, s.bucket), "<Error>")
	s.requireContent("key", []byte("new"))
}
