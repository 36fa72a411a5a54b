package s3_test

import (
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/minio/minio-go/v7/pkg/signer"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/s3/sigv4"
	"github.com/zalvora/zalstore/test/testcluster"
)

func (s *s3Suite) TestUnauthenticatedRequestsAreRefused() {
	s.putObject("key", []byte("original"))
	access := s.cluster.Manifest.S3
	for _, method := range []string{http.MethodGet, http.MethodPut, http.MethodDelete} {
		s.requireFailure("403 AccessDenied", s.sendUnsigned(method, s.getURL(s.plain, "key"), "", nil))
		s.requireFailure("403 InvalidAccessKeyId",
			s.sendAs(client.AccessKey{ID: "UNKNOWN", Secret: access.SecretAccessKey}, method, "key", nil))
		s.requireFailure("403 SignatureDoesNotMatch",
			s.sendAs(client.AccessKey{ID: access.AccessKeyID, Secret: "wrong"}, method, "key", nil))
		stale := s.newRequest(method, s.getURL(s.plain, "key"), "", nil)
		s.NoError(s.signer.Sign(stale, sigv4.UnsignedPayload, time.Now().Add(-time.Hour)))
		s.requireFailure("403 RequestTimeTooSkewed", s.sendRequest(stale))
	}
	s.requireFailure("403 AccessDenied", s.sendUnsigned(http.MethodGet, s.plain.url, "", nil))
	s.requireContent("key", []byte("original"))
}

func (s *s3Suite) createAccessKey(grants ...client.Grant) client.AccessKey {
	key, err := s.store.CreateAccessKey(s.ctx, "test", grants)
	s.NoError(err)
	return key
}

func (s *s3Suite) sendAs(key client.AccessKey, method, target string, header headers) response {
	request := s.newRequest(method, s.getURL(s.plain, target), "", header)
	s.NoError(sigv4.NewSigner(key.ID, key.Secret, "any-region").Sign(request, sigv4.UnsignedPayload, time.Now()))
	return s.sendRequest(request)
}

func (s *s3Suite) TestGrantsLimitAccess() {
	s.putObject("key", []byte("original"))
	upload := getUploadTarget(s.createUpload("key", "", ""))
	otherBucket := s.createBucket()
	reader := s.createAccessKey(client.Grant{Bucket: s.bucket}, client.Grant{Bucket: otherBucket, CanWrite: true})
	outsider := s.createAccessKey(client.Grant{Bucket: otherBucket, CanWrite: true})

	for _, target := range []string{"", "?list-type=2", "?versions", "?uploads", "?location", "?versioning", "key",
		"key?tagging", upload} {
		s.requireStatus(200, s.sendAs(reader, http.MethodGet, target, nil), target)
		s.requireFailure("403 AccessDenied", s.sendAs(outsider, http.MethodGet, target, nil), target)
	}
	for method, targets := range map[string][]string{
		http.MethodPut:    {"", "?cors", "key", upload + "&partNumber=1"},
		http.MethodDelete: {"", "?cors", "key", upload},
		http.MethodPost:   {"?delete", "key?uploads", upload},
	} {
		for _, target := range targets {
			s.requireFailure("403 AccessDenied", s.sendAs(reader, method, target, nil), method, target)
		}
	}
	s.requireFailure("403 AccessDenied",
		s.sendAs(reader, http.MethodPut, "copy", headers{"X-Amz-Copy-Source": s.bucket + "/key"}))
	readerSDK := s.newSDKClient(s.plain.url, withCredentials(reader.ID, reader.Secret))
	s.requireFailure("403 AccessDenied", s.sendForm(s.presignForm(readerSDK, "key"), nil, "content"))
	s.Equal([]string{s.bucket, otherBucket}, s.listBuckets(readerSDK, ""))
	s.requireContent("key", []byte("original"))

	source := headers{"X-Amz-Copy-Source": s.bucket + "/key"}
	s.bucket = otherBucket
	for _, target := range []string{"copy", getUploadTarget(s.createUpload("copy", "", "")) + "&partNumber=1"} {
		s.requireFailure("403 AccessDenied", s.sendAs(outsider, http.MethodPut, target, source), target)
		s.requireStatus(200, s.sendAs(reader, http.MethodPut, target, source), target)
	}
	s.requireFailure("404 NoSuchUpload", s.sendAs(outsider, http.MethodDelete, upload, nil))
}

