package schema

import (
	"slices"

	"github.com/zalvora/zalstore/internal/protocol"
)

func MakeTargetKey(name string) Key {
	return NewKey(TableTarget).AddString(name)
}

// GetTarget returns nil if no notification target has name.
func GetTarget(r Reader, name string) *protocol.NotificationTarget {
	if result := new(protocol.NotificationTarget); GetRecord(r, MakeTargetKey(name), result) {
		return result
	}
	return nil
}

// ListTargets returns the notification targets in order of name, with their secrets.
func ListTargets(r Reader) []*protocol.NotificationTarget {
	return slices.Collect(DecodeRecords[protocol.NotificationTarget](r, ScanPrefix(r, NewKey(TableTarget))))
}
