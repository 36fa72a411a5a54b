package main

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/base/replay"
	"github.com/zalvora/zalstore/internal/protocol"
)

func TestClusterVersion2RefusesLocksAndStillGrantsAllActions(t *testing.T) {
	runWithRemovalFixture(t, protocol.ClusterVersion2, func(t *testing.T, f *removalFixture) {
		ctx := t.Context()
		key, err := f.store.CreateAccessKey(ctx, "all", []client.Grant{{Bucket: "photos", Actions: client.AllActions}})
		require.NoError(t, err)
		require.EqualValues(t, protocol.Version2Actions, key.Grants[0].Actions)
		_, err = f.store.CreateAccessKey(ctx, "lock", []client.Grant{{Bucket: "photos", Actions: client.ActionLock}})
		require.ErrorIs(t, err, client.ErrInvalidArgument)
		require.ErrorContains(t, err, "a grant of lock needs cluster version 3")

		require.NoError(t, f.store.SetVersioning(ctx, "photos", client.VersioningEnabled))
		require.ErrorContains(t, f.store.SetBucketLock(ctx, "photos", client.DefaultRetention{}), "cluster version 3")
		err = f.store.CreateBucketWithOptions(ctx, "records", client.BucketOptions{EnablesLock: true})
		require.ErrorContains(t, err, "cluster version 3")
		for _, content := range []string{"", "content"} {
			options := &client.PutOptions{Lock: client.ObjectLock{HasLegalHold: true}}
			_, err = f.store.Put(ctx, "photos", "key", strings.NewReader(content), options)
			require.ErrorContains(t, err, "cluster version 3")
		}
		_, err = f.store.Head(ctx, "photos", "key")
		require.ErrorIs(t, err, client.ErrKeyNotFound)
	})
}

func TestRepeatedSignatureNeitherUndoesNorClaimsALock(t *testing.T) {
	runWithRemovalFixture(t, protocol.SupportedClusterVersion, func(t *testing.T, f *removalFixture) {
		ctx := t.Context()
		require.NoError(t, f.store.CreateBucketWithOptions(ctx, "records", client.BucketOptions{EnablesLock: true}))
		signed := replay.WithSignature(ctx, &replay.Signature{
			Token: "signature", SigningTime: time.Now().Add(-time.Minute), Refusal: client.ErrPreconditionFailed,
		})
		putWithHold := func() error {
			options := &client.PutOptions{Lock: client.ObjectLock{HasLegalHold: true}}
			_, err := f.store.Put(signed, "records", "key", strings.NewReader("content"), options)
			return err
		}
		releaseHold := func() error {
			_, err := f.store.SetLegalHold(signed, "records", "key", "", false)
			return err
		}
		require.NoError(t, putWithHold())
		require.NoError(t, putWithHold())
		require.NoError(t, releaseHold())
		require.NoError(t, releaseHold())
		require.ErrorIs(t, putWithHold(), client.ErrPreconditionFailed)

		_, err := f.store.SetLegalHold(ctx, "records", "key", "", true)
		require.NoError(t, err)
		require.ErrorIs(t, releaseHold(), client.ErrPreconditionFailed)
		info, err := f.store.Head(ctx, "records", "key")
		require.NoError(t, err)
		require.True(t, info.Lock.HasLegalHold)
	})
}
