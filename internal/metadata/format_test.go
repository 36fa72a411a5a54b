package metadata

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/metadata/state"
	"github.com/zalvora/zalstore/internal/protocol"
)

// newFixtureWithEveryTable returns a store that has rows in every table.
func newFixtureWithEveryTable(t *testing.T, version protocol.ClusterVersion) *fixture {
	s := newScript(t, state.Limits{OutcomesPerGeneration: 7, RowsPerCommand: 4}, version)
	for _, step := range []string{
		`put key=a`,
		`put key=a volumes=4 replaces=1/1.1`,
		`command mark_damaged{volume_id:2 replicas{transaction_id:1.1 owner{bucket:"photos" key:"a"}}}`,
		`mutate put_empty_object{bucket:"photos" key:"b"
			digests{checksum_algorithm:"CRC32" checksum:"1234" checksum_is_composite:true}
			headers{name:"content-type" value:"image/jpeg"} headers{name:"x-amz-meta-a" value:""}}`,
		`mutate create_upload{upload{bucket:"photos" key:"c" is_multipart:true}}`,
		`mutate begin_part{upload{bucket:"photos" key:"c" upload_id:2} number:1}`,
		`put key=c upload=2 part=1#3`,
		`mutate create_access_key{access_key{id:"A" secret:"hidden"}}`,
		`command set_repair_settings{is_rebalancing:true}`,
		`prepare key=d`,
	} {
		require.Contains(t, s.runStep(step), "OK")
	}
	return s.fixture
}

// TestFormatIsStable fails on any change to the bytes of a row. Such a change needs a new format version.
func TestFormatIsStable(t *testing.T) {
	f := newFixtureWithEveryTable(t, protocol.ClusterVersion0)
	f.restart()
	require.True(t, f.GetRepairSettings().IsRebalancing)
	require.NoError(t, f.Close())
	datadriven.RunTest(t, "testdata/format", func(t *testing.T, data *datadriven.TestData) string {
		var output strings.Builder
		if data.Cmd == "dump" {
			require.NoError(t, Dump(f.fs, testDirectory, &output))
			return output.String()
		}
		require.NoError(t, inspectDirectory(&f.options, f.options.getDatabasePath(1), func(r *reader) {
			for key, value := range r.ScanRange(nil, nil) {
				fmt.Fprintf(&output, "%c%x=%x\n", key[0], key[1:], value)
			}
		}))
		return output.String()
	})
}

// TestFormatOfVersionsIsStable is TestFormatIsStable for the rows of a bucket with versioning.
func TestFormatOfVersionsIsStable(t *testing.T) {
	s := newScript(t, state.DefaultLimits, protocol.ClusterVersion1)
	for _, step := range []string{
		`put key=a`,
		`mutate set_bucket_versioning{bucket:"photos" versioning:VERSIONING_ENABLED}`,
		`put key=a`,
		`command mark_damaged{volume_id:2 replicas{transaction_id:1.2 owner{bucket:"photos" key:"a"}}}`,
		`delete a`,
		`mutate put_empty_object{bucket:"photos" key:"b\000"}`,
		`mutate set_bucket_versioning{bucket:"photos" versioning:VERSIONING_SUSPENDED}`,
		`mutate put_empty_object{bucket:"photos" key:"b\000"}`,
	} {
		require.Contains(t, s.runStep(step), "OK")
	}
	datadriven.RunTest(t, "testdata/format_of_versions", func(t *testing.T, _ *datadriven.TestData) string {
		output, err := readStore(s.Store, func(_ *database, r *reader) (output string, _ error) {
			for _, table := range []byte{
				schema.TableObjectCount, schema.TableBucket, schema.TableDamaged,
				schema.TableVersionIndex, schema.TableVersion, schema.TableObject,
			} {
				for key, value := range schema.ScanPrefix(r, schema.NewKey(table)) {
					output += fmt.Sprintf("%c%x=%x\n", key[0], key[1:], value)
				}
			}
			return output, nil
		})
		require.NoError(t, err)
		return output
	})
}

func TestUnknownVersionsAreRefused(t *testing.T) {
	f := newFixture(t, testLimits)
	d := f.current.Load()
	f.putObject("a")
	// The writes below bypass Apply. The workers could serve the earlier object row from a flushed table or a prefetch,
	// and would fail the store on seeing the new format version.
	d.stopWorkers()
	d.users.Wait()
	d.rowCache = newRowCache(0)
	require.NoError(t, d.pebble.Set(schema.MakeObjectKey(testBucket, "a"), []byte{
		3<<2 | byte(schema.ObjectEmpty),
	}, pebble.NoSync))
	_, err := f.Lookup(&protocol.LookupRequest{Bucket: testBucket, Key: "a"})
	require.ErrorContains(t, err, "object row has version 3, expected 1 or 2")

	row := f.getStateRow().CloneVT()
	row.FormatVersion++
	encoded, err := row.MarshalVT()
	require.NoError(t, err)
	require.NoError(t, d.pebble.Set(schema.NewKey(schema.TableState), encoded, pebble.NoSync))
	require.NoError(t, f.Flush())
	require.NoError(t, f.Close())
	_, err = Open(f.getOptions())
	require.ErrorContains(t, err, fmt.Sprintf(
		"metadata has format version %d, but this program supports only versions [3 4 5 ", row.FormatVersion))
}

func TestTruncatedObjectRowIsAnError(t *testing.T) {
	object := schema.ObjectRow{Kind: schema.ObjectSingleChunk,
		Chunk: schema.NewChunkRow(newFixture(t, testLimits).newPrepare("a")), MD5: []byte("md5")}
	encoded := object.AppendTo(nil)
	require.NoError(t, new(schema.ObjectRow).Decode(encoded))
	for length := range encoded {
		require.Error(t, new(schema.ObjectRow).Decode(encoded[:length]), "length %d", length)
	}
}
