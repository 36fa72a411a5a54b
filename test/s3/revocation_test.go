package s3_test

import (
	"io"
	"net/http"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/s3/sigv4"
)

func (s *s3Suite) TestRevocationEndsRequestsInProgress() {
	const document = "<Delete><Object><Key>key</Key></Object></Delete>"
	s.putObject("key", []byte("photo"))
	s.putObject("video", make([]byte, 32<<20))
	key := s.createAccessKey(client.Grant{Bucket: s.bucket, CanWrite: true})
	defer func(signer *sigv4.Signer) { s.signer = signer }(s.signer)
	s.signer = sigv4.NewSigner(key.ID, key.Secret, "any-region")

	expectsContinue := headers{"Expect": "100-continue"}
	writes := []rawConnection{
		s.sendHeaders(s.plain, http.MethodPut, "key", len(document), expectsContinue),
		s.sendHeaders(s.plain, http.MethodPost, "?delete", len(document), expectsContinue),
	}
	for _, conn := range writes {
		s.requireStatus(http.StatusContinue, s.receiveResponse(conn))
	}
	download, err := http.ReadResponse(s.sendHeaders(s.plain, http.MethodGet, "video", -1, nil).reader, nil)
	s.NoError(err)
	defer download.Body.Close()

	s.NoError(s.store.RevokeAccessKey(s.ctx, key.ID))
	s.waitUntil("the key is refused", func() bool { return s.sendAs(key, http.MethodHead, "key", nil).status == 403 })
	for _, conn := range writes {
		s.sendBytes(conn, []byte(document))
		s.requireFailure("403 InvalidAccessKeyId", s.receiveResponse(conn))
	}
	s.requireContent("key", []byte("photo"))
	_, err = io.Copy(io.Discard, download.Body)
	s.ErrorIs(err, io.ErrUnexpectedEOF)
}
