package requests

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"fmt"
	"io"
	"maps"
	"mime/multipart"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/base/manifest"
	"github.com/zalvora/zalstore/internal/s3/sigv4"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
	"github.com/zalvora/zalstore/test/testcluster"
)

const (
	replayedKey = "photo"
	// retryDelay is the sender's timeout. A request that is sent again after it equals a delayed first attempt.
	retryDelay = 5 * time.Second
)

type replayFixture struct {
	*harness.Fixture
	access     manifest.S3
	httpClient *http.Client
}

func runWithGateway(t *testing.T, test func(*testing.T, replayFixture)) {
	harness.RunWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.Fixture) {
		access, httpClient := startGateway(t, f, f.ConnectClient("gateway", 0))
		test(t, replayFixture{f, access, httpClient})
	})
}

// signedWrite is a request that can be sent several times, byte for byte.
type signedWrite struct {
	*http.Request
	body string
}

// newWrite returns an unsigned request. headers alternates names and values.
func (f replayFixture) newWrite(method, target, body string, headers ...string) signedWrite {
	request, err := http.NewRequest(method, f.access.Endpoints[0]+"/"+harness.Bucket+target, nil)
	require.NoError(f.T, err)
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	return signedWrite{request, body}
}

func (f replayFixture) newSigner() *sigv4.Signer {
	return sigv4.NewSigner(f.access.AccessKeyID, f.access.SecretAccessKey, f.access.Region)
}

func (f replayFixture) presign(write signedWrite) signedWrite {
	require.NoError(f.T, f.newSigner().Presign(write.Request, time.Hour, time.Now()))
	return write
}

func (f replayFixture) signHeader(write signedWrite) signedWrite {
	require.NoError(f.T, f.newSigner().Sign(write.Request, sigv4.UnsignedPayload, time.Now()))
	return write
}

func (f replayFixture) presignVersion2(write signedWrite) signedWrite {
	expires, mac := fmt.Sprint(time.Now().Add(time.Hour).Unix()), hmac.New(sha1.New, []byte(f.access.SecretAccessKey))
	fmt.Fprintf(mac, "%s\n\n\n%s\n%s", write.Method, expires, write.URL.Path)
	write.URL.RawQuery = url.Values{
		"AWSAccessKeyId": {f.access.AccessKeyID}, "Expires": {expires},
		"Signature": {base64.StdEncoding.EncodeToString(mac.Sum(nil))},
	}.Encode()
	return write
}

// signForm turns a put into a form upload.
func (f replayFixture) signForm(put signedWrite) signedWrite {
	form, err := s3.NewPresignClient(testcluster.NewS3Client(f.access).Client).PresignPostObject(f.T.Context(),
		&s3.PutObjectInput{Bucket: new(harness.Bucket), Key: new(replayedKey)})
	require.NoError(f.T, err)
	var body strings.Builder
	writer := multipart.NewWriter(&body)
	for name, value := range form.Values {
		require.NoError(f.T, writer.WriteField(name, value))
	}
	require.NoError(f.T, writer.WriteField("file", put.body))
	require.NoError(f.T, writer.Close())
	return f.newWrite(http.MethodPost, "", body.String(), "Content-Type", writer.FormDataContentType())
}

// send returns the status, which is 403 for a DeleteObjects that refuses a key.
func (f replayFixture) send(write signedWrite) int {
	request, err := http.NewRequest(write.Method, write.URL.String(), strings.NewReader(write.body))
	require.NoError(f.T, err)
	maps.Copy(request.Header, write.Header)
	response, err := f.httpClient.Do(request)
	require.NoError(f.T, err)
	defer response.Body.Close()
	document, err := io.ReadAll(response.Body)
	require.NoError(f.T, err)
	if bytes.Contains(document, []byte("<Code>AccessDenied</Code>")) {
		return http.StatusForbidden
	}
	return response.StatusCode
}

func (f replayFixture) requireSuccess(write signedWrite) {
	f.T.Helper()
	require.Contains(f.T, []int{http.StatusOK, http.StatusNoContent}, f.send(write))
}

func (f replayFixture) put(key, content string) {
	_, err := f.Store.Put(f.T.Context(), harness.Bucket, key, strings.NewReader(content), nil)
	require.NoError(f.T, err)
}

func (f replayFixture) deleteKey() {
	require.NoError(f.T, f.Store.Delete(f.T.Context(), harness.Bucket, replayedKey, nil))
}

// describeState returns everything that the writes of these tests can change.
func (f replayFixture) describeState() (state []any) {
	ctx := f.T.Context()
	object, err := f.Store.Head(ctx, harness.Bucket, replayedKey)
	state = append(state, object, fmt.Sprint(err))
	bucket, err := f.Store.GetBucket(ctx, harness.Bucket)
	require.NoError(f.T, err)
	uploads, err := f.Store.ListUploads(ctx, harness.Bucket, nil)
	require.NoError(f.T, err)
	for _, upload := range uploads.Uploads {
		page, err := f.Store.ListParts(ctx, upload.Upload, nil)
		require.NoError(f.T, err)
		state = append(state, page.Parts)
	}
	return append(state, bucket)
}