func (s *s3Suite) TestRevocationReachesEveryGateway() {
	key := s.createAccessKey(client.Grant{Bucket: client.AllBuckets, CanWrite: true})
	var sdks []testcluster.S3Client
	for _, endpoint := range []string{s.plain.url, s.secure.url, s.cluster.Manifest.S3.Endpoints[0]} {
		sdk := testcluster.S3Client{Client: s.newSDKClient(endpoint, withCredentials(key.ID, key.Secret))}
		s.NoError(sdk.PutBytes(s.ctx, s.bucket, "key", nil))
		sdks = append(sdks, sdk)
	}
	s.NoError(s.store.RevokeAccessKey(s.ctx, key.ID))
	for _, sdk := range sdks {
		s.waitUntil("the key is refused", func() bool { return sdk.PutBytes(s.ctx, s.bucket, "key", nil) != nil })
		s.requireErrorCode("InvalidAccessKeyId", sdk.PutBytes(s.ctx, s.bucket, "key", nil))
	}
}

func (s *s3Suite) presignGet(key string) string {
	presigned, err := s3.NewPresignClient(s.sdk).PresignGetObject(s.ctx, &s3.GetObjectInput{Bucket: &s.bucket, Key: &key})
	s.NoError(err)
	return presigned.URL
}

func (s *s3Suite) presignV4(method, target string, expirySeconds int64) string {
	access := s.cluster.Manifest.S3
	request := s.newRequest(method, s.getURL(s.plain, target), "", nil)
	return signer.PreSignV4(*request, access.AccessKeyID, access.SecretAccessKey, "", access.Region,
		expirySeconds).URL.String()
}

func (s *s3Suite) presignV2(method, target string, expirySeconds int64) string {
	access := s.cluster.Manifest.S3
	request := s.newRequest(method, s.getURL(s.plain, target), "", nil)
	// A URL is valid throughout its last second.
	return signer.PreSignV2(*request, access.AccessKeyID, access.SecretAccessKey, expirySeconds-1, false).URL.String()
}

func (s *s3Suite) TestPresignedURLGrantsOnlyWhatWasSigned() {
	s.putObject("private", []byte("private"))
	// The Version 4 URL overwrites the key that the Version 2 URL has created.
	for index, presign := range []func(string, string, int64) string{s.presignV2, s.presignV4} {
		version := []string{"v2", "v4"}[index]
		putURL, getURL := presign(http.MethodPut, "a%20b", 3600), presign(http.MethodGet, "a%20b", 3600)
		s.requireStatus(200, s.sendUnsigned(http.MethodPut, putURL, version, nil))

		s.requireStatus(403, s.sendUnsigned(http.MethodPut, putURL, "", headers{"X-Amz-Copy-Source": s.bucket + "/private"}))
		s.requireStatus(403, s.sendUnsigned(http.MethodPut, putURL+"&x-amz-copy-source="+s.bucket+"/private", "", nil))
		s.requireStatus(403, s.sendUnsigned(http.MethodDelete, getURL, "", nil))
		s.requireStatus(403, s.sendUnsigned(http.MethodGet, strings.Replace(getURL, "a%20b", "private", 1), "", nil))
		s.requireStatus(403, s.sendUnsigned(http.MethodGet, getURL+"&response-content-type=text/html", "", nil))
		s.requireFailure("403 AccessDenied", s.sendUnsigned(http.MethodGet, presign(http.MethodGet, "private", 0), "", nil))

		s.Equal(version, s.sendUnsigned(http.MethodGet, getURL, "", nil).body)
	}
}

