package admin

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
)

func TestGatewayDirectoryIsBoundedAndExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s Service
		report := s.gateways.recordReport
		require.Error(t, report(&protocol.GatewayReport{Name: strings.Repeat("x", maxGatewayReportBytes)}))
		for index := range maxGatewayCount + 10 {
			require.NoError(t, report(&protocol.GatewayReport{Name: fmt.Sprint(index)}))
		}
		require.Len(t, s.gateways.listGateways(), maxGatewayCount)
		time.Sleep(gatewayRetention)
		require.NoError(t, report(&protocol.GatewayReport{Name: "1"}))
		require.NoError(t, report(&protocol.GatewayReport{Name: "2"}))
		require.NoError(t, report(&protocol.GatewayReport{Name: "2", HasStopped: true}))
		time.Sleep(time.Second)
		gateways := s.gateways.listGateways()
		require.Len(t, gateways, 1)
		require.Equal(t, "1", gateways[0].Report.Name)
		require.EqualValues(t, 1000, gateways[0].AgeMillis)
	})
}
