package protocol

import "strings"

// A listing omits the common prefix in which it starts, so a page that ends within a common prefix that it has not
// listed continues with a cursor: the last name and cursorSeparator, padded to a length that no key has.
const (
	cursorBytes     = MaxKeyBytes + 1
	cursorSeparator = "."
	cursorPadding   = "-"
)

// FormatListCursor returns the start_after of a page that continues after name, within its common prefix.
func FormatListCursor(name string) string {
	return name + cursorSeparator + strings.Repeat(cursorPadding, cursorBytes-len(cursorSeparator)-len(name))
}

// ParseStartAfter returns the name after which a page starts.
func ParseStartAfter(startAfter string) (name string, isCursor bool) {
	name, hasSeparator := strings.CutSuffix(strings.TrimRight(startAfter, cursorPadding), cursorSeparator)
	if len(startAfter) != cursorBytes || !hasSeparator {
		return startAfter, false
	}
	return name, true
}
