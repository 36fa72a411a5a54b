package health

import (
	"fmt"

	"github.com/dustin/go-humanize/english"
)

func describeSuspendedRemovals(r *Report) string {
	if len(r.SuspendedRemovals) == 0 {
		return ""
	}
	return fmt.Sprintf("no version can be removed in %s with Object Lock, because locks may have been lost; "+
		"set those again, and run 'zalstore bucket lock resume %s'",
		english.Plural(len(r.SuspendedRemovals), "bucket", ""), r.SuspendedRemovals[0])
}
