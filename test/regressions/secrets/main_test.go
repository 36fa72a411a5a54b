// Package secrets has the regression tests of encryption, roles and forged messages.
package secrets

import (
	"testing"

	"github.com/zalvora/zalstore/test/testcluster"
)

func TestMain(m *testing.M) {
	testcluster.Main(m)
}
