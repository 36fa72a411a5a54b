// Package clocks has the regression tests of wrong clocks, dates and lifecycle rules.
package clocks

import (
	"testing"

	"github.com/zalvora/zalstore/test/testcluster"
)

func TestMain(m *testing.M) {
	testcluster.Main(m)
}
