package clustertest

import "context"

// addedPortOffset separates the ports of added nodes from those of the initial ones.
const addedPortOffset = 500

// AddVolume starts a further volume.
func (c *Cluster) AddVolume() *Node {
	return c.addNode(&c.Volumes, "volume", c.runVolume)
}

// AddCoordinator starts a further coordinator, which waits until it is made a member.
func (c *Cluster) AddCoordinator() *Node {
	return c.addNode(&c.Coordinators, "coordinator", c.runCoordinator)
}

func (c *Cluster) addNode(nodes *[]*Node, role string, run func(context.Context, *Node) error) *Node {
	index, port := len(*nodes), c.config.BasePort+addedPortOffset+len(c.Coordinators)+len(c.Volumes)
	node := c.newNodes(role, index+1, port-index, run)[index]
	*nodes = append(*nodes, node)
	node.Start()
	return node
}
