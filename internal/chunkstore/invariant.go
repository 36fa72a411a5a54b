package chunkstore

import "fmt"

// panicf reports a broken invariant. Nothing that a disk or a peer can cause may reach it.
func panicf(format string, arguments ...any) {
	panic("chunkstore: " + fmt.Sprintf(format, arguments...))
}
