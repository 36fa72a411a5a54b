package test

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/test/testcluster"
)

var (
	knownIssuePattern = regexp.MustCompile(`(?m)^\| \*\*(.+?)\.?\*\*`)
	bugTitlePattern   = regexp.MustCompile(`\bTitle: +"(.+?)\.?"`)
)

func listCaptures(pattern *regexp.Regexp, text string) (captures []string) {
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		captures = append(captures, match[1])
	}
	return captures
}

func TestKnownIssuesEqualTheExpectedFailures(t *testing.T) {
	root := os.DirFS(testcluster.GetModuleRoot(t))
	var marked []string
	require.NoError(t, fs.WalkDir(root, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(root, path)
		if strings.Contains(string(source), "testutil/knownbug\"\n") {
			marked = append(marked, listCaptures(bugTitlePattern, string(source))...)
		}
		return err
	}))
	slices.Sort(marked)

	page, err := fs.ReadFile(root, "docs/known-issues.md")
	require.NoError(t, err)
	require.ElementsMatch(t, slices.Compact(marked), listCaptures(knownIssuePattern, string(page)))
}
