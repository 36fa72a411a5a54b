package reconcile

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/zalvora/zalstore/internal/metadata/state"
	"github.com/zalvora/zalstore/internal/protocol"
)

// settings holds the values of a cell's records, by key.
type settings map[string][]byte

func (c *cell) readSettings(ctx context.Context) (settings, error) {
	values := settings{}
	for keys := new(protocol.SettingRange); ; {
		page, err := callLeader(ctx, c, protocol.MethodReadSettings, keys)
		if err != nil {
			return nil, err
		}
		for _, record := range page.Records {
			values[string(record.Key)] = record.Value
		}
		if len(page.Range.GetEnd()) == 0 {
			return values, nil
		}
		keys = &protocol.SettingRange{Start: page.Range.End}
	}
}

func (s settings) listRecords() (records []*protocol.SettingRecord) {
	for _, key := range slices.Sorted(maps.Keys(s)) {
		records = append(records, &protocol.SettingRecord{Key: []byte(key), Value: s[key]})
	}
	return records
}

// listBucketKeys returns the keys of the buckets' records, in ascending order.
func (s settings) listBucketKeys() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s)), func(key string) bool { return key[0] != state.SettingBucket })
}

// mergedSettings is what every cell gets.
type mergedSettings struct {
	values settings
	// source has the highest settings revision.
	source *cell
	// deletedBuckets holds, by cell, the sorted names of its buckets that source has deleted, and perhaps created again.
	deletedBuckets map[uint32][]string
	// divergedCells have changes that an earlier reconciliation has discarded.
	divergedCells []uint32
}

// mergeSettings returns the newest settings with the highest data key generation. A higher revision does not prove that
// a cell has seen another's changes, because all cells may have been restored from earlier backups in between. The
// result therefore keeps whatever the rows of any cell may depend on.
func mergeSettings(ctx context.Context, cells []*cell) (*mergedSettings, error) {
	source := slices.MaxFunc(cells, func(left, right *cell) int {
		return cmp.Compare(left.report.State.SettingsRevision, right.report.State.SettingsRevision)
	})
	values, err := source.readSettings(ctx)
	if err != nil {
		return nil, err
	}
	merged := &mergedSettings{values: values, source: source, deletedBuckets: map[uint32][]string{}}
	for _, c := range cells {
		if c == source {
			continue
		}
		other, err := c.readSettings(ctx)
		if err = cmp.Or(err, merged.addCell(c, other)); err != nil {
			return nil, err
		}
	}
	return merged, nil
}

func (m *mergedSettings) addCell(c *cell, other settings) error {
	generationKey := string(state.MakeSettingKey(state.SettingDataKey, ""))
	if bytes.Compare(other[generationKey], m.values[generationKey]) > 0 {
		m.values[generationKey] = other[generationKey]
	}
	history := m.source.report.State
	hasDiverged := !history.HasSeenRevision(c.report.State.SettingsRevision)
	if hasDiverged {
		m.divergedCells = append(m.divergedCells, c.number)
	}
	for _, key := range other.listBucketKeys() {
		var own, newest protocol.Bucket
		if err := cmp.Or(own.UnmarshalVT(other[key]), newest.UnmarshalVT(m.values[key])); err != nil {
			return err
		}
		switch exists := m.values[key] != nil; {
		case (!exists || !own.IsSameBucket(&newest)) && history.HasSeenRevision(own.CreationRevision):
			m.deletedBuckets[c.number] = append(m.deletedBuckets[c.number], own.Name)
		case !exists:
			m.keepBucket(own.Name, other)
		case own.Lock != nil && newest.Lock == nil: // The rows of c may have locks (R34).
			newest.Lock, newest.Versioning = own.Lock, own.Versioning
			m.values[key], _ = newest.MarshalVT() // The generated encoders do not fail.
		case newest.Versioning == protocol.Versioning_VERSIONING_UNSET ||
			hasDiverged && own.Versioning == protocol.Versioning_VERSIONING_ENABLED:
			newest.Versioning = own.Versioning
			m.values[key], _ = newest.MarshalVT() // The generated encoders do not fail.
		}
	}
	return nil
}

// keepBucket adds the records of other that belong to a bucket.
func (m *mergedSettings) keepBucket(name string, other settings) {
	for _, key := range state.ListBucketSettingKeys(name) {
		if value := other[string(key)]; value != nil {
			m.values[string(key)] = value
		}
	}
}

// copySettings gives the fenced cells the result of mergeSettings, which it returns, and all tombstones.
func copySettings(ctx context.Context, cells []*cell) (*mergedSettings, error) {
	merged, err := mergeSettings(ctx, cells)
	if err != nil || len(cells) == 1 { // A sole cell already has the merged settings.
		return merged, err
	}
	// Only a cell that still has this command's token has kept its settings during the reads.
	err = visitCells(cells, func(c *cell) error { return c.checkToken(ctx, c.report.State.ReconcileToken) })
	if err != nil {
		return nil, err
	}
	var revokedIDs []string
	for _, c := range cells {
		revokedIDs = append(revokedIDs, c.report.RevokedIds...)
	}
	revokedIDs = slices.Compact(slices.Sorted(slices.Values(revokedIDs)))
	pages := state.DivideSettings(merged.values.listRecords())
	return merged, visitCells(cells, func(c *cell) error {
		if err := c.purgeBuckets(ctx, merged.deletedBuckets[c.number]); err != nil {
			return err
		}
		commands := state.NewRevocationCommands(revokedIDs, c.report.RevokedIds)
		for _, page := range pages {
			replacement := &protocol.ReplaceSettings{Token: c.report.State.ReconcileToken, Page: page}
			commands = append(commands,
				&protocol.Command{Operation: &protocol.Command_ReplaceSettings{ReplaceSettings: replacement}})
		}
		for _, command := range commands {
			if err := c.applyCommand(ctx, command); err != nil {
				return err
			}
		}
		return nil
	})
}

// purgeBuckets removes the versions that the backup of c has in deleted buckets. Every cell had found them empty.
func (c *cell) purgeBuckets(ctx context.Context, names []string) (err error) {
	for err == nil && len(names) > 0 {
		var report *protocol.CellReport
		report, err = callLeader(ctx, c, protocol.MethodGetCellReport, &protocol.CellReportRequest{Bucket: names[0]})
		if report.GetHasBucketRows() {
			purge := &protocol.PurgeBucket{Token: c.report.State.ReconcileToken, Bucket: names[0]}
			err = c.applyCommand(ctx, &protocol.Command{Operation: &protocol.Command_PurgeBucket{PurgeBucket: purge}})
		} else {
			names = names[1:]
		}
	}
	return err
}
