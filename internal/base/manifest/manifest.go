// Package manifest reads and writes cluster.json, the file that tells commands and outside tools how to reach a
// cluster. Its format is a public interface: fields may be added, but never renamed or removed.
package manifest

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/zalvora/zalstore/internal/base/textfile"
)

// File names in the directory of a local cluster or of a generated configuration.
const (
	FileName       = "cluster.json"
	SecretFileName = "cluster.secret"
)

// Role is the kind of a node, and the name of the subcommand that runs it.
type Role string

// The roles of Zalstore nodes. The manifest of another store may hold other values.
const (
	RoleCoordinator Role = "coordinator"
	RoleVolume      Role = "volume"
	RoleGateway     Role = "gateway"
)

// Manifest describes a cluster. Only a local cluster has S3 and Nodes.
type Manifest struct {
	// Coordinators holds the RPC addresses of the coordinators. With several cells, it and ClusterID describe the first.
	Coordinators []string `json:"coordinators,omitempty"`
	// ClusterID, unless empty, restricts clients to that cluster and to those that restores derive from it.
	ClusterID string `json:"cluster_id,omitempty"`
	// DeploymentID, unless empty, is a random name from 'zalstore init'. Coordinators report that of their manifest, and
	// a client without ClusterID refuses those that report another.
	DeploymentID string `json:"deployment_id,omitempty"`
	// Cells is empty for a cluster of one cell. Clients discover further cells, but start while the first one is down
	// only if it names others.
	Cells []Cell `json:"cells,omitempty"`
	// SecretFile holds the cluster secret. In the file, a relative path starts at the manifest's directory.
	SecretFile string `json:"secret_file,omitempty"`
	S3         S3     `json:"s3,omitzero"`
	Nodes      []Node `json:"nodes,omitempty"`
}

// Cell tells how to reach one cell. Its other fields have the meaning of those of Manifest.
type Cell struct {
	Number       int      `json:"cell"`
	Coordinators []string `json:"coordinators"`
	ClusterID    string   `json:"cluster_id,omitempty"`
}

// ListCells returns m.Cells, or else the only cell, as cell 0.
func (m *Manifest) ListCells() []Cell {
	if len(m.Cells) > 0 {
		return m.Cells
	}
	return []Cell{{Coordinators: m.Coordinators, ClusterID: m.ClusterID}}
}

// ListOtherCells returns the cells whose addresses differ from m.Coordinators.
func (m *Manifest) ListOtherCells() []Cell {
	return slices.DeleteFunc(slices.Clone(m.Cells), func(cell Cell) bool {
		return slices.Equal(cell.Coordinators, m.Coordinators)
	})
}

// FormatNodeName returns the generated name of a node whose number counts from 1 within its cell and role. Names are
// unique across cells.
func FormatNodeName(cell int, role Role, number int) string {
	if cell == 0 {
		return fmt.Sprintf("%s-%d", role, number)
	}
	return fmt.Sprintf("cell-%d-%s-%d", cell, role, number)
}

// S3 holds the gateways' URLs and an access key for all buckets. Only Write encodes its secret.
type S3 struct {
	Endpoints       []string `json:"endpoints"`
	Region          string   `json:"region"`
	AccessKeyID     string   `json:"access_key_id"`
	SecretAccessKey string   `json:"secret_access_key"`
}

// Node describes one process of a local cluster.
type Node struct {
	Name string `json:"name"`
	Role Role   `json:"role"`
	// Cell is nil for a gateway, which serves all cells.
	Cell *int `json:"cell,omitempty"`
	// PID is the process that the launcher started. It is not updated when the node is restarted through Argv.
	PID  int      `json:"pid"`
	Argv []string `json:"argv"`
	// DataDirectory is empty for a gateway.
	DataDirectory string `json:"data_dir"`
	LogFile       string `json:"log_file"`
	MetricsURL    string `json:"metrics_url"`
	// Address is the RPC address, or a gateway's S3 address.
	Address       string `json:"address,omitempty"`
	FailureDomain string `json:"failure_domain,omitempty"`
}

// GetMetricsAddress returns the host:port of MetricsURL.
func (n Node) GetMetricsAddress() string {
	return strings.TrimSuffix(strings.TrimPrefix(n.MetricsURL, "http://"), "/metrics")
}

// IsInCell reports whether the node is a coordinator or a volume of cell. The manifest of an earlier release names no
// cell.
func (n Node) IsInCell(cell int) bool {
	return n.Role != RoleGateway && (n.Cell == nil && cell == 0 || n.Cell != nil && *n.Cell == cell)
}

// GetNodes returns the nodes that have role, in the manifest's order.
func (m *Manifest) GetNodes(role Role) []Node {
	return slices.DeleteFunc(slices.Clone(m.Nodes), func(node Node) bool { return node.Role != role })
}

// Read parses the manifest at path, ignoring unknown fields, and resolves a relative SecretFile.
func Read(path string) (*Manifest, error) {
	var manifest Manifest
	if err := decodeFile(path, &manifest); err != nil {
		return nil, err
	}
	if manifest.SecretFile != "" && !filepath.IsAbs(manifest.SecretFile) {
		manifest.SecretFile = filepath.Join(filepath.Dir(path), manifest.SecretFile)
	}
	return &manifest, nil
}

func decodeFile(path string, target any) error {
	content, err := textfile.Read(path)
	if err != nil {
		return fmt.Errorf("read cluster manifest: %w", err)
	}
	err = json.Unmarshal(content, target)
	if syntaxErr, ok := errors.AsType[*json.SyntaxError](err); ok {
		err = fmt.Errorf("line %d: %w", 1+bytes.Count(content[:max(0, syntaxErr.Offset-1)], []byte("\n")), err)
	}
	if err != nil {
		return fmt.Errorf("parse cluster manifest %s as JSON: %w", path, err)
	}
	return nil
}
