//go:build !linux

package buffer

// adviseHugePages does nothing, because only Linux has transparent huge pages.
func adviseHugePages([]byte) {}
