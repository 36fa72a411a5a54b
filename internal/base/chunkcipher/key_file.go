package chunkcipher

import (
	"encoding/hex"
	"fmt"
	"strings"

	"github.com/zalvora/zalstore/internal/base/textfile"
)

// RootKeyFileName is the name of the root key's file beside the other secrets.
const RootKeyFileName = "root.key"

// A root key file is one line: this prefix, the key's hash, a colon and the key, both in hexadecimal.
const rootKeyFilePrefix = "zalstore-root-key-1:"

// EncodeFile returns the content of the key's file.
func (k *RootKey) EncodeFile() []byte {
	return fmt.Appendf(nil, "%s%v:%x\n", rootKeyFilePrefix, k.ComputeHash(), k.GetMaterial())
}

// ReadRootKeyFile ignores letter case and surrounding white space.
func ReadRootKeyFile(path string) (*RootKey, error) {
	content, err := textfile.Read(path)
	if err != nil {
		return nil, fmt.Errorf("read root key: %w", err)
	}
	text, hasPrefix := strings.CutPrefix(strings.ToLower(strings.TrimSpace(string(content))), rootKeyFilePrefix)
	if !hasPrefix {
		return nil, fmt.Errorf("%s is no root key file of version 1: it does not start with %q", path, rootKeyFilePrefix)
	}
	hash, encoded, _ := strings.Cut(text, ":")
	material, decodeErr := hex.DecodeString(encoded)
	key, err := NewRootKey(material)
	if decodeErr != nil || err != nil || key.ComputeHash().String() != hash {
		return nil, fmt.Errorf("root key in %s does not match its hash, so the file is truncated or altered", path)
	}
	return key, nil
}
