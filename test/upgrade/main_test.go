// Package upgrade_test runs the previous release and this one in one cluster of real processes, and starts this one on
// the data of the earlier releases.
package upgrade_test

import (
	"testing"

	"github.com/zalvora/zalstore/test/testcluster"
)

func TestMain(m *testing.M) {
	testcluster.Main(m)
}
