package reconcile_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
)

func (f *fixture) waitUntilStriped(number int, key string) {
	request := &protocol.LookupRequest{Bucket: bucket, Key: key, SupportedVersion: protocol.SupportedClusterVersion}
	require.Eventually(f.t, func() bool {
		response, _ := f.cells[number].Router.LookUp(f.t.Context(), request)
		return response.GetObject().GetIsStriped()
	}, 5*time.Minute, time.Second, "cell %d has not converted %s", number, key)
}

func TestRestoreAroundAMoveLosesNoStripe(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ restoredCell, backupStep int }{{0, 0}, {0, 1}, {0, 2}, {1, 1}, {1, 2}, {1, 3}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			runWithVolumes(t, 2, 8, func(t *testing.T, f *fixture) {
				require.NoError(t, f.cluster.AddCell(t, 1))
				f.connectClients()
				keptKey, movedKey := findKey("photo", false), findKey("photo", true)
				var path string
				for index, step := range []func(){
					func() {
						for _, key := range []string{keptKey, movedKey} {
							f.expected[key] = bytes.Repeat([]byte(key), 60_000)
							_, err := f.store.Put(t.Context(), bucket, key, bytes.NewReader(f.expected[key]), nil)
							require.NoError(t, err)
						}
					},
					func() {
						require.NoError(t, f.cluster.Cells[0].SetTransitionRule(t.Context(), bucket))
						f.waitUntilStriped(0, keptKey)
						f.waitUntilStriped(0, movedKey)
					},
					func() { require.NoError(t, f.moveSlots(t.Context(), 0, 1)) },
					func() { f.waitUntilStriped(1, movedKey) },
				} {
					if step(); index == test.backupStep {
						path = f.createBackup(test.restoredCell)
					}
				}
				time.Sleep(5 * deletionGrace)

				f.restoreBackup(test.restoredCell, path)
				f.reconcileCells()
				f.finishRestore([]int{test.restoredCell})
			})
		})
	}
}
