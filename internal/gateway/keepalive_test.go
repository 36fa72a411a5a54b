package gateway

import (
	"encoding/xml"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/protocol"
)

// recordCopy returns the response to a copy that ends with copyErr after duration.
func recordCopy(t *testing.T, duration time.Duration, copyErr error) *httptest.ResponseRecorder {
	recorder := httptest.NewRecorder()
	synctest.Test(t, func(t *testing.T) {
		r := newRequest(recorder, httptest.NewRequest(http.MethodPut, "/photos/copy", nil))
		result, err := runWithKeepalives(r, keepaliveInterval, func() (copyResult, error) {
			time.Sleep(duration)
			return copyResult{ETag: "etag", LastModified: formatXMLTime(time.Now())}, copyErr
		})
		if err == nil {
			require.NoError(t, r.sendResult("CopyObjectResult", result))
			return
		}
		h := &handler{metrics: newMetrics(nil), logger: slog.New(slog.DiscardHandler), errorLogLimiter: rate.NewLimiter(1, 1)}
		h.reportError(r, err)
	})
	return recorder
}

type recordedTransport struct{ *httptest.ResponseRecorder }

func (r recordedTransport) Do(*http.Request) (*http.Response, error) { return r.Result(), nil }

func parseWithSDK(t *testing.T, recorder *httptest.ResponseRecorder) (*s3.CopyObjectOutput, error) {
	sdk := s3.New(s3.Options{
		BaseEndpoint: new("http://127.0.0.1"), Region: DefaultRegion, Retryer: aws.NopRetryer{},
		HTTPClient: recordedTransport{recorder},
	})
	return sdk.CopyObject(t.Context(),
		&s3.CopyObjectInput{Bucket: new("photos"), Key: new("copy"), CopySource: new("photos/source")})
}

func TestSlowCopySendsWhitespaceBeforeItsResult(t *testing.T) {
	recorder := recordCopy(t, 7*keepaliveInterval/2, nil)
	require.True(t, recorder.Flushed)
	require.True(t, strings.HasPrefix(recorder.Body.String(), xml.Header+"  <CopyObjectResult"), recorder.Body.String())
	output, err := parseWithSDK(t, recorder)
	require.NoError(t, err)
	require.Equal(t, "etag", *output.CopyObjectResult.ETag)
}

func TestFailedCopyIsAnErrorHoweverLongItTook(t *testing.T) {
	for duration, expectedStatus := range map[time.Duration]int{time.Second: http.StatusServiceUnavailable,
		5 * keepaliveInterval / 2: http.StatusOK} {
		recorder := recordCopy(t, duration, client.ErrUnavailable)
		require.Equal(t, expectedStatus, recorder.Code)
		_, err := parseWithSDK(t, recorder)
		require.ErrorContains(t, err, "api error ServiceUnavailable")
	}
}

func TestFailedSlowCopyCannotBeDecodedAsAResult(t *testing.T) {
	var result struct{ LastModified time.Time }
	body := recordCopy(t, time.Minute, client.ErrUnavailable).Body.Bytes()
	require.ErrorContains(t, xml.Unmarshal(body, &result), "ServiceUnavailable")
}

func TestCopyOfAPhotoThatTimesOutHasAnErrorStatus(t *testing.T) {
	timeout := protocol.BaseRequestTimeout + 400_000*time.Second/protocol.MinTransferBytesPerSecond
	require.Equal(t, http.StatusServiceUnavailable, recordCopy(t, timeout, client.ErrUnavailable).Code)
}

// docs/s3.md asks proxies for a read timeout of 30 s. Those of botocore and nginx are 60 s.
func TestSlowCopySendsAByteWithinEveryReadTimeout(t *testing.T) {
	require.Less(t, keepaliveInterval, 30*time.Second)
}
