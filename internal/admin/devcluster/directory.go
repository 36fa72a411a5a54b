package devcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"syscall"

	"github.com/zalvora/zalstore/internal/admin/deploy"
	"github.com/zalvora/zalstore/internal/base/chunkcipher"
	"github.com/zalvora/zalstore/internal/base/manifest"
	"github.com/zalvora/zalstore/internal/rpc"
)

const (
	settingsFileName = "dev.json"
	logDirectoryName = "logs"
)

// settings is what a local cluster keeps between runs, besides its secret and its data directories.
type settings struct {
	Layout
	AccessKeyID string `json:"access_key_id,omitempty"`
	// AddedCellCount is the number of cells after cell 0 that have joined it.
	AddedCellCount int `json:"added_cells,omitempty"`
}

// readSettings returns the stored settings, if any, with the layout that config selects.
func readSettings(config Config) (settings, error) {
	path := filepath.Join(config.Directory, settingsFileName)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		layout := config.WithDefaults(DefaultLayout)
		return settings{Layout: layout}, layout.Validate()
	}
	var stored settings
	if err == nil {
		err = json.Unmarshal(content, &stored)
	}
	if err != nil {
		return settings{}, fmt.Errorf("read %s: %w", path, err)
	}
	layout := config.WithDefaults(stored.Layout)
	if err := layout.validateChange(stored.Layout); err != nil {
		return settings{}, fmt.Errorf("reopen %s: %w; omit the flag or use another --dir", config.Directory, err)
	}
	if layout.getSize() != stored.getSize() {
		layout.EarlierSizes = append(layout.EarlierSizes, stored.getSize())
	}
	stored.Layout = layout
	return stored, layout.Validate()
}

func writeSettings(directory string, stored settings) error {
	content, err := json.MarshalIndent(stored, "", "  ")
	if err != nil {
		return fmt.Errorf("encode %s: %w", settingsFileName, err)
	}
	return manifest.WritePrivateFile(filepath.Join(directory, settingsFileName), append(content, '\n'))
}

// lockDirectory excludes other launchers from directory until the result is closed.
func lockDirectory(directory string) (*os.File, error) {
	file, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		file.Close()
		return nil, fmt.Errorf("directory %s is locked by another 'zalstore dev': %w", directory, err)
	}
	return file, nil
}

func checkPortsFree(layout Layout) error {
	lastPort := layout.BasePort + layout.CountPorts() - 1
	for port := layout.BasePort; port <= lastPort; port++ {
		listener, err := net.Listen("tcp", formatAddress(port))
		if err != nil {
			return fmt.Errorf("--base-port %d needs the ports up to %d: %w", layout.BasePort, lastPort, err)
		}
		listener.Close()
	}
	return nil
}

// prepareDirectory creates what the nodes need in the locked directory, and returns the settings and the secret.
// Apart from removing a stale manifest, it changes nothing unless the layout is valid and its ports are free.
func prepareDirectory(config Config) (settings, rpc.Secret, error) {
	stored, err := readSettings(config)
	if err != nil {
		return settings{}, rpc.Secret{}, err
	}
	err = os.Remove(filepath.Join(config.Directory, manifest.FileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return settings{}, rpc.Secret{}, err
	}
	if err := checkPortsFree(stored.Layout); err != nil {
		return settings{}, rpc.Secret{}, err
	}
	if err := os.MkdirAll(filepath.Join(config.Directory, logDirectoryName), 0o700); err != nil {
		return settings{}, rpc.Secret{}, err
	}
	secretPath := filepath.Join(config.Directory, manifest.SecretFileName)
	secret, err := rpc.ReadSecretFile(secretPath)
	if errors.Is(err, fs.ErrNotExist) {
		secret = rpc.GenerateSecret()
		err = createRootKeyFile(config.Directory)
	}
	if err == nil {
		_, err = deploy.WriteSecretFiles(config.Directory, secret)
	}
	if err != nil {
		return settings{}, rpc.Secret{}, err
	}
	return stored, secret, writeSettings(config.Directory, stored)
}

// createRootKeyFile keeps an existing file.
func createRootKeyFile(directory string) error {
	if findRootKeyFile(directory) != "" {
		return nil
	}
	path := filepath.Join(directory, chunkcipher.RootKeyFileName)
	return manifest.WritePrivateFile(path, chunkcipher.GenerateRootKey().EncodeFile())
}

// findRootKeyFile returns "" in the directory of a cluster that has not been raised.
func findRootKeyFile(directory string) string {
	path := filepath.Join(directory, chunkcipher.RootKeyFileName)
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		return ""
	}
	return path
}
