// Package erasure has the regression tests of the conditions under which a volume erases a replica.
package erasure

import (
	"testing"

	"github.com/zalvora/zalstore/test/testcluster"
)

func TestMain(m *testing.M) {
	testcluster.Main(m)
}
