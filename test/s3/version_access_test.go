package s3_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/gateway"
	"github.com/zalvora/zalstore/internal/s3/sigv4"
)

func (s *s3Suite) TestReadWriteKeyCannotRemoveHistory() {
	key := s.createAccessKey(client.Grant{Bucket: s.bucket, CanWrite: true})
	sendAsApplication := func(method, target, body string) response {
		request := s.newRequest(method, s.getURL(s.plain, target), body, nil)
		s.NoError(sigv4.NewSigner(key.ID, key.Secret, "us-east-1").Sign(request, sigv4.UnsignedPayload, time.Now()))
		return s.sendRequest(request)
	}
	s.putVersion("key", "unversioned")
	s.requireStatus(204, sendAsApplication("DELETE", "key?versionId=null", ""))
	s.requireAbsent("key")

	s.putVersion("key", "null")
	s.setVersioning("Enabled")
	first := s.putVersion("key", "first")
	s.requireStatus(200, sendAsApplication("PUT", "key?tagging&versionId="+first, oneTagDocument))
	s.requireFailure("403 AccessDenied", sendAsApplication("PUT", "key?tagging&versionId=null", oneTagDocument))
	marker := s.requireStatus(204, sendAsApplication("DELETE", "key", "")).header.Get(versionIDHeader)
	expected := s.requireStatus(200, sendAsApplication("GET", "?versions", "")).body
	for _, status := range []types.BucketVersioningStatus{"Suspended", "Enabled"} {
		s.setVersioning(status)
		for _, id := range []string{"null", first, marker} {
			s.requireFailure("403 AccessDenied", sendAsApplication("DELETE", "key?versionId="+id, ""))
			s.requireFailure("403 AccessDenied", sendAsApplication("PUT", "key?tagging&versionId="+id, oneTagDocument))
			document := "<Delete><Object><Key>key</Key><VersionId>" + id + "</VersionId></Object></Delete>"
			s.Contains(sendAsApplication("POST", "?delete", document).body, "<Code>AccessDenied</Code>")
		}
	}
	const suspension = "<VersioningConfiguration><Status>Suspended</Status></VersioningConfiguration>"
	s.requireFailure("403 AccessDenied", sendAsApplication("PUT", "?versioning", suspension))
	s.requireFailure("403 AccessDenied", sendAsApplication("PUT", "?policy", "{}"))
	s.requireFailure("403 AccessDenied", sendAsApplication("DELETE", "", ""))
	s.requireStatus(200, sendAsApplication("PUT", "", ""))
	s.Contains(sendAsApplication("GET", "?versioning", "").body, "Enabled")
	s.Equal(expected, sendAsApplication("GET", "?versions", "").body)
}

func (s *s3Suite) TestAnonymousCallersSeeNoVersions() {
	s.setVersioning("Enabled")
	s.NoError(s.store.SetPublicPrefixes(s.ctx, s.bucket, ""))
	first, second := s.putVersion("key", "first"), s.putVersion("key", "second")
	s.putVersion("deleted", "content")
	s.addDeleteMarker("deleted")
	for target, expected := range map[string]int{
		"key": 200, "key?versionid=" + first: 200, "deleted": 404, "?versions": 403, "?versioning": 403,
		"key?versionId=" + first: 403, "key?versionId=" + second: 403, "key?versionId=": 403,
	} {
		actual := s.requireStatus(expected, s.sendUnsigned("GET", s.getURL(s.plain, target), "", nil), target)
		s.NotContains(actual.header, versionIDHeader, target)
		s.NotContains(actual.header, "X-Amz-Delete-Marker", target)
		s.NotContains(actual.body, "first", target)
		s.NotContains(actual.body, "marker", target)
	}
}

func (s *s3Suite) TestRequestLogTellsAMarkerFromARemoval() {
	s.setVersioning("Enabled")
	logPath := filepath.Join(s.T().TempDir(), "requests.log")
	logFile, err := os.Create(logPath)
	s.NoError(err)
	defer logFile.Close()
	via := s.startGateway(gateway.Config{RequestLogger: slog.New(slog.NewTextHandler(logFile, nil))})
	deleteKey := func(target string) string {
		request := s.signRequest(s.newRequest("DELETE", s.getURL(via, target), "", nil))
		return s.requireStatus(204, s.sendRequest(request)).header.Get(versionIDHeader)
	}
	marker := deleteKey("key")
	deleteKey("key?versionId=" + marker)
	s.httpClient.CloseIdleConnections()
	s.NoError(via.stop())
	records, err := os.ReadFile(logPath)
	s.NoError(err)
	s.Contains(string(records), "key=key version_id="+marker)
	s.Contains(string(records), "key=key requested_version_id="+marker)
}
