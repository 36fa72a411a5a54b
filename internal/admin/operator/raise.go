package operator

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/zalvora/zalstore/internal/base/chunkcipher"
	"github.com/zalvora/zalstore/internal/protocol"
)

// SelectTargetVersion returns the version that FinishUpgrade can give the cluster. That is the current one if older
// nodes prevent a raise, but puts only lack the root key.
func (r *VersionReport) SelectTargetVersion() (protocol.ClusterVersion, error) {
	switch obstacles := r.ListObstacles(); {
	case len(obstacles) == 0:
		return max(r.SupportedVersion, r.ClusterVersion), nil
	case !r.HasRootKey && r.ClusterVersion >= protocol.MinServingClusterVersion:
		return r.ClusterVersion, nil
	default:
		return 0, fmt.Errorf("version %d needs every coordinator and every live volume to run this release:\n  %s",
			r.SupportedVersion, strings.Join(obstacles, "\n  "))
	}
}

// FinishUpgrade raises the cluster of report to version, gives it the key at rootKeyPath unless it has a root key, and
// updates report. It can be repeated after any failure.
func (c *Client) FinishUpgrade(
	ctx context.Context, report *VersionReport, version protocol.ClusterVersion, rootKeyPath string,
) error {
	var rootKey *chunkcipher.RootKey
	var keyErr error
	if !report.HasRootKey {
		rootKey, keyErr = c.PrepareRootKey(ctx, rootKeyPath)
	}
	// The objects on the remaining volumes must become readable even if most volumes never return.
	enablesGets := report.ClusterVersion < protocol.MinServingClusterVersion && errors.Is(keyErr, errTooFewVolumes)
	if keyErr != nil && !enablesGets {
		return keyErr
	}
	if err := c.RaiseClusterVersion(ctx, version); err != nil {
		return err
	}
	report.ClusterVersion = version
	if keyErr == nil && rootKey != nil {
		keyErr = c.SetRootKey(ctx, rootKey)
	}
	if keyErr != nil {
		// The result wraps no code, because a code would describe the command as having had no effect.
		return fmt.Errorf("the cluster has version %d, but may lack its root key, so repeat the command; %s",
			version, keyErr.Error())
	}
	report.HasRootKey = true
	return nil
}
