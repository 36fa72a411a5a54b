//go:build !faulthooks

package faulthook

// IsPlanted returns false.
func IsPlanted(Bug) bool { return false }
