package metadata

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/metadata/metadatapb"
	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/metadata/state"
	"github.com/zalvora/zalstore/internal/protocol"
)

// settingExamples holds, for every mutation that changes a setting, commands of which the last is such a mutation and
// sets every field.
var settingExamples = map[string][]string{
	"set_bucket_notifications": {
		`set_notification_target{name:"a" target{name:"a" secret:"0123456789abcdef01234567" buckets:"*"}}`,
		`mutation{set_bucket_notifications{bucket:"photos" rules{id:"1" target:"a" events:"s3:ObjectCreated:*"}}}`,
		`mutation{set_bucket_notifications{bucket:"photos"}}`,
		`set_notification_target{name:"a"}`,
		`set_notification_target{name:"b" target{name:"b" secret:"0123456789abcdef01234567" buckets:"*"}}`,
		`mutation{set_bucket_notifications{bucket:"photos" rules{id:"1" target:"b" events:"s3:ObjectRemoved:*"}}}`,
		`mutation{enable_feed{bucket:"photos"}}`, `mutation{set_bucket_notifications{bucket:"photos"}}`,
	},
	"enable_feed": {
		`mutation{enable_feed{bucket:"photos"}}`, `mutation{enable_feed{bucket:"photos" retention_seconds:60}}`,
	},
	"disable_feed":    {`mutation{enable_feed{bucket:"photos"}}`, `mutation{disable_feed{bucket:"photos"}}`},
	"create_bucket":   {`mutation{create_bucket{bucket:"videos" enables_lock:true}}`},
	"delete_bucket":   {`set_closed_bucket{bucket:"photos"}`, `mutation{delete_bucket{bucket:"photos"}}`},
	"set_bucket_cors": {`mutation{set_bucket_cors{bucket:"photos" cors_configuration:"rules"}}`},
	"set_bucket_policy": {
		`mutation{set_bucket_policy{bucket:"photos" policy{document:"policy" public_prefixes:"public/"}}}`,
	},
	"set_bucket_tags": {`mutation{set_bucket_tags{bucket:"photos" tags{key:"a" value:"b"}}}`},
	"set_public_access_block": {
		`mutation{set_public_access_block{bucket:"photos" block{restricts_public_buckets:true}}}`,
		`mutation{set_public_access_block{bucket:"photos"}}`,
	},
	"set_bucket_encryption":  {`mutation{set_bucket_encryption{bucket:"photos" encryption{blocks_customer_keys:true}}}`},
	"set_ownership_controls": {`mutation{set_ownership_controls{bucket:"photos" is_deleted:true}}`},
	"set_bucket_versioning":  {`mutation{set_bucket_versioning{bucket:"photos" versioning:VERSIONING_ENABLED}}`},
	"set_bucket_lock": {
		`mutation{set_bucket_versioning{bucket:"photos" versioning:VERSIONING_ENABLED}}`,
		`mutation{set_bucket_lock{bucket:"photos" default_retention{mode:RETENTION_COMPLIANCE years:7}}}`,
		`resume_removals{bucket:"photos"}`,
	},
	"set_lifecycle": {
		`mutation{set_lifecycle{bucket:"photos" lifecycle{rules{id:"a" current_age_seconds:86400} is_suspended:true}}}`,
		`mutation{set_lifecycle{bucket:"photos" lifecycle{rules{id:"b" current_age_seconds:86400}}}}`,
	},
	"create_access_key": {`mutation{create_access_key{access_key{id:"KEY" secret:"secret" grants{bucket:"*"}}}}`},
}

// newSettingsFixture returns one of the cells 0 and 1, each with the bucket "photos".
func newSettingsFixture(t *testing.T, cell uint32) *fixture {
	f := newEmptyFixture(t, testLimits)
	record := fmt.Sprintf(`record{cell:%d cluster_id:1 coordinator_addresses:"a"}`, cell)
	f.mustSucceed(f.applyText(t, `set_root_key{root_key:"0123456789abcdef0123456789abcdef"}`))
	if cell != 0 {
		join := fmt.Sprintf(`join_cells{%s root_key_hash:%d}`, record, f.GetCurrentKeyID().RootKeyHash)
		f.mustSucceed(f.applyText(t, join))
	}
	for _, text := range []string{
		`fence_moves{next_token:1 ` + record + `}`,
		`replace_settings{token:1 page{range{start:"b" end:"c"} records{key:"bphotos" value:"\n\x06photos"}}}`,
		`resume_slots{token:1 next_token:2 settings_revision:10 owners{slots:"\x00\x00\x0f\xff"} list{revision:10
			cells{cluster_id:1 coordinator_addresses:"a"} cells{cell:1 cluster_id:2 coordinator_addresses:"b"}}}`,
	} {
		f.mustSucceed(f.applyText(t, text))
	}
	return f
}

func (f *fixture) applyText(t *testing.T, text string) *protocol.Outcome {
	command := parseMessage(t, text, &protocol.Command{})
	if mutation := command.GetMutation(); mutation != nil {
		return f.mutate(mutation)
	}
	return f.apply(command)
}

// readSharedRows returns every row but those that are known to be local to a cell.
func (f *fixture) readSharedRows() map[string]string {
	rows, err := readStore(f.Store, func(_ *database, r *reader) (map[string]string, error) {
		row, rows := schema.GetState(r), map[string]string{}
		row.AppliedIndex, row.RowSum, row.RootKeyIndex, row.OpenGeneration = 0, 0, 0, &metadatapb.Generation{}
		rows["state"], rows["closed bucket"] = formatMessage(row), schema.GetCellState(r).ClosedBucket
		for key, value := range r.ScanRange(nil, nil) {
			switch key[0] {
			case schema.TableState, schema.TableCells, schema.TableSlots, schema.TableDelta, schema.TableOutcome,
				schema.TableGeneration:
			default:
				rows[string(key)] = string(value)
			}
		}
		return rows, nil
	})
	require.NoError(f.t, err)
	return rows
}

// A new setting fails this test until it has an example, and until its record covers every row that it writes.
func TestDeliveryGivesACellEveryRowOfASetting(t *testing.T) {
	fields := new(protocol.Mutation).ProtoReflect().Descriptor().Oneofs().ByName("operation").Fields()
	for index := range fields.Len() {
		mutation, name := &protocol.Mutation{}, string(fields.Get(index).Name())
		if mutation.ProtoReflect().Mutable(fields.Get(index)); !state.IsSettingMutation(mutation) {
			continue
		}
		t.Run(name, func(t *testing.T) {
			home, other := newSettingsFixture(t, 0), newSettingsFixture(t, 1)
			require.NotEmpty(t, settingExamples[name], "add an example to settingExamples")
			for _, text := range settingExamples[name] {
				previous := home.readSharedRows()
				home.mustSucceed(home.applyText(t, text))
				require.NotEqual(t, previous, home.readSharedRows(), text)
				delivery, err := home.ReadUndeliveredSetting()
				require.NoError(t, err)
				other.mustSucceed(other.apply(
					&protocol.Command{Operation: &protocol.Command_DeliverSetting{DeliverSetting: delivery}}))
				require.Equal(t, home.readSharedRows(), other.readSharedRows(), text)
				home.mustSucceed(home.applyText(t, fmt.Sprintf(`confirm_settings{revision:%d}`, delivery.Revision)))
			}
		})
	}
}
