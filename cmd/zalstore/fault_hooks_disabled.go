//go:build !faulthooks

package main

import (
	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/rpc"
)

func installNodeFaults(network rpc.Network, _ string) rpc.Network { return network }

func installClientFaults(*client.Config, rpc.Network) {}
