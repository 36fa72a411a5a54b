package health

import (
	"fmt"

	"github.com/dustin/go-humanize/english"
)

func describeSuspendedLifecycles(r *Report) string {
	if len(r.SuspendedLifecycles) == 0 {
		return ""
	}
	return fmt.Sprintf("the lifecycle rules of %s are suspended, so nothing expires there; "+
		"review them with 'zalstore bucket lifecycle resume %s'",
		english.Plural(len(r.SuspendedLifecycles), "bucket", ""), r.SuspendedLifecycles[0])
}

func describeWaitingLifecycles(r *Report) string {
	if len(r.UncheckedVolumes) == 0 {
		return ""
	}
	return fmt.Sprintf("lifecycle rules, and erasures on volumes without a mark, wait for %s, such as %s, "+
		"to rule out a rollback of the restarted coordinators; start, replace or remove them",
		english.Plural(len(r.UncheckedVolumes), "volume", ""), r.UncheckedVolumes[0])
}
