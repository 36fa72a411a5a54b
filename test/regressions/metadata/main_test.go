// Package metadata has the regression tests of damage to the coordinators' stores and logs.
package metadata

import (
	"testing"

	"github.com/zalvora/zalstore/test/testcluster"
)

func TestMain(m *testing.M) {
	testcluster.Main(m)
}
