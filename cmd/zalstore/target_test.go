package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadSigningSecretAcceptsFilesAsTheyAreSaved(t *testing.T) {
	const secret = "whsec_c2VjcmV0"
	path := filepath.Join(t.TempDir(), "webhook.secret")
	for content, expectedError := range map[string]string{
		secret: "", "\ufeff" + secret + "\r\n": "", `{"signing_secret": "` + secret + `"}`: "",
		"TARGET_ARN=arn:zalstore:webhook:::a\nWEBHOOK_SECRET=" + secret + "\n": "",

		"c2VjcmV0": "has 0 secrets", secret + "\n" + secret: "has 2 secrets", secret + "-": "not Base64",
	} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		actual, err := readSigningSecret(path)
		if expectedError != "" {
			require.ErrorContains(t, err, expectedError, content)
			continue
		}
		require.NoError(t, err, content)
		require.Equal(t, "secret", string(actual))
	}
}
