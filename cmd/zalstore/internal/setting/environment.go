// Package setting parses the values of flags, and supplies omitted flags from ZALSTORE_ variables.
package setting

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/pflag"
)

const (
	variablePrefix       = "ZALSTORE_"
	noVariableAnnotation = "no-variable"
	// byteOrderMark becomes part of the first name of a file that some editors have saved.
	byteOrderMark = "\ufeff"
)

// getVariableName returns the environment variable that supplies the flag flagName.
func getVariableName(flagName string) string {
	return variablePrefix + strings.ToUpper(strings.ReplaceAll(flagName, "-", "_"))
}

// flagsWithoutVariable are actions, not settings. An exported ZALSTORE_YES would confirm every destructive command,
// and a ZALSTORE_RECURSIVE meant for ls would widen every rm.
var flagsWithoutVariable = []string{
	"yes", "force", "recursive", "resync", "discard-conflicts", "skip-fence", "help", "version",
	"version-id", "all-versions",
}

// IgnoreVariables is flagsWithoutVariable for one command. A gateway's ZALSTORE_DOMAIN must select no volumes.
func IgnoreVariables(flags *pflag.FlagSet, names ...string) {
	for _, name := range names {
		flags.Lookup(name).Annotations = map[string][]string{noVariableAnnotation: {}}
	}
}

// ReadEnvironment returns the values of the non-blank variables of flags, by flag name.
func ReadEnvironment(flags *pflag.FlagSet) map[string]string {
	values := make(map[string]string)
	flags.VisitAll(func(flag *pflag.Flag) {
		name := getVariableName(flag.Name)
		value := strings.TrimSpace(cmp.Or(os.Getenv(name), os.Getenv(byteOrderMark+name)))
		if value != "" && !slices.Contains(flagsWithoutVariable, flag.Name) && flag.Annotations[noVariableAnnotation] == nil {
			values[flag.Name] = value
		}
	})
	return values
}

// ApplyEnvironment sets each flag that the command line omits from its variable.
func ApplyEnvironment(flags *pflag.FlagSet) error {
	for name, value := range ReadEnvironment(flags) {
		if flags.Changed(name) {
			continue
		}
		var err error
		// An ETag is commonly written with its quotes.
		if name != "if-match" {
			err = checkSettingText(flags.Lookup(name), value)
		}
		if err = cmp.Or(err, flags.Set(name, value)); err != nil {
			return fmt.Errorf("%s: %w", getVariableName(name), err)
		}
	}
	return CheckTextFlags(flags, isPathFlag)
}

// ListIgnoredVariables returns the names of the variables that start with variablePrefix and supply none of flags.
func ListIgnoredVariables(flags *pflag.FlagSet) (names []string) {
	isKnown := make(map[string]bool)
	flags.VisitAll(func(flag *pflag.Flag) { isKnown[getVariableName(flag.Name)] = true })
	for _, variable := range os.Environ() {
		name, _, _ := strings.Cut(strings.TrimPrefix(variable, byteOrderMark), "=")
		// The prefix follows white space or "export" if the program that read the file does not know that syntax.
		words := strings.Fields(strings.ToUpper(name))
		if len(words) > 0 && strings.HasPrefix(words[len(words)-1], variablePrefix) && !isKnown[name] {
			names = append(names, name)
		}
	}
	return names
}
