package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLastModifiedIsNeverInTheFuture(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		now := time.Now()
		require.Equal(t, "Fri, 31 Dec 1999 23:59:00 GMT", formatLastModified(now.Add(-time.Minute)))
		require.Equal(t, "Sat, 01 Jan 2000 00:00:00 GMT", formatLastModified(now.Add(time.Minute)))
	})
}
