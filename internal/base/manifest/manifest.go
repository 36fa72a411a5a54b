// Package manifest reads and writes cluster.json, the file that tells commands and outside tools how to reach a
// cluster. Its format is a public interface: fields may be added, but never renamed or removed.
package manifest

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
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
	// Coordinators holds the RPC addresses of the coordinators.
	Coordinators []string `json:"coordinators,omitempty"`
	// ClusterID, unless empty, restricts clients to that cluster and to those that restores derive from it.
	ClusterID string `json:"cluster_id,omitempty"`
	// SecretFile holds the cluster secret. In the file, a relative path starts at the manifest's directory.
	SecretFile string `json:"secret_file,omitempty"`
	S3         S3     `json:"s3,omitzero"`
	Nodes      []Node `json:"nodes,omitempty"`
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

// GetNodes returns the nodes that have role, in the manifest's order.
func (m *Manifest) GetNodes(role Role) []Node {
	return slices.DeleteFunc(slices.Clone(m.Nodes), func(node Node) bool { return node.Role != role })
}

// Read parses the manifest at path, ignoring unknown fields, and resolves a relative SecretFile.
func Read(path string) (*Manifest, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read cluster manifest: %w", err)
	}
	var manifest Manifest
	content, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	if err == nil {
		err = json.Unmarshal(content, &manifest)
	}
	if syntaxErr, ok := errors.AsType[*json.SyntaxError](err); ok {
		err = fmt.Errorf("line %d: %w", 1+bytes.Count(content[:max(0, syntaxErr.Offset-1)], []byte("\n")), err)
	}
	if err != nil {
		return nil, fmt.Errorf("parse cluster manifest %s as JSON: %w", path, err)
	}
	if manifest.SecretFile != "" && !filepath.IsAbs(manifest.SecretFile) {
		manifest.SecretFile = filepath.Join(filepath.Dir(path), manifest.SecretFile)
	}
	return &manifest, nil
}
