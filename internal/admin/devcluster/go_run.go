package devcluster

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/google/renameio/v2"
)

// isGoRunExecutable reports whether path is in the temporary directory or the cache of `go run`.
func isGoRunExecutable(path string) bool {
	directory := filepath.Dir(path)
	const cacheEntryNameBytes = 64 + len("-d")
	return strings.Contains(directory, "/go-build") ||
		strings.HasSuffix(directory, "-d") && len(filepath.Base(directory)) == cacheEntryNameBytes
}

// copyExecutable copies executable into directory, so that the manifest's command lines outlive `go run`.
func copyExecutable(executable, directory string) (string, error) {
	path := filepath.Join(directory, "bin", "zalstore")
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return "", err
	}
	content, err := os.ReadFile(executable)
	if err != nil {
		return "", fmt.Errorf("copy executable: %w", err)
	}
	return path, renameio.WriteFile(path, content, 0o755)
}

// cancelOnParentExit calls cancel once this process is orphaned, because `go run` exits on SIGTERM without
// forwarding it.
func cancelOnParentExit(ctx context.Context, cancel context.CancelFunc) {
	for parentID := os.Getppid(); ctx.Err() == nil && os.Getppid() == parentID; {
		time.Sleep(200 * time.Millisecond)
	}
	cancel()
}
