package requests

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/md5test"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestRepetitionIsNotConfirmedByOtherContentWithTheSameMD5(t *testing.T) {
	for _, suffixBytes := range []int{0, 9 << 20} {
		t.Run(fmt.Sprint("suffix of ", suffixBytes, " bytes"), func(t *testing.T) {
			runWithGateway(t, func(t *testing.T, f replayFixture) {
				original, colliding := md5test.GetCollision(t)
				suffix := strings.Repeat("p", suffixBytes)
				write := f.presign(f.newWrite(http.MethodPut, "/"+replayedKey, string(original)+suffix))
				other := signedWrite{write.Request, string(colliding) + suffix}
				time.Sleep(retryDelay)
				f.requireSuccess(write)
				require.Equal(t, http.StatusForbidden, f.send(other), "the key has the first content")
				f.put(replayedKey, other.body)
				require.Equal(t, http.StatusForbidden, f.send(write), "the key has the second content")
				f.put(replayedKey, write.body)
				f.requireSuccess(write)
			})
		})
	}
}

func TestRepeatedPartIsNotConfirmedByOtherContentWithTheSameMD5(t *testing.T) {
	runWithGateway(t, func(t *testing.T, f replayFixture) {
		original, colliding := md5test.GetCollision(t)
		upload, err := f.Store.CreateUpload(t.Context(), harness.Bucket, replayedKey, nil)
		require.NoError(t, err)
		write := f.presign(f.newWrite(http.MethodPut, "/"+replayedKey+"?partNumber=1&uploadId="+upload.ID, string(original)))
		other := signedWrite{write.Request, string(colliding)}
		time.Sleep(retryDelay)
		f.requireSuccess(write)
		require.Equal(t, http.StatusForbidden, f.send(other), "the part has the first content")
		_, err = f.Store.PutPart(t.Context(), upload, 1, strings.NewReader(other.body), nil)
		require.NoError(t, err)
		require.Equal(t, http.StatusForbidden, f.send(write), "the part has the second content")
	})
}

func TestPostdatedSignatureAppliesOnceWhenItBecomesRecent(t *testing.T) {
	runWithGateway(t, func(t *testing.T, f replayFixture) {
		const clockOffset = 10 * time.Second
		deletion := f.newWrite(http.MethodDelete, "/"+replayedKey, "")
		require.NoError(t, f.newSigner().Presign(deletion.Request, time.Hour, time.Now().Add(clockOffset)))
		f.requireSuccess(deletion)
		f.put(replayedKey, "later")
		time.Sleep(clockOffset)
		require.Equal(t, http.StatusForbidden, f.send(deletion))
		require.Equal(t, 1, f.CountObjects())
	})
}

func TestSuccessAfterARefusalAppliesOnceWhenThatRefusalIsOld(t *testing.T) {
	runWithGateway(t, func(t *testing.T, f replayFixture) {
		write := f.presign(f.newWrite(http.MethodPut, "/"+replayedKey, "photo", "If-None-Match", "*"))
		f.put(replayedKey, "earlier")
		require.Equal(t, http.StatusPreconditionFailed, f.send(write))
		time.Sleep(2 * time.Minute)
		f.deleteKey()
		f.requireSuccess(write)
		f.deleteKey()
		time.Sleep(protocol.IdempotencyRetention - time.Minute)
		require.Equal(t, http.StatusForbidden, f.send(write))
		require.Zero(t, f.CountObjects())
	})
}

func TestPresignedURLAppliesAfterItsConditionHasFailedOften(t *testing.T) {
	runWithGateway(t, func(t *testing.T, f replayFixture) {
		write := f.presign(f.newWrite(http.MethodPut, "/"+replayedKey, "lock", "If-None-Match", "*"))
		time.Sleep(retryDelay)
		f.put(replayedKey, "earlier")
		for range 40 {
			require.Equal(t, http.StatusPreconditionFailed, f.send(write))
		}
		f.deleteKey()
		f.requireSuccess(write)
		require.Equal(t, 1, f.CountObjects())
	})
}
