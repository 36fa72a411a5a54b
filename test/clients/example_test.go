//go:build s3clients

package clients_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/test/testcluster"
)

func TestPhotoServiceExample(t *testing.T) {
	example := testcluster.Command{
		Executable: "../../examples/photo-service/run", Timeout: 10 * time.Minute,
		Environment: []string{fmt.Sprint("BASE_PORT=", testcluster.ReservePorts(t, 42))},
	}
	require.Contains(t, example.MustRun(t), "Every step has passed")
}
