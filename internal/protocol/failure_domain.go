package protocol

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/zeebo/xxh3"
)

// failureDomainPattern admits host names and IP addresses, which are the defaults.
var failureDomainPattern = regexp.MustCompile(`^[A-Za-z0-9._:/%-]{1,255}$`)

// ValidateFailureDomain refuses a name with quotes, spaces or a comment. Such a name is a mistyped form of another, and
// would put two replicas of a chunk in one rack without notice.
func ValidateFailureDomain(name string) error {
	if !failureDomainPattern.MatchString(name) {
		return fmt.Errorf("failure domain is %q, expected 1 to 255 ASCII letters, digits and . _ : / %% -, "+
			"without quotes, spaces or a comment", name)
	}
	return nil
}

// NormalizeFailureDomain returns the form in which names are compared. It changes only ASCII letters, because Apply
// must not depend on the Unicode tables of a Go release.
func NormalizeFailureDomain(name string) string {
	return strings.Map(func(character rune) rune {
		if 'A' <= character && character <= 'Z' {
			return character - 'A' + 'a'
		}
		return character
	}, name)
}

// HashFailureDomain returns 0 only for the empty name. A collision makes some reads cross domains, and nothing else.
func HashFailureDomain(name string) uint32 {
	if name == "" {
		return 0
	}
	return uint32(xxh3.HashString(NormalizeFailureDomain(name))) | 1
}
