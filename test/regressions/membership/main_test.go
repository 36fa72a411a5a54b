// Package membership has the regression tests of voters, witnesses, addresses and foreign clusters.
package membership

import (
	"testing"

	"github.com/zalvora/zalstore/test/testcluster"
)

func TestMain(m *testing.M) {
	testcluster.Main(m)
}