// replayCase returns a write, and a later change that a second application of that write would undo.
type replayCase func(replayFixture) (write signedWrite, changeState func())

func newPutCase(size int) replayCase {
	return func(f replayFixture) (signedWrite, func()) {
		return f.newWrite(http.MethodPut, "/"+replayedKey, strings.Repeat("p", size)), f.deleteKey
	}
}

func newDeleteCase(method, target, body string) replayCase {
	return func(f replayFixture) (signedWrite, func()) {
		f.put(replayedKey, "earlier")
		return f.newWrite(method, target, body), func() { f.put(replayedKey, "later") }
	}
}

func newTagCase(method, body string) replayCase {
	return func(f replayFixture) (signedWrite, func()) {
		f.put(replayedKey, "earlier")
		return f.newWrite(method, "/"+replayedKey+"?tagging", body), f.changeTags
	}
}

func (f replayFixture) changeTags() {
	require.NoError(f.T, f.Store.SetTags(f.T.Context(), harness.Bucket, replayedKey, map[string]string{"keep": "yes"}))
}

func newPartCase(body string, headers ...string) replayCase {
	return func(f replayFixture) (signedWrite, func()) {
		f.put("source", "copied")
		upload, err := f.Store.CreateUpload(f.T.Context(), harness.Bucket, replayedKey, nil)
		require.NoError(f.T, err)
		return f.newWrite(http.MethodPut, "/"+replayedKey+"?partNumber=2&uploadId="+upload.ID, body, headers...), func() {
			_, err := f.Store.PutPart(f.T.Context(), upload, 2, strings.NewReader("later"), nil)
			require.NoError(f.T, err)
		}
	}
}

var replayCases = map[string]replayCase{
	"empty put": newPutCase(0), "put": newPutCase(8000), "large put": newPutCase(9 << 20),
	"put before tags": func(f replayFixture) (signedWrite, func()) {
		return f.newWrite(http.MethodPut, "/"+replayedKey, "photo"), f.changeTags
	},
	"delete": newDeleteCase(http.MethodDelete, "/"+replayedKey, ""),
	"bulk delete": newDeleteCase(http.MethodPost, "?delete",
		"<Delete><Object><Key>"+replayedKey+"</Key></Object></Delete>"),
	"copy": func(f replayFixture) (signedWrite, func()) {
		f.put("source", "copied")
		return f.newWrite(http.MethodPut, "/"+replayedKey, "", "X-Amz-Copy-Source", "photos/source"), f.deleteKey
	},
	"copy in place": func(f replayFixture) (signedWrite, func()) {
		f.put(replayedKey, "earlier")
		return f.newWrite(http.MethodPut, "/"+replayedKey, "", "X-Amz-Copy-Source", "photos/"+replayedKey,
				"X-Amz-Metadata-Directive", "REPLACE", "Content-Type", "image/png"),
			func() { f.put(replayedKey, "later") }
	},
	"tags": newTagCase(http.MethodPut,
		"<Tagging><TagSet><Tag><Key>keep</Key><Value>no</Value></Tag></TagSet></Tagging>"),
	"tag deletion": newTagCase(http.MethodDelete, ""),
	"part":         newPartCase("part"),
	"part copy":    newPartCase("", "X-Amz-Copy-Source", "photos/source"),
}

func checkWriteAppliesOnce(
	t *testing.T, name string, prepare replayCase, sign func(replayFixture, signedWrite) signedWrite, refusalStatus int,
) {
	for _, hasVersioning := range []bool{false, true} {
		t.Run(fmt.Sprintf("%s, versioning %t", name, hasVersioning), func(t *testing.T) {
			runWithGateway(t, func(t *testing.T, f replayFixture) {
				if hasVersioning {
					require.NoError(t, f.Store.SetVersioning(t.Context(), harness.Bucket, client.VersioningEnabled))
				}
				write, changeState := prepare(f)
				write = sign(f, write)
				f.requireSuccess(write)
				expected := f.describeState()
				time.Sleep(retryDelay)
				f.requireSuccess(write)
				require.Equal(t, expected, f.describeState(), "after a retry")

				changeState()
				expected = f.describeState()
				status := f.send(write)
				require.Equal(t, expected, f.describeState(), "after a delayed attempt")
				require.Equal(t, refusalStatus, status)
			})
		})
	}
}

func TestWriteWithoutInvocationIDAppliesOnce(t *testing.T) {
	t.Parallel()
	for name, prepare := range replayCases {
		checkWriteAppliesOnce(t, "presigned "+name, prepare, replayFixture.presign, http.StatusForbidden)
		checkWriteAppliesOnce(t, "signed "+name, prepare, replayFixture.signHeader, http.StatusServiceUnavailable)
	}
	checkWriteAppliesOnce(t, "form", newPutCase(8000), replayFixture.signForm, http.StatusForbidden)
}

