// Package repair has the regression tests of repair, drains, audits and failure domains.
package repair

import (
	"testing"

	"github.com/zalvora/zalstore/test/testcluster"
)

func TestMain(m *testing.M) {
	testcluster.Main(m)
}
