// Package deploy generates the configuration of a cluster of real machines, as the systemd units read it.
package deploy

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/zalvora/zalstore/internal/base/chunkcipher"
	"github.com/zalvora/zalstore/internal/base/manifest"
	"github.com/zalvora/zalstore/internal/rpc"
)

const exampleVolumeFileName = "volume-example.env"

const coordinatorEnvironment = `# Flags of zalstore-coordinator@%d.service.
# 'zalstore coordinator --help' lists the others.
ZALSTORE_SECRET_FILE=/etc/zalstore/coordinator.secret
ZALSTORE_ROOT_KEY_FILE=/etc/zalstore/root.key
ZALSTORE_LISTEN=%s
ZALSTORE_DATA_DIR=/var/lib/zalstore/coordinator-%[1]d
# This machine's zone or rack, as on its volumes:
#ZALSTORE_FAILURE_DOMAIN=zone-a
`

const volumeEnvironment = `# 'zalstore volume setup' writes such a file, volume-NAME.env, for each disk, and
# starts zalstore-volume@NAME.service. 'zalstore volume --help' lists the other flags.
ZALSTORE_SECRET_FILE=/etc/zalstore/volume.secret

# This machine's address as other nodes reach it. Each volume needs its own port and the next one.
ZALSTORE_LISTEN=store-1.example.com:7200
# A directory below the disk's mount point that the user zalstore may write to.
ZALSTORE_DATA_DIR=/mnt/ssd1/zalstore
# Volumes that can fail together. The 3 replicas of an object are in 3 domains.
ZALSTORE_FAILURE_DOMAIN=rack-1
`

const gatewayEnvironment = `# Flags of zalstore-gateway.service. 'zalstore gateway --help' lists the others.
ZALSTORE_SECRET_FILE=/etc/zalstore/client.secret
ZALSTORE_LISTEN=127.0.0.1:9000
# Longer than the load balancer takes to notice that /readyz fails. Above 25s, raise the unit's TimeoutStopSec too.
ZALSTORE_SHUTDOWN_DELAY=10s
# In a cluster that spans zones, the one from whose volumes this gateway reads:
#ZALSTORE_FAILURE_DOMAIN=zone-a

# To serve other machines, over HTTPS:
#ZALSTORE_LISTEN=0.0.0.0:443
#ZALSTORE_TLS_CERT=/etc/zalstore/fullchain.pem
#ZALSTORE_TLS_KEY=/etc/zalstore/privkey.pem
#ZALSTORE_DOMAIN=s3.example.com
`

const metricsEnvironment = `
# Metrics are on 127.0.0.1 and the port after ZALSTORE_LISTEN. For a Prometheus on another machine:
#ZALSTORE_METRICS_LISTEN=HOST:PORT
`

// WriteConfiguration writes a new secret, the manifest and the environment files to directory, and returns their
// paths. If any of them exists, it writes nothing.
func WriteConfiguration(directory string, coordinators []string) ([]string, error) {
	cluster := manifest.Manifest{Coordinators: coordinators, SecretFile: manifest.SecretFileName}
	contents := map[string]string{"gateway.env": gatewayEnvironment + metricsEnvironment}
	secretFiles, err := encodeSecretFiles(rpc.GenerateSecret())
	if err != nil {
		return nil, err
	}
	maps.Copy(contents, secretFiles)
	contents[chunkcipher.RootKeyFileName] = string(chunkcipher.GenerateRootKey().EncodeFile())
	return writeCellFiles(directory, cluster, contents)
}

// WriteCellConfiguration writes the manifest and the environment files of a further cell to the subdirectory "cell-N"
// of directory, which holds the cluster's secrets and root key. If any of them exists, it writes nothing.
func WriteCellConfiguration(directory string, number int, coordinators []string) ([]string, error) {
	existing, err := manifest.Read(filepath.Join(directory, manifest.FileName))
	if err != nil {
		return nil, fmt.Errorf("--dir must be the directory of the cluster's first 'zalstore init': %w", err)
	}
	for _, cell := range existing.ListCells() {
		isShared := slices.ContainsFunc(coordinators, func(address string) bool {
			return slices.Contains(cell.Coordinators, address)
		})
		if cell.Number == number || isShared {
			return nil, fmt.Errorf("the cluster already has cell %d, with the coordinators %q", cell.Number, cell.Coordinators)
		}
	}
	cell := manifest.Manifest{Coordinators: coordinators, SecretFile: filepath.Join("..", manifest.SecretFileName)}
	return writeCellFiles(filepath.Join(directory, fmt.Sprint("cell-", number)), cell, map[string]string{})
}

// writeCellFiles writes contents, which is keyed by file name, and the files that every cell has.
func writeCellFiles(directory string, cluster manifest.Manifest, contents map[string]string) ([]string, error) {
	cluster.DeploymentID = rand.Text()
	contents[exampleVolumeFileName] = volumeEnvironment + metricsEnvironment
	for index, address := range cluster.Coordinators {
		fileName := fmt.Sprintf("coordinator-%d.env", index+1)
		contents[fileName] = fmt.Sprintf(coordinatorEnvironment, index+1, address) + metricsEnvironment
	}
	paths := []string{filepath.Join(directory, manifest.FileName)}
	for _, name := range slices.Sorted(maps.Keys(contents)) {
		paths = append(paths, filepath.Join(directory, name))
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	for _, path := range paths {
		if _, err := os.Lstat(path); err == nil {
			return nil, fmt.Errorf("%s already exists and may belong to a running cluster; use another --dir", path)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	for name, content := range contents {
		if err := manifest.WritePrivateFile(filepath.Join(directory, name), []byte(content)); err != nil {
			return nil, err
		}
	}
	return paths, manifest.Write(paths[0], &cluster)
}
