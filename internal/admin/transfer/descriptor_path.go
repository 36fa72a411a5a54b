package transfer

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// maxLinkCount is the limit of Linux.
const maxLinkCount = 40

// resolveDescriptorPath follows links up to the entry of an open descriptor, such as /proc/7/fd/1 for /dev/stdout. It
// returns "" if filePath names no descriptor.
func resolveDescriptorPath(filePath string) string {
	for range maxLinkCount {
		directory, _ := filepath.EvalSymlinks(filepath.Dir(filePath)) // Readlink fails too.
		if !filepath.IsAbs(directory) {
			workingDirectory, _ := unix.Getwd() // os.Getwd may return a path with links.
			directory = filepath.Join(workingDirectory, directory)
		}
		if directory == "/dev/fd" || strings.HasPrefix(directory, "/proc/") && filepath.Base(directory) == "fd" {
			return filepath.Join(directory, filepath.Base(filePath))
		}
		target, err := os.Readlink(filePath)
		if err != nil {
			return ""
		}
		if filePath = target; !filepath.IsAbs(target) {
			filePath = filepath.Join(directory, target)
		}
	}
	return ""
}

// openInPlace opens a device, a pipe or a descriptor's file for writing. A regular file shares the offset and the
// access mode of its descriptor, or is appended to if only another process has that.
func openInPlace(filePath string, info os.FileInfo) (*os.File, error) {
	if !info.Mode().IsRegular() {
		return os.OpenFile(filePath, os.O_WRONLY, 0)
	}
	descriptor, err := strconv.Atoi(filepath.Base(resolveDescriptorPath(filePath)))
	if err == nil {
		descriptor, err = unix.Dup(descriptor)
	}
	if err == nil {
		file := os.NewFile(uintptr(descriptor), filePath)
		if own, err := file.Stat(); err == nil && os.SameFile(own, info) {
			return file, nil
		}
		_ = file.Close() // Nothing was written.
	}
	return os.OpenFile(filePath, os.O_WRONLY|os.O_APPEND, 0)
}

// IsStandardOutputPath reports whether filePath is /dev/stdout or an equivalent.
func IsStandardOutputPath(filePath string) bool {
	named, namedErr := os.Stat(filePath)
	output, outputErr := os.Stdout.Stat()
	return namedErr == nil && outputErr == nil && os.SameFile(named, output) && resolveDescriptorPath(filePath) != ""
}
