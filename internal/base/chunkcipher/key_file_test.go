package chunkcipher

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadRootKeyFile(t *testing.T) {
	key, path := GenerateRootKey(), filepath.Join(t.TempDir(), RootKeyFileName)
	line := strings.TrimSpace(string(key.EncodeFile()))
	for content, expectedError := range map[string]string{
		line: "", "\ufeff" + line: "", " " + strings.ToUpper(line) + "\r\n": "", "": "no root key file",
		strings.Replace(line, "-1:", "-2:", 1):                              "no root key file of version 1",
		"\xff\xfe" + strings.Join(strings.Split(line, ""), "\x00") + "\x00": "",
		line[:len(line)-2]:                       "truncated or altered",
		line[:len(line)-16] + "0123456789abcdef": "truncated or altered",
	} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		actual, err := ReadRootKeyFile(path)
		if expectedError != "" {
			require.ErrorContains(t, err, expectedError)
			continue
		}
		require.NoError(t, err)
		require.Equal(t, key.GetMaterial(), actual.GetMaterial())
	}
}