// The JavaScript SDK moves x-amz-* headers into the query.
func (s *s3Suite) TestPresignedURLCarriesHeadersInItsQuery() {
	sendPut := func(target, body string) response {
		return s.sendUnsigned(http.MethodPut, s.presignV4(http.MethodPut, target, 3600), body, nil)
	}
	s.requireStatus(200, sendPut("key?X-Amz-Content-Sha256=UNSIGNED-PAYLOAD&x-amz-checksum-crc32=AAAAAA%3D%3D"+
		"&x-amz-sdk-checksum-algorithm=CRC32&x-amz-meta-album=1&x-id=PutObject", "content"))
	s.Equal("1", s.sendSigned(http.MethodHead, "key", "", nil).header.Get("X-Amz-Meta-Album"))

	pinned := "key?x-amz-checksum-sha256=" + url.QueryEscape(s.encodeChecksum("SHA256", []byte("pinned")))
	s.requireStatus(200, sendPut(pinned, "pinned"))
	s.requireFailure("400 BadDigest", sendPut(pinned, "other"))
	s.requireFailure("501 NotImplemented", sendPut("key?x-amz-acl=public-read", "other"))
	s.requireStatus(200, sendPut("copy?x-amz-copy-source="+s.bucket+"/key", ""))
	s.requireContent("copy", []byte("pinned"))
}

func (s *s3Suite) TestEditedV2URLGrantsNothingMore() {
	s.putObject("alice/photo", []byte("content"))
	listing := s.presignV2(http.MethodGet, "", 3600)
	for _, query := range []string{"", "&prefix=alice/", "&list-type=2"} {
		s.requireFailure("403 AccessDenied", s.sendUnsigned(http.MethodGet, listing+query, "", nil), query)
	}
	for _, target := range []string{"?versions", "?uploads"} {
		listing := s.presignV2(http.MethodGet, target, 3600)
		s.requireFailure("403 AccessDenied", s.sendUnsigned(http.MethodGet, listing, "", nil))
	}
	s.requireStatus(200, s.sendUnsigned(http.MethodGet, s.presignV2(http.MethodGet, "?location", 3600), "", nil))

	const overrides = "response-content-disposition=attachment&response-content-type=text"
	download := s.presignV2(http.MethodGet, "alice/photo?"+overrides, 3600)
	s.Equal("text", s.requireStatus(200, s.sendUnsigned(http.MethodGet, download, "", nil)).header.Get("Content-Type"))
	merged := strings.Replace(download, overrides,
		"response-content-disposition=attachment%26response-content-type=text", 1)
	s.NotEqual(download, merged)
	s.requireFailure("403 AccessDenied", s.sendUnsigned(http.MethodGet, merged, "", nil))

	const day = 24 * 3600
	s.requireStatus(200, s.sendUnsigned(http.MethodGet, s.presignV2(http.MethodGet, "alice/photo", 7*day), "", nil))
	longLived := s.presignV2(http.MethodGet, "alice/photo", 8*day)
	s.requireFailure("403 AccessDenied", s.sendUnsigned(http.MethodGet, longLived, "", nil))
}

// Both signature versions sign the lines of a header as one comma-separated value.
func (s *s3Suite) TestSplitHeaderKeepsItsSignedMeaning() {
	s.putObject("private", []byte("private"))
	s.putObject("private,not", []byte("public"))
	request := s.signRequest(s.newRequest(http.MethodPut, s.getURL(s.plain, "copy"), "",
		headers{"X-Amz-Copy-Source": s.bucket + "/private,not"}))
	request.Header["X-Amz-Copy-Source"] = []string{s.bucket + "/private", "not"}
	s.requireStatus(200, s.sendRequest(request))
	s.requireContent("copy", []byte("public"))
}
