package network

// SweepFlows deletes every flow of an actor's that has no socket.
func (n *Node) SweepFlows() { n.sweepFlows(1, 0) }

// MendRules takes the look that a node takes at intervals.
func (n *Node) MendRules() error { return n.mendRules() }
