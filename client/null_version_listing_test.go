package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
)

func TestVersionListingYieldsAReplacedUnversionedKeyOnce(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		store.putContent("b", nil)
		for _, size := range []int{0, 10, videoBytes} {
			store.putContent("a", generateContent(10))
			options := client.ListVersionsOptions{ListOptions: client.ListOptions{Limit: 1}}
			page, err := store.ListVersions(t.Context(), bucket, &options)
			require.NoError(t, err)

			store.putContent("a", generateContent(size))
			options.StartAfter, options.StartAfterVersionID = page.NextStartAfter, page.NextStartAfterVersionID
			page, err = store.ListVersions(t.Context(), bucket, &options)
			require.NoError(t, err)
			require.Equal(t, "b", page.Versions[0].Key, "%d bytes", size)
		}
	})
}
