//go:build scale

// Package scale measures Zalstore at full size on one Linux machine. journal/runs/scale.md has commands and results.
//
// The tests fail on a wrong answer or a failed request. They report times and rates without asserting them.
package scale

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/test/testcluster"
)

const (
	volumeCount        = 300
	failureDomainCount = 15
	bucketName         = "photos"
	mebibyte           = 1 << 20
)

var (
	resultDirectory = flag.String("results", "", "directory that receives CSV files (default none)")
	executablePath  = flag.String("zalstore", "", "absolute path of the executable to measure (default a fresh build)")
)

func TestMain(m *testing.M) {
	os.Setenv("CGO_ENABLED", "0") // As in a release. It decides whether Pebble's cache is part of the Go heap.
	debug.SetGCPercent(400)       // The load generator shares its cores with the nodes.
	testcluster.Main(m)
}

func getExecutable(t *testing.T) string {
	if *executablePath != "" {
		return *executablePath
	}
	return testcluster.GetExecutable(t)
}

type column struct {
	name  string
	value float64
}

// resultTable logs rows, and writes them to a CSV file in resultDirectory.
type resultTable struct {
	t        *testing.T
	fileName string
	content  []byte
}

func (r *resultTable) addRow(columns []column) {
	r.t.Helper()
	r.addNamedRow("", columns)
}

// addNamedRow puts name, unless it is empty, into the first column.
func (r *resultTable) addNamedRow(name string, columns []column) {
	r.t.Helper()
	var names, values, pairs []string
	if name != "" {
		names, values, pairs = []string{"name"}, []string{name}, []string{name}
	}
	for _, c := range columns {
		value := strings.TrimSuffix(fmt.Sprintf("%.2f", c.value), ".00")
		names, values, pairs = append(names, c.name), append(values, value), append(pairs, c.name+"="+value)
	}
	r.t.Log(strings.Join(pairs, " "))
	if r.content == nil {
		r.content = fmt.Appendln(nil, strings.Join(names, ","))
	}
	r.content = fmt.Appendln(r.content, strings.Join(values, ","))
	if *resultDirectory != "" {
		require.NoError(r.t, os.WriteFile(filepath.Join(*resultDirectory, r.fileName), r.content, 0o644))
	}
}
