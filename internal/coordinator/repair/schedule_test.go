package repair

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStuckScansBackOffUntilTheirInputsChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var retry backoff
		inputs := passInputs{backlog: 1}
		require.True(t, retry.allowsPass(inputs))
		for _, expectedMinutes := range []int{1, 2, 4, 8, 16, 20, 20} {
			retry.recordFailure(inputs, time.Minute)
			require.False(t, retry.allowsPass(passInputs{backlog: 2}))
			time.Sleep(time.Duration(expectedMinutes)*time.Minute - time.Second)
			require.False(t, retry.allowsPass(inputs))
			require.Equal(t, expectedMinutes > 1, retry.allowsPass(passInputs{backlog: 2}))
			time.Sleep(time.Second)
			require.True(t, retry.allowsPass(inputs))
		}
	})
}
