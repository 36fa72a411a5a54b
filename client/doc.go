// Package client is the Go API of Zalstore, a replicated blob store.
//
// Every key is linearizable. A put that returns nil is durable on three volumes and committed on a majority of the
// coordinators, and a get returns only bytes whose checksums it has verified. The client waits out an election and
// routes around failed or slow nodes by itself; each request takes effect at most once, however often it is resent.
//
// Errors are classified with [errors.Is]. After [ErrUnavailable] a mutation has had no effect. After
// [ErrOutcomeUnknown] it takes effect completely or not at all. Every options pointer may be nil.
package client
