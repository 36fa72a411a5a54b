package knownbug

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheExpectedFailureIsAcceptedUnlessTheBugIsARace(t *testing.T) {
	for _, isRace := range []bool{false, true} {
		bug := Bug{Failure: "photo is lost", IsRace: isRace}
		for _, c := range []struct {
			output, expectedMessage string
			hasPassed, isAccepted   bool
		}{
			{"the photo is lost", "expected failure", false, true},
			{"PASS", "UNEXPECTED PASS", true, isRace},
			{"no port is free", "UNEXPECTED FAILURE", false, isRace},
		} {
			message, isAccepted := bug.classifyResult(c.output, c.hasPassed)
			require.Contains(t, message, c.expectedMessage)
			require.Equal(t, c.isAccepted, isAccepted, c.output)
		}
	}
}

func TestMarkedFailureIsSkipped(t *testing.T) {
	var marked *testing.T
	t.Run("a.b/c", func(t *testing.T) {
		marked = t
		ExpectFailure(t, Bug{Failure: "photo is lost"})
		t.Fatal("the photo is lost")
	})
	require.True(t, marked.Skipped())
}
