package s3_test

import "net/http"

func (s *s3Suite) TestUnsupportedSubresourcesChangeNothing() {
	for _, method := range []string{http.MethodGet, http.MethodPut, http.MethodPost, http.MethodDelete} {
		for _, target := range []string{"?logging", "?replication=", "?website", "?future"} {
			if method == http.MethodGet && target != "?future" && target != "?logging" {
				continue
			}
			s.requireFailure("501 NotImplemented", s.sendSigned(method, target, "", nil), method, target)
		}
	}

	s.putObject("key", []byte("original"))
	for _, method := range []string{http.MethodGet, http.MethodPut, http.MethodPost, http.MethodDelete} {
		for _, target := range []string{"key?torrent", "key?restore", "key?renameObject"} {
			s.requireFailure("501 NotImplemented", s.sendSigned(method, target, "", nil), method, target)
		}
	}
	s.requireFailure("405 MethodNotAllowed", s.sendSigned(http.MethodPatch, "key", "content", nil))
	s.Equal("original", s.sendSigned(http.MethodGet, "key?versionId=null&x-id=GetObject&v=2", "", nil).body)
}

func (s *s3Suite) TestUnsupportedHeadersChangeNothing() {
	s.requireStatus(200,
		s.sendSigned(http.MethodPut, "key", "original", headers{"X-Amz-Acl": "private", "X-Amz-Storage-Class": "STANDARD"}))
	for name, value := range (headers{
		"X-Amz-Acl": "public-read", "X-Amz-Grant-Read": "id=1", "X-Amz-Storage-Class": "GLACIER",
		"X-Amz-Server-Side-Encryption": "aws:kms", "X-Amz-Server-Side-Encryption-Customer-Algorithm": "AES256",
		"X-Amz-Object-Lock-Event-Hold":     "ON",
		"X-Amz-Bucket-Object-Lock-Enabled": "true",
		"X-Amz-Website-Redirect-Location":  "/a", "X-Amz-Write-Offset-Bytes": "8", "X-Amz-If-Match-Size": "1",
		"Content-Range": "bytes 8-14/15", "If-Unmodified-Since": "Sat, 01 Jan 2000 00:00:00 GMT",
	}) {
		s.requireFailure("501 NotImplemented", s.sendSigned(http.MethodPut, "key", "content", headers{name: value}), name)
		s.requireFailure("501 NotImplemented", s.sendSigned(http.MethodDelete, "key", "", headers{name: value}), name)
		s.requireFailure("501 NotImplemented", s.sendSigned(http.MethodPost, "key?uploads", "", headers{name: value}), name)
	}
	for _, acl := range []string{"public-read-write", "authenticated-read"} {
		s.requireFailure("501 NotImplemented", s.sendSigned(http.MethodPut, "key", "content", headers{"X-Amz-Acl": acl}))
	}
	s.requireFailure("501 NotImplemented",
		s.sendSigned(http.MethodGet, "key", "", headers{"X-Amz-Server-Side-Encryption-Customer-Algorithm": "AES256"}))
	s.requireContent("key", []byte("original"))
}
