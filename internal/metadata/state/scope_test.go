package state

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryOperationHasAScope(t *testing.T) {
	for field, command := range listEmptyCommands() {
		entry := findOperation(command)
		require.Contains(t, []scope{scopeSetting, scopeKey, scopeCell, scopeEveryCell}, entry.scope, field.FullName())
		if command.GetMutation() != nil {
			require.NotEqual(t, scopeCell, entry.scope, "clients send %s, and name no cell", field.FullName())
		}
		if kind := entry.describeWrite(command).Kind; kind != WritesAnything && kind != WritesNoObject {
			require.Equal(t, scopeKey, entry.scope, "%s writes an object", field.FullName())
		}
	}
}
