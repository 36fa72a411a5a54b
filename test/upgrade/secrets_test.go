package upgrade_test

import (
	"os"
	"path/filepath"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/deploy"
)

// addRoleSecrets writes the secret file of each role, and keeps a copy of the shared secret.
func (c *mixedCluster) addRoleSecrets() {
	c.sharedSecretFile = c.Manifest.SecretFile + ".shared"
	require.NoError(c.t, os.Link(c.Manifest.SecretFile, c.sharedSecretFile))
	c.newCommand(c.current).MustRun(c.t, "secret", "add", "--dir", filepath.Dir(c.Manifest.SecretFile))
}

// configureNode makes the next start of n use r, and the secret file that belongs to it.
func (c *mixedCluster) configureNode(n *node, r release) {
	n.Argv[0] = r.executable
	setSecretFile(n, c.sharedSecretFile)
	if r == c.current || c.sharedSecretFile == "" {
		name := deploy.GetSecretFileName(deploy.GetCredentialRole(n.Role))
		setSecretFile(n, filepath.Join(filepath.Dir(c.Manifest.SecretFile), name))
	}
}

func setSecretFile(n *node, path string) {
	n.Argv[slices.Index(n.Argv, "--secret-file")+1] = path
}

// requireRaiseNeedsRoleSecret runs n, which has this release, with only the shared secret for a while.
func (c *mixedCluster) requireRaiseNeedsRoleSecret(n *node) {
	c.t.Helper()
	restartNode := func() {
		n.Stop()
		n.Start()
		n.WaitUntilReady()
		c.waitUntilHealthy(c.current)
	}
	setSecretFile(n, c.sharedSecretFile)
	restartNode()
	c.requireRaiseIsRefused(n)
	c.configureNode(n, c.current)
	restartNode()
}
