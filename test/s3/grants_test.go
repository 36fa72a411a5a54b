package s3_test

import (
	"net/http"
	"strings"
	"time"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/s3/sigv4"
)

func (s *s3Suite) TestGrantAllowsOnlyItsActions() {
	const anyAction = client.AllActions
	requests := []struct {
		method, target, body string
		sufficientActions    client.Actions
	}{
		{"GET", "key", "", client.ActionGet}, {"HEAD", "key", "", client.ActionGet},
		{"GET", "key?tagging", "", client.ActionGet},
		{"GET", "", "", client.ActionList}, {"GET", "?list-type=2", "", client.ActionList},
		{"GET", "?versions", "", client.ActionList}, {"GET", "?uploads", "", client.ActionList},
		{"GET", "key?uploadId=1", "", client.ActionList | client.ActionPut},
		{"HEAD", "", "", anyAction}, {"GET", "?location", "", anyAction},
		{"PUT", "new", "content", client.ActionPut}, {"POST", "new?uploads", "", client.ActionPut},
		{"DELETE", "key?uploadId=1", "", client.ActionPut},
		{"DELETE", "absent", "", client.ActionDelete},
		{"DELETE", "absent?versionId=null", "", client.ActionDelete | client.ActionDeleteVersion},
		{"DELETE", "absent?versionId=" + absentVersionID, "", client.ActionDeleteVersion},
		{"POST", "?delete", "<Delete><Object><Key>absent</Key></Object></Delete>", client.ActionDelete},
		{"PUT", "", "", client.ActionConfigure}, {"DELETE", "", "", client.ActionConfigure},
		{"PUT", "?notification", "", client.ActionAdminister},
		{"PUT", "?lifecycle", "", client.ActionAdminister}, {"DELETE", "?lifecycle", "", client.ActionAdminister},
		{"PUT", "?policy", "{}", client.ActionAdminister}, {"DELETE", "?policy", "", client.ActionAdminister},
		{"PUT", "?versioning", "", client.ActionAdminister}, {"DELETE", "?cors", "", client.ActionConfigure},
		{"PUT", "?object-lock", "", client.ActionAdminister}, {"GET", "?object-lock", "", anyAction},
		{"PUT", "key?retention", "", client.ActionLock}, {"PUT", "key?legal-hold", "", client.ActionLock},
		{"GET", "key?retention", "", client.ActionGet}, {"GET", "key?legal-hold", "", client.ActionGet},
		{"PUT", "?publicAccessBlock", "", client.ActionAdminister}, {"PUT", "?tagging", "", client.ActionConfigure},
		{"DELETE", "?publicAccessBlock", "", client.ActionAdminister}, {"PUT", "?encryption", "", client.ActionConfigure},
	}
	s.putObject("key", []byte("content"))
	for _, name := range []string{"get", "list", "put", "delete", "configure", "delete-version", "administer",
		"lock", "bypass-governance", "Get, put"} {
		var key struct {
			ID     string   `json:"access_key_id"`
			Secret string   `json:"secret_access_key"`
			Allow  []string `json:"allow"`
		}
		s.cluster.RunJSON(&key, "key", "create", name, "--allow", s.bucket+"="+name)
		actions, err := client.ParseActions(name)
		s.NoError(err)
		s.Equal([]string{s.bucket + "=" + actions.String()}, key.Allow)
		requireAccess := func(expected bool, method, target, body string, header headers) {
			request := s.newRequest(method, s.getURL(s.plain, target), body, header)
			s.NoError(sigv4.NewSigner(key.ID, key.Secret, "us-east-1").Sign(request, sigv4.UnsignedPayload, time.Now()))
			actual := s.sendRequest(request)
			s.Less(actual.status, http.StatusInternalServerError)
			isDenied := actual.status == http.StatusForbidden || strings.Contains(actual.body, "AccessDenied")
			s.Equal(expected, !isDenied, "%s: %s %s: %s", name, method, target, actual.body)
		}
		for _, request := range requests {
			requireAccess(actions&request.sufficientActions != 0, request.method, request.target, request.body, nil)
		}
		requireAccess(actions == client.ActionGet|client.ActionPut, "PUT", "copy", "",
			headers{"X-Amz-Copy-Source": s.bucket + "/key"})
		form := s.presignForm(s.newSDKClient(s.plain.url, withCredentials(key.ID, key.Secret)), "form")
		s.Equal(actions&client.ActionPut != 0, s.sendForm(form, nil, "content").status == http.StatusNoContent, name)
	}
}

func (s *s3Suite) TestInvalidGrantsAreRefused() {
	for _, allowance := range []string{s.bucket, s.bucket + "=", s.bucket + "=get,write"} {
		s.Equal(2, s.cluster.Run("key", "create", "invalid", "--allow", allowance).ExitCode, allowance)
	}
	for _, grant := range []client.Grant{{Bucket: s.bucket, Actions: 1 << 20},
		{Bucket: s.bucket, CanWrite: true, Actions: client.ActionGet}} {
		_, err := s.store.CreateAccessKey(s.ctx, "invalid", []client.Grant{grant})
		s.ErrorIs(err, client.ErrInvalidArgument)
	}
}
