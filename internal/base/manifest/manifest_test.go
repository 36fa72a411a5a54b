package manifest

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

func readText(t *testing.T, directory, text string) (*Manifest, error) {
	t.Helper()
	path := filepath.Join(directory, FileName)
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return Read(path)
}

func TestReadAcceptsFilesAsEditorsSaveThem(t *testing.T) {
	const text = "{\n\"coordinators\": [\"meta-1:7100\"],\n\"secret_file\": \"cluster.secret\"\n}\n"
	utf16Text, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	require.NoError(t, err)
	directory := t.TempDir()
	for _, variant := range []string{text, "\ufeff" + text, strings.ReplaceAll(text, "\n", "\r\n"), utf16Text} {
		actual, err := readText(t, directory, variant)
		require.NoError(t, err)
		require.Equal(t, &Manifest{
			Coordinators: []string{"meta-1:7100"}, SecretFile: filepath.Join(directory, "cluster.secret"),
		}, actual)
	}
}

func TestReadAcceptsManifestOfAnotherStore(t *testing.T) {
	actual, err := readText(t, t.TempDir(), `{"s3": {"endpoints": ["http://127.0.0.1:1"]},
		"nodes": [{"name": "filer-1", "role": "filer", "pid": 7, "env": {"A": "b"}}]}`)
	require.NoError(t, err)
	require.Equal(t, &Manifest{
		S3: S3{Endpoints: []string{"http://127.0.0.1:1"}}, Nodes: []Node{{Name: "filer-1", Role: "filer", PID: 7}},
	}, actual)
}

func TestReadNamesLineOfSyntaxError(t *testing.T) {
	_, err := readText(t, t.TempDir(), "{\n\"coordinators\": [\"a:1\",]\n}")
	require.ErrorContains(t, err, "cluster.json as JSON: line 2: invalid character ']'")
}

func TestWriteCellsKeepsOtherFieldsTheModeAndASymlink(t *testing.T) {
	directory := t.TempDir()
	_, err := readText(t, directory, "\uFEFF"+`{"coordinators": ["a:1"], "secret_file": "cluster.secret", "owner": "ops"}`)
	require.NoError(t, err)
	path, linkPath := filepath.Join(directory, FileName), filepath.Join(directory, "link.json")
	require.NoError(t, os.Chmod(path, 0o640))
	require.NoError(t, os.Symlink(path, linkPath))

	require.NoError(t, WriteCells(linkPath, []Cell{{0, []string{"a:1"}, "0a"}, {1, []string{"b:1"}, "0b"}}))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.JSONEq(t, `{"coordinators": ["a:1"], "secret_file": "cluster.secret", "owner": "ops", "cluster_id": "0a",
		"cells": [{"cell": 0, "coordinators": ["a:1"], "cluster_id": "0a"},
			{"cell": 1, "coordinators": ["b:1"], "cluster_id": "0b"}]}`, string(content))
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o640), info.Mode())
}
