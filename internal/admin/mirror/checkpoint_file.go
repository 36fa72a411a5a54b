package mirror

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/zalvora/zalstore/client"
)

// checkpointRecord advances the checkpoint of a state file, whose pending keys make it too large to write as often.
type checkpointRecord struct {
	// Base is the checkpoint in the state file to which the record applies.
	Base       client.FeedCheckpoint `json:"base"`
	Checkpoint client.FeedCheckpoint `json:"checkpoint"`
}

func (f *stateFile) getCheckpointPath() string {
	return f.path + ".checkpoint"
}

// saveCheckpoint must follow a save.
func (f *stateFile) saveCheckpoint(checkpoint client.FeedCheckpoint) error {
	return writeJSONFile(f.getCheckpointPath(), checkpointRecord{Base: f.savedCheckpoint, Checkpoint: checkpoint})
}

// loadCheckpoint returns base unless a later checkpoint was saved.
func (f *stateFile) loadCheckpoint(base client.FeedCheckpoint) (client.FeedCheckpoint, error) {
	var record checkpointRecord
	content, err := os.ReadFile(f.getCheckpointPath())
	if err == nil {
		err = json.Unmarshal(content, &record)
	}
	switch {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return "", fmt.Errorf("read %s: %w", f.getCheckpointPath(), err)
	case record.Base != base:
		return base, nil
	default:
		return record.Checkpoint, nil
	}
}
