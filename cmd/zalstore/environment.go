package main

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/pflag"
)

const variablePrefix = "ZALSTORE_"

// getVariableName returns the environment variable that supplies the flag flagName.
func getVariableName(flagName string) string {
	return variablePrefix + strings.ToUpper(strings.ReplaceAll(flagName, "-", "_"))
}

// flagsWithoutVariable are actions, not settings. An exported ZALSTORE_YES would confirm every destructive command,
// and a ZALSTORE_RECURSIVE meant for ls would widen every rm.
var flagsWithoutVariable = []string{"yes", "recursive", "skip-fence", "help", "version"}

// readEnvironment returns the values of the non-blank variables of flags, by flag name.
func readEnvironment(flags *pflag.FlagSet) map[string]string {
	values := make(map[string]string)
	flags.VisitAll(func(flag *pflag.Flag) {
		if value := strings.TrimSpace(os.Getenv(getVariableName(flag.Name))); value != "" && !slices.Contains(flagsWithoutVariable, flag.Name) {
			values[flag.Name] = value
		}
	})
	return values
}

// applyEnvironment sets each flag that the command line omits from its variable.
func applyEnvironment(flags *pflag.FlagSet) error {
	for name, value := range readEnvironment(flags) {
		if flags.Changed(name) {
			continue
		}
		if err := flags.Set(name, value); err != nil {
			return fmt.Errorf("%s: %w", getVariableName(name), err)
		}
	}
	return nil
}

// listIgnoredVariables returns the names of the variables that start with variablePrefix and supply none of flags.
func listIgnoredVariables(flags *pflag.FlagSet) (names []string) {
	isKnown := make(map[string]bool)
	flags.VisitAll(func(flag *pflag.Flag) { isKnown[getVariableName(flag.Name)] = true })
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(strings.ToUpper(name), variablePrefix) && !isKnown[name] {
			names = append(names, name)
		}
	}
	return names
}
