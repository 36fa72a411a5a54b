package consensus

import (
	"log/slog"

	"go.etcd.io/raft/v3"
)

// newRaftLogger routes the log of etcd/raft, which names members by ID and describes every vote, to the debug level.
func newRaftLogger(logger *slog.Logger) raft.Logger {
	return &raft.DefaultLogger{Logger: slog.NewLogLogger(logger.Handler(), slog.LevelDebug)}
}
