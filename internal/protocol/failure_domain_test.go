package protocol

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMistypedFailureDomainIsRefused(t *testing.T) {
	for _, name := range []string{"rack-1", "Rack_1", "eu/hall-2/rack.7", "10.0.0.17", "fe80::1%eth0"} {
		require.NoError(t, ValidateFailureDomain(name))
	}
	for _, name := range []string{
		"", `"rack-1"`, "'rack-1'", "rack-1 # row 4", "rack-1#4", "rack-1\n", "rack‐1", strings.Repeat("r", 256),
	} {
		require.ErrorContains(t, ValidateFailureDomain(name), fmt.Sprintf("%q", name))
	}
}
