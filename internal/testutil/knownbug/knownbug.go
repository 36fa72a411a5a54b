// Package knownbug marks the tests of open bugs as expected to fail.
package knownbug

import (
	"flag"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// RunVariable, if it is not empty, makes marked tests run and fail like any other.
const RunVariable = "RUN_KNOWN_BUGS"

// Bug describes how a test fails.
type Bug struct {
	// Title is the bold text of the bug's row in docs/known-issues.md.
	Title string
	// Failure is a part of the test's output that only this bug causes.
	Failure string
	// IsRace means that the result depends on timing, so that no result fails the suite.
	IsRace bool
}

// ExpectFailure is the first statement of a test that asserts the correct behaviour. It runs the rest of the test in
// another process. It skips t if that fails with bug.Failure, and fails t if it passes or fails otherwise.
func ExpectFailure(t *testing.T, bug Bug) {
	t.Helper()
	if os.Getenv(RunVariable) != "" {
		return
	}
	if testing.Short() {
		t.Skip("-short omits known bugs")
	}
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	// The child inherits -cpu, because the race detector can crash in a synctest bubble that has several threads.
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run="+pattern,
		"-test.timeout="+flag.Lookup("test.timeout").Value.String(), "-test.cpu="+flag.Lookup("test.cpu").Value.String())
	command.Env = append(os.Environ(), RunVariable+"=1")
	output, err := command.CombinedOutput()
	if message, isAccepted := bug.classifyResult(string(output), err == nil); isAccepted {
		t.Skip(message)
	} else {
		t.Fatal(message)
	}
}

func (b Bug) classifyResult(output string, hasPassed bool) (message string, isAccepted bool) {
	switch {
	case hasPassed:
		return "UNEXPECTED PASS; if the bug is fixed, remove its marker and its known issue: " + b.Title, b.IsRace
	case b.Failure != "" && strings.Contains(output, b.Failure):
		return "expected failure: " + b.Title, true
	default:
		// The prefix keeps readers of test results from taking these lines for results of this process.
		quoted := strings.ReplaceAll("\n"+output, "\n", "\n| ")
		return "UNEXPECTED FAILURE, which lacks \"" + b.Failure + "\":" + quoted, b.IsRace
	}
}
