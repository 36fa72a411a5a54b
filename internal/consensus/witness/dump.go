package witness

import (
	"encoding/json"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zalvora/zalstore/internal/protocol"
)

// Dump writes the register in directory as one line of JSON.
func Dump(fs vfs.FS, directory string, output io.Writer) error {
	w, err := Open(fs, directory)
	if err != nil {
		return err
	}
	return json.NewEncoder(output).Encode(map[string]any{
		"cluster_id": protocol.FormatClusterID(w.state.clusterID), "register_id": fmt.Sprint(w.state.registerID),
		"sequence": w.sequence,
		"term":     w.state.term, "position_term": w.state.positionTerm, "position_index": w.state.positionIndex,
	})
}
