// Package volumes has the regression tests of a volume's files, identity and background work.
package volumes

import (
	"testing"

	"github.com/zalvora/zalstore/test/testcluster"
)

func TestMain(m *testing.M) {
	testcluster.Main(m)
}
