package transfer

import (
	"os"
	"path/filepath"
	"strings"
)

// maxLinkCount is the limit of Linux.
const maxLinkCount = 40

// isDescriptorPath reports whether filePath names an open descriptor, as /dev/stdout and /dev/fd/3 do.
func isDescriptorPath(filePath string) bool {
	for range maxLinkCount {
		directory, _ := filepath.EvalSymlinks(filepath.Dir(filePath)) // Readlink fails too.
		if directory == "/dev/fd" || strings.HasPrefix(directory, "/proc/") && filepath.Base(directory) == "fd" {
			return true
		}
		target, err := os.Readlink(filePath)
		if err != nil {
			return false
		}
		if filePath = target; !filepath.IsAbs(target) {
			filePath = filepath.Join(directory, target)
		}
	}
	return false
}

// IsStandardOutputPath reports whether filePath is /dev/stdout or an equivalent.
func IsStandardOutputPath(filePath string) bool {
	named, namedErr := os.Stat(filePath)
	output, outputErr := os.Stdout.Stat()
	return namedErr == nil && outputErr == nil && os.SameFile(named, output) && isDescriptorPath(filePath)
}
