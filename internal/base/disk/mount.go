package disk

import (
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A mount point whose disk is not mounted looks like a new, empty disk. These tables tell the two apart. A system
// without them is not checked.
const (
	mountTablePath      = "/proc/self/mountinfo"
	fileSystemTablePath = "/etc/fstab"
)

var tableEscapes = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`)

// mountUnitDirectories hold the administrator's systemd units. Those of the distribution need not be in use.
var mountUnitDirectories = []string{"/etc/systemd/system", "/run/systemd/system"}

// readText returns "" for a file that cannot be read.
func readText(fs vfs.FS, path string) string {
	file, err := fs.Open(path)
	if err != nil {
		return ""
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	if err != nil {
		return ""
	}
	return string(content)
}

// readTable returns the fields of each line that is no comment and has at least minFieldCount of them.
func readTable(fs vfs.FS, path string, minFieldCount int) (rows [][]string) {
	for line := range strings.Lines(readText(fs, path)) {
		if fields := strings.Fields(line); len(fields) >= minFieldCount && !strings.HasPrefix(fields[0], "#") {
			for index, field := range fields {
				fields[index] = tableEscapes.Replace(field)
			}
			rows = append(rows, fields)
		}
	}
	return rows
}

// mount attaches the directory root of a file system at point.
type mount struct {
	root, point string
}

// listMounts returns the mounts in the order in which they were made.
func listMounts(fs vfs.FS) (mounts []mount) {
	for _, fields := range readTable(fs, mountTablePath, 5) {
		mounts = append(mounts, mount{root: fields[3], point: fields[4]})
	}
	return mounts
}

// resolvePath returns the absolute form of path without symbolic links. path need not exist.
func resolvePath(path string) string {
	if absolute, err := filepath.Abs(path); err == nil {
		path = absolute
	}
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		return resolved
	}
	if parent := filepath.Dir(path); parent != path {
		return filepath.Join(resolvePath(parent), filepath.Base(path))
	}
	return path
}

// cutDirectory returns the rest of path if it is directory or lies below it.
func cutDirectory(path, directory string) (rest string, isBelow bool) {
	return strings.CutPrefix(path+"/", strings.TrimSuffix(directory, "/")+"/")
}

// configuredMount is a mount that the file at sourcePath prescribes.
type configuredMount struct {
	sourcePath, device, point string
}

func listConfiguredMounts(fs vfs.FS) (mounts []configuredMount) {
	for _, fields := range readTable(fs, fileSystemTablePath, 2) {
		mounts = append(mounts, configuredMount{fileSystemTablePath, fields[0], fields[1]})
	}
	for _, directory := range mountUnitDirectories {
		names, _ := fs.List(directory) // A system without systemd has no units.
		for _, name := range names {
			if filepath.Ext(name) == ".mount" {
				mounts = append(mounts, readMountUnit(fs, fs.PathJoin(directory, name)))
			}
		}
	}
	return mounts
}

func readMountUnit(fs vfs.FS, path string) configuredMount {
	settings := map[string]string{}
	for line := range strings.Lines(readText(fs, path)) {
		name, value, _ := strings.Cut(line, "=")
		settings[strings.TrimSpace(name)] = strings.TrimSpace(value)
	}
	return configuredMount{path, settings["What"], settings["Where"]}
}

// checkMounted returns an error if /etc/fstab or a mount unit puts directory on a file system that is not mounted.
func checkMounted(fs vfs.FS, directory string) error {
	mounts, resolved := listMounts(fs), resolvePath(directory)
	for _, expected := range listConfiguredMounts(fs) {
		if len(mounts) == 0 || !filepath.IsAbs(expected.point) {
			continue
		}
		point := resolvePath(expected.point)
		isMounted := point == "/" || slices.ContainsFunc(mounts, func(m mount) bool { return m.point == point })
		if _, isBelow := cutDirectory(resolved, point); isBelow && !isMounted {
			return fmt.Errorf("data directory %s is empty, and %s lists %s at %s, which is not mounted",
				directory, expected.sourcePath, expected.device, expected.point)
		}
	}
	return nil
}

// LocateDirectory returns the absolute path of directory, and its path from the root of the file system that holds it.
// Both are "" if the system has no mount table.
func LocateDirectory(fs vfs.FS, directory string) (absolutePath, pathInFileSystem string) {
	resolved, longestPointBytes := resolvePath(directory), 0
	for _, candidate := range listMounts(fs) {
		if rest, isBelow := cutDirectory(resolved, candidate.point); isBelow &&
			len(candidate.point) >= longestPointBytes {
			absolutePath, pathInFileSystem = resolved, filepath.Join(candidate.root, rest)
			longestPointBytes = len(candidate.point)
		}
	}
	return absolutePath, pathInFileSystem
}
