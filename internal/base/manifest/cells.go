//go:build unix

package manifest

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/google/renameio/v2"
)

// WriteCells atomically replaces "cells" in the manifest at path, and sets "cluster_id" to that of the cell at its
// "coordinators". The file keeps its other fields, its mode and its owner.
func WriteCells(path string, cells []Cell) error {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	cluster, err := Read(path)
	if err != nil {
		return err
	}
	var encodedFields map[string]json.RawMessage
	if err := decodeFile(path, &encodedFields); err != nil {
		return err
	}
	fields := map[string]any{}
	for name, value := range encodedFields {
		fields[name] = value
	}
	fields["cells"] = cells
	for _, cell := range cells {
		if slices.Equal(cell.Coordinators, cluster.Coordinators) {
			fields["cluster_id"] = cell.ClusterID
		}
	}
	content, err := json.MarshalIndent(fields, "", "  ")
	if err != nil {
		return err
	}
	return replaceContent(path, append(content, '\n'))
}

func replaceContent(path string, content []byte) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)),
		renameio.WithExistingPermissions())
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }()
	owner := info.Sys().(*syscall.Stat_t)
	if err := file.Chown(int(owner.Uid), int(owner.Gid)); err != nil {
		return err
	}
	if _, err := file.Write(content); err != nil {
		return err
	}
	return file.CloseAtomicallyReplace()
}
