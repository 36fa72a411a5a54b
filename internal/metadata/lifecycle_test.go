package metadata

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
)

// runLifecycleStep handles "scan", which finds what is due, "apply", which logs that, and "run", which does both.
func (s *script) runLifecycleStep(verb string) string {
	if verb != "apply" {
		s.expiries, _ = s.scanLifecycles(maxPageKeyCount)
		// Small pages may add delete markers, which Apply then refuses.
		for pageKeyCount := 1; pageKeyCount <= 3; pageKeyCount++ {
			paged, _ := s.scanLifecycles(pageKeyCount)
			require.Subset(s.t, formatExpiries(paged, true), formatExpiries(s.expiries, true))
			require.Equal(s.t, formatExpiries(s.expiries, false), formatExpiries(paged, false))
		}
	}
	items := formatExpiries(s.expiries, true)
	for index := 0; index < len(items) && verb != "scan"; index++ {
		if outcome := s.apply(wrapExpiry(s.expiries[index])); outcome.Code != protocol.Code_OK {
			items[index] += " (" + formatOutcome(outcome) + ")"
		}
	}
	return "[" + strings.Join(items, ", ") + "]"
}

func formatExpiries(expiries []*protocol.ExpireByRule, includesMarkers bool) (items []string) {
	for _, expiry := range expiries {
		item := strings.ToLower(strings.TrimPrefix(expiry.Action.String(), "EXPIRE_")) + " " + expiry.Key
		if expiry.Action == protocol.LifecycleAction_EXPIRE_NONCURRENT {
			item += "@" + protocol.FormatTransactionID(protocol.TransactionID(expiry.Version))
		}
		if includesMarkers || expiry.Action != protocol.LifecycleAction_EXPIRE_DELETE_MARKER {
			items = append(items, item)
		}
	}
	return items
}

func wrapExpiry(expiry *protocol.ExpireByRule) *protocol.Command {
	return &protocol.Command{Operation: &protocol.Command_ExpireByRule{ExpireByRule: expiry}}
}

// scanLifecycles runs one cycle of every scan.
func (f *fixture) scanLifecycles(pageKeyCount int) (expiries []*protocol.ExpireByRule, pageCount int) {
	d := f.current.Load()
	defer func(previous int) { d.maxPageKeyCount = previous }(d.maxPageKeyCount)
	d.maxPageKeyCount = pageKeyCount
	var scans []*LifecycleScan
	for _, name := range slices.Sorted(maps.Keys(f.ListLifecycleRevisions())) {
		bucketScans, err := f.ListLifecycleScans(name)
		require.NoError(f.t, err)
		scans = append(scans, bucketScans...)
	}
	for _, scan := range scans {
		for scan.Progress.Cursor = []byte{}; scan.Progress.Cursor != nil; pageCount++ {
			page, err := f.ReadLifecyclePage(scan, f.logTime)
			require.NoError(f.t, err)
			expiries, scan.Progress.Cursor = append(expiries, page.Expiries...), page.NextCursor
		}
	}
	return expiries, pageCount
}

func TestLifecyclePagesAreBounded(t *testing.T) {
	s := newScript(t, testLimits, protocol.ClusterVersion1)
	s.cacheBytes = DefaultCacheBytes // A large memtable keeps the tombstones.
	s.restart()
	s.mutateAll(makeKeys("key/", 3*maxPageExpiryCount), func(key string) *protocol.Mutation {
		put := &protocol.PutEmptyObject{Bucket: testBucket, Key: key}
		return &protocol.Mutation{Operation: &protocol.Mutation_PutEmptyObject{PutEmptyObject: put}}
	})
	s.runStep("advance 1s")
	require.Equal(t, "OK",
		s.runStep(`mutate set_lifecycle{bucket:"photos" lifecycle{rules{id:"all" current_age_seconds:1}}}`))
	s.runStep("advance 1s")

	expiries, pageCount := s.scanLifecycles(maxPageKeyCount)
	require.Len(t, expiries, 3*maxPageExpiryCount)
	require.Equal(t, 3+1, pageCount, "the scan of delete markers has one page")
	var commands []*protocol.Command
	for _, expiry := range expiries {
		commands = append(commands, wrapExpiry(expiry))
	}
	s.applyEntries(s.appendEntry(commands...))
	require.Zero(t, s.countRows()["object"])

	expiries, pageCount = s.scanLifecycles(100)
	require.Empty(t, expiries)
	require.Greater(t, pageCount, 3*maxPageExpiryCount/100, "deleted rows must end a page too")
}

func TestVersionsExpireBehindManyDeleteMarkers(t *testing.T) {
	t.Parallel()
	s := newScript(t, testLimits, protocol.ClusterVersion1)
	s.mustSucceed(s.mutate(newSetVersioning(protocol.Versioning_VERSIONING_ENABLED)))
	s.runStep("advance 1s")
	for range 3 {
		s.putObject("key")
	}
	s.mutateAll(slices.Repeat([]string{"key"}, 1500), newDelete)
	require.Equal(t, "OK", s.runStep(`mutate set_lifecycle{bucket:"photos"
		lifecycle{rules{id:"all" noncurrent_age_seconds:1 kept_noncurrent_count:1}}}`))
	s.runStep("advance 2s")
	s.runLifecycleStep("run")
	usages, err := s.ListBucketUsage()
	require.NoError(t, err)
	require.EqualValues(t, 1, usages[testBucket].NoncurrentCount)
}
