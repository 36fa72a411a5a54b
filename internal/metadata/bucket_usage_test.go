package metadata

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/zalvora/zalstore/internal/protocol"
)

// Writes fall between the reading and the applying of steps, and steps are repeated, as after an election.
func TestByteCountAfterTheRaiseIsExact(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		f, sizes := newFixtureAtVersion(t, testLimits, protocol.ClusterVersion0), map[string]uint32{}
		writeObjects := func(maxCount int) {
			for range rapid.IntRange(0, maxCount).Draw(t, "write count") {
				key, size := fmt.Sprint(rapid.IntRange(0, 15).Draw(t, "key")), rapid.Uint32Range(0, 3).Draw(t, "size")*1000
				if sizes[key] = size; size == 0 {
					delete(sizes, key)
					f.mutate(newDelete(key))
					continue
				}
				prepare := f.newPrepare(key)
				prepare.Write.Size = size
				f.apply(wrapPrepare(prepare))
				require.Equal(t, protocol.Code_OK, f.apply(wrapCommit(f.newCommit(prepare))).Code)
			}
		}
		getUsage := func() *protocol.BucketUsage {
			usages, err := f.ListBucketUsage()
			require.NoError(t, err)
			return usages[testBucket]
		}
		writeObjects(30)
		f.version = protocol.ClusterVersion1
		f.applyEntries(f.appendEntry())
		for !getUsage().HasBytes {
			f.current.Load().maxPageKeyCount = 3
			step, err := f.PlanByteCountStep(testBucket)
			require.NoError(t, err)
			command := &protocol.Command{Operation: &protocol.Command_AdvanceByteCount{AdvanceByteCount: step}}
			for _, expected := range []protocol.Code{protocol.Code_OK, protocol.Code_PRECONDITION_FAILED} {
				writeObjects(3)
				require.Equal(t, expected, f.apply(command).Code)
			}
			if rapid.IntRange(0, 4).Draw(t, "restart") == 0 {
				f.restart()
			}
		}
		expected := &protocol.BucketUsage{ObjectCount: uint64(len(sizes)), HasBytes: true}
		for _, size := range sizes {
			expected.Bytes += uint64(size)
		}
		require.Equal(t, expected.String(), getUsage().String())
	})
}
