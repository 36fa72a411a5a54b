package gateway

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/testutil/knownbug"
)

func TestSlowCopyNamesItsVersion(t *testing.T) {
	knownbug.ExpectFailure(t, knownbug.Bug{
		Title: "A copy that takes over 25 s returns no version IDs", Failure: "Not equal",
	})
	synctest.Test(t, func(t *testing.T) {
		recorder := httptest.NewRecorder()
		r := newRequest(recorder, httptest.NewRequest(http.MethodPut, "/photos/copy", nil))
		id, err := runCopy(r, client.CopySource{}, func() (client.VersionID, error) {
			time.Sleep(2 * keepaliveInterval)
			return client.NullVersionID, nil
		})
		require.NoError(t, err)
		r.setVersionHeader(id)
		response := recorder.Result()
		defer response.Body.Close()
		require.EqualValues(t, id, response.Header.Get(versionIDHeader))
	})
}
