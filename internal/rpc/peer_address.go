package rpc

import "context"

type peerAddressKey struct{}

// GetPeerAddress returns the remote address of the connection whose context a handler received.
func GetPeerAddress(ctx context.Context) string {
	address, _ := ctx.Value(peerAddressKey{}).(string)
	return address
}
