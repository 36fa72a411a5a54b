package lifecycle

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

// ScanID names a periodic scan of a bucket: a table, the period in seconds as a uint32, and a prefix of object keys.
type ScanID []byte

// transitionFlag is added to the table of a scan that converts. Those can take days, so no expiry shares them.
const transitionFlag = 0x80

// IsTransition reports whether the scan finds versions to convert, instead of those to remove.
func (s ScanID) IsTransition() bool { return s[0]&transitionFlag != 0 }

// newScanID gives a scan the period of the age that it looks for, and at most a day.
func newScanID(table byte, ageSeconds uint64, prefix string) ScanID {
	periodSeconds := min(cmp.Or(ageSeconds, protocol.SecondsPerDay), protocol.SecondsPerDay)
	return ScanID(schema.NewKey(table).AddUint32(uint32(periodSeconds)).AddString(prefix))
}

// GetTable returns schema.TableObject, schema.TableVersion or schema.TableUploadListing.
func (s ScanID) GetTable() byte { return s[0] &^ transitionFlag }

// GetPeriodMillis returns the time between the starts of two cycles.
func (s ScanID) GetPeriodMillis() int64 { return 1000 * int64(schema.ParseFirstUint32(s)) }

// GetPrefix returns the prefix of the object keys.
func (s ScanID) GetPrefix() string { return string(s[1+4:]) }

// ListScans returns the scans that rules need. Those of one table and period do not overlap.
func ListScans(rules []*protocol.LifecycleRule) (scans []ScanID) {
	var needed []ScanID
	for _, rule := range rules {
		if !rule.IsDisabled {
			needed = appendRuleScans(needed, rule)
		}
	}
	slices.SortFunc(needed, func(left, right ScanID) int { return bytes.Compare(left, right) })
	for _, scan := range needed {
		if len(scans) == 0 || !bytes.HasPrefix(scan, scans[len(scans)-1]) {
			scans = append(scans, scan)
		}
	}
	return scans
}

func appendRuleScans(scans []ScanID, rule *protocol.LifecycleRule) []ScanID {
	if rule.CurrentAgeSeconds != 0 || rule.CurrentDateUnixMs != 0 {
		scans = append(scans, newScanID(schema.TableObject, rule.CurrentAgeSeconds, rule.Prefix))
	}
	if rule.CurrentAgeSeconds != 0 { // It also removes delete markers.
		scans = append(scans, newScanID(schema.TableVersion, rule.CurrentAgeSeconds, rule.Prefix))
	}
	if rule.NoncurrentAgeSeconds != 0 || rule.RemovesDeleteMarkers {
		scans = append(scans, newScanID(schema.TableVersion, rule.NoncurrentAgeSeconds, rule.Prefix))
	}
	if rule.UploadAgeSeconds != 0 {
		scans = append(scans, newScanID(schema.TableUploadListing, rule.UploadAgeSeconds, rule.Prefix))
	}
	scans = appendTransitionScan(scans, schema.TableObject, rule.CurrentTransition, rule.Prefix)
	return appendTransitionScan(scans, schema.TableVersion, rule.NoncurrentTransition, rule.Prefix)
}
