package http1

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAppendDateEqualsTheStandardFormat(t *testing.T) {
	const step = 331*24*time.Hour + time.Hour + time.Minute + time.Second + time.Millisecond
	for date := (time.Time{}).In(time.FixedZone("east", 5*3600)); date.Year() <= 9999; date = date.Add(step) {
		require.Equal(t, "Date: "+date.UTC().Format(http.TimeFormat), string(AppendDate([]byte("Date: "), date)))
	}
}
