package client_test

import (
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/testutil/knownbug"
)

func TestTenNonASCIITagsOfFullLengthAreStored(t *testing.T) {
	knownbug.ExpectFailure(t, knownbug.Bug{Title: "Long non-ASCII tags are refused", Failure: "exceeds the limit of 8192"})
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		store.putContent("key", nil)
		tags := map[string]string{}
		for index := range client.MaxTagCount {
			tags[strconv.Itoa(index)] = strings.Repeat("é", client.MaxTagValueLength)
		}
		require.NoError(t, store.SetTags(t.Context(), bucket, "key", tags))
	})
}
