// Package recovery has the regression tests of backups, restores, fences and the recovery of retained writes.
package recovery

import (
	"testing"

	"github.com/zalvora/zalstore/test/testcluster"
)

func TestMain(m *testing.M) {
	testcluster.Main(m)
}
