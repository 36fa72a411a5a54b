package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
)

func TestLastModifiedIgnoresTheGatewaysClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		now := time.Now()
		require.Equal(t, "Fri, 31 Dec 1999 23:59:00 GMT", formatLastModified(now.Add(-time.Minute)))
		require.Equal(t, "Sat, 01 Jan 2000 00:01:00 GMT", formatLastModified(now.Add(time.Minute)))
	})
}

func TestVersionThatSharesItsSecondIsModifiedSinceThatSecond(t *testing.T) {
	second := time.Unix(1_800_000_000, 0)
	for _, sharesSecond := range []bool{false, true} {
		object := &client.ObjectInfo{Modified: second.Add(time.Millisecond), SharesSecond: sharesSecond}
		require.True(t, isModifiedSince(object, second.Add(-time.Second)))
		require.Equal(t, sharesSecond, isModifiedSince(object, second))
		require.False(t, isModifiedSince(object, second.Add(time.Second)))
	}
}
