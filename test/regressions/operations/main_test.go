// Package operations has the regression tests of the status, previews and maintenance.
package operations

import (
	"testing"

	"github.com/zalvora/zalstore/test/testcluster"
)

func TestMain(m *testing.M) {
	testcluster.Main(m)
}
