// Package rollback has the regression tests of reverted coordinators and diverged histories.
package rollback

import (
	"testing"

	"github.com/zalvora/zalstore/test/testcluster"
)

func TestMain(m *testing.M) {
	testcluster.Main(m)
}
