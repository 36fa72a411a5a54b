// Package requests has the regression tests of the order, repetition and deadlines of requests.
package requests

import (
	"testing"

	"github.com/zalvora/zalstore/test/testcluster"
)

func TestMain(m *testing.M) {
	testcluster.Main(m)
}
