//go:build faulthooks

package faulthook

import "os"

var plantedBug = Bug(os.Getenv(BugVariable))

// IsPlanted reports whether BugVariable names bug.
func IsPlanted(bug Bug) bool { return bug == plantedBug }
