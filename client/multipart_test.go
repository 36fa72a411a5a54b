package client_test

import (
	"bytes"
	"crypto/md5"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
)

func (f *fixture) createUpload(key string) client.Upload {
	f.t.Helper()
	upload, err := f.CreateUpload(f.t.Context(), bucket, key, &client.UploadOptions{
		ChecksumAlgorithm: "CRC32", ChecksumIsComposite: true,
	})
	require.NoError(f.t, err)
	return upload
}

func (f *fixture) putPart(upload client.Upload, number int, content []byte) client.Part {
	f.t.Helper()
	part, err := f.PutPart(f.t.Context(), upload, number, bytes.NewReader(content), &client.PutOptions{
		Verify: func() (client.Checksum, error) {
			return client.Checksum{Algorithm: "CRC32", Value: []byte{byte(number)}}, nil
		},
	})
	require.NoError(f.t, err)
	return part
}

func TestMultipartUpload(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		upload, first, last := store.createUpload("video"), generateContent(videoBytes), []byte("tail")
		store.putContent("source", []byte("the tail"))
		lastPart, err := store.CopyPart(t.Context(), upload, 7, client.CopySource{
			Bucket: bucket, Key: "source", GetOptions: client.GetOptions{Offset: 4},
		}, nil)
		require.NoError(t, err)
		store.putPart(upload, 2, []byte("replaced"))
		store.putPart(upload, 3, nil)
		parts := []client.Part{store.putPart(upload, 2, first), lastPart}
		store.requireAbsent("video")

		checksum := client.Checksum{Algorithm: "CRC32", Value: []byte{9}, IsComposite: true}
		options := &client.CompleteOptions{Condition: client.Condition{IfAbsent: true}}
		options.Verify = func(info client.UploadInfo, stored []client.Part) (client.Checksum, error) {
			require.Equal(t, "CRC32", info.ChecksumAlgorithm)
			require.Equal(t, parts, stored)
			return checksum, nil
		}
		info, err := store.CompleteUpload(t.Context(), upload, parts, options)
		require.NoError(t, err)
		firstMD5, lastMD5 := md5.Sum(first), md5.Sum(last)
		require.Equal(t, computeETag(append(firstMD5[:], lastMD5[:]...))+"-2", info.ETag)
		require.Equal(t, checksum, info.Checksum)
		require.ErrorIs(t, store.AbortUpload(t.Context(), upload), client.ErrUploadNotFound)
		store.requireContent("video", slices.Concat(first, last))
		store.requireRange("video", &client.GetOptions{PartNumber: 2}, last)

		require.NoError(t, store.Delete(t.Context(), bucket, "video", nil))
		time.Sleep(time.Second)
		repeated, err := store.CompleteUpload(t.Context(), upload, parts, options)
		require.NoError(t, err)
		require.Equal(t, info, repeated)
		store.requireAbsent("video")
	})
}

func TestRefusedCompletionLeavesTheUploadOpen(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		upload := store.createUpload("video")
		first, second := store.putPart(upload, 1, []byte("first")), store.putPart(upload, 2, []byte("second"))
		for expected, parts := range map[error][]client.Part{
			client.ErrInvalidPart:      {{Number: 1, ETag: second.ETag}},
			client.ErrInvalidPartOrder: {second, first},
			client.ErrPartTooSmall:     {first, second},
		} {
			_, err := store.CompleteUpload(t.Context(), upload, parts, nil)
			require.ErrorIs(t, err, expected)
		}
		page, err := store.ListParts(t.Context(), upload, &client.ListPartsOptions{StartAfterNumber: 1})
		require.NoError(t, err)
		require.Equal(t, []client.Part{second}, page.Parts)

		require.NoError(t, store.AbortUpload(t.Context(), upload))
		_, err = store.PutPart(t.Context(), upload, 1, nil, nil)
		require.ErrorIs(t, err, client.ErrUploadNotFound)
		_, err = store.GetUpload(t.Context(), client.Upload{Bucket: bucket, Key: "video", ID: "malformed"})
		require.ErrorIs(t, err, client.ErrUploadNotFound)
		store.requireAbsent("video")
	})
}

func TestListUploadsPagination(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		store.createUpload("b/1")
		store.createUpload("b/2")
		expected := []string{store.createUpload("a").ID, store.createUpload("a").ID, "b/", store.createUpload("c").ID}
		var actual []string
		for page := (client.UploadsPage{IsTruncated: true}); page.IsTruncated; {
			var err error
			page, err = store.ListUploads(t.Context(), bucket, &client.ListUploadsOptions{
				ListOptions:  client.ListOptions{Delimiter: "/", Limit: 1, StartAfter: page.NextStartAfter},
				StartAfterID: page.NextStartAfterID,
			})
			require.NoError(t, err)
			for _, upload := range page.Uploads {
				actual = append(actual, upload.ID)
			}
			actual = append(actual, page.CommonPrefixes...)
		}
		require.Equal(t, expected, actual)
	})
}
