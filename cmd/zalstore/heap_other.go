//go:build !linux

package main

// requestHugePages does nothing, because only Linux has transparent huge pages.
func requestHugePages(int64) {}
