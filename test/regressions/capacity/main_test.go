// Package capacity has the regression tests of free space and full disks.
package capacity

import (
	"testing"

	"github.com/zalvora/zalstore/test/testcluster"
)

func TestMain(m *testing.M) {
	testcluster.Main(m)
}
