//go:build !linux

package tcp

// GrowDescriptorTable does nothing, because only the growth of Linux's table is known to block.
func GrowDescriptorTable() {}