func TestVersion2UploadDoesNotRestoreDeletedKey(t *testing.T) {
	runWithGateway(t, func(t *testing.T, f replayFixture) {
		write := f.presignVersion2(f.newWrite(http.MethodPut, "/"+replayedKey, "photo"))
		for range 3 {
			f.requireSuccess(write)
		}
		f.deleteKey()
		require.Equal(t, http.StatusForbidden, f.send(write))
		require.Zero(t, f.CountObjects())
	})
}

func TestDelayedBucketSettingDoesNotUndoLaterOne(t *testing.T) {
	runWithGateway(t, func(t *testing.T, f replayFixture) {
		write := f.signHeader(f.newWrite(http.MethodPut, "?versioning",
			"<VersioningConfiguration><Status>Suspended</Status></VersioningConfiguration>"))
		f.requireSuccess(write)
		require.NoError(t, f.Store.SetVersioning(t.Context(), harness.Bucket, client.VersioningEnabled))
		expected := f.describeState()
		time.Sleep(retryDelay)
		require.Equal(t, http.StatusServiceUnavailable, f.send(write))
		require.Equal(t, expected, f.describeState())
	})
}

// Requests that are signed in one second have equal signatures.
func TestEqualWritesOfOneSecondAllApply(t *testing.T) {
	for name, sign := range map[string]func(replayFixture, signedWrite) signedWrite{
		"presigned": replayFixture.presign, "signed": replayFixture.signHeader,
	} {
		t.Run(name, func(t *testing.T) {
			runWithGateway(t, func(t *testing.T, f replayFixture) {
				put := sign(f, f.newWrite(http.MethodPut, "/"+replayedKey, "photo", "If-None-Match", "*"))
				deletion := sign(f, f.newWrite(http.MethodDelete, "/"+replayedKey, ""))
				for range 3 {
					f.requireSuccess(put)
					require.Equal(t, http.StatusPreconditionFailed, f.send(put))
					require.Equal(t, 1, f.CountObjects())
					f.requireSuccess(deletion)
					require.Zero(t, f.CountObjects())
				}
			})
		})
	}
}

func TestPresignedURLStoresOtherContentAndHeaders(t *testing.T) {
	runWithGateway(t, func(t *testing.T, f replayFixture) {
		write := f.presign(f.newWrite(http.MethodPut, "/"+replayedKey, ""))
		time.Sleep(retryDelay)
		for _, use := range []struct{ content, contentType, invocationID string }{
			{"first", "image/png", ""}, {"second", "image/png", ""}, {"second", "image/gif", ""},
			{"first", "image/png", "unique"},
		} {
			write.body = use.content
			write.Header = http.Header{"Content-Type": {use.contentType}, "Amz-Sdk-Invocation-Id": {use.invocationID}}
			f.requireSuccess(write)
			content, err := f.ReadKey(replayedKey)
			require.NoError(t, err)
			require.Equal(t, use.content, string(content))
			object, err := f.Store.Head(t.Context(), harness.Bucket, replayedKey)
			require.NoError(t, err)
			require.Equal(t, use.contentType, object.Headers["content-type"])
		}
	})
}

func TestConditionOfPresignedURLIsEvaluatedInEachUse(t *testing.T) {
	runWithGateway(t, func(t *testing.T, f replayFixture) {
		write := f.presign(f.newWrite(http.MethodPut, "/"+replayedKey, "photo", "If-None-Match", "*"))
		time.Sleep(retryDelay)
		f.put(replayedKey, "earlier")
		for range 3 {
			require.Equal(t, http.StatusPreconditionFailed, f.send(write))
		}
		f.deleteKey()
		f.requireSuccess(write)
		require.Equal(t, http.StatusPreconditionFailed, f.send(write), "the key has the content of this write")
		f.deleteKey()
		require.Equal(t, http.StatusForbidden, f.send(write))
		require.Zero(t, f.CountObjects())
	})
}

// The repetition writes nothing, and must still abort the put that was prepared before it (R4).
func TestAbandonedPutDoesNotUndoConfirmedRepetition(t *testing.T) {
	runWithGateway(t, func(t *testing.T, f replayFixture) {
		write := f.presign(f.newWrite(http.MethodPut, "/"+replayedKey, "photo"))
		f.requireSuccess(write)
		other := f.ConnectClient("other", 0)
		_, err := other.Put(t.Context(), harness.Bucket, "connect", strings.NewReader("other"), nil)
		require.NoError(t, err)
		time.Sleep(retryDelay)

		for _, node := range f.Cluster.Volumes {
			f.Cluster.Fabric.Block(node.Name, "other")
		}
		go func() {
			_, _ = other.Put(t.Context(), harness.Bucket, replayedKey, strings.NewReader("abandoned"), nil)
		}()
		time.Sleep(20 * time.Millisecond)
		f.requireSuccess(write)
		for _, node := range f.Cluster.Coordinators {
			f.Cluster.Fabric.Block("other", node.Name)
		}
		expected := f.describeState()
		time.Sleep(retryDelay)
		require.Equal(t, expected, f.describeState())
	})
}
