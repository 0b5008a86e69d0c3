package life

// Inherit says that the earlier process's lease is being renewed, and which of the recovered instances run on under it.
// They are reported under it until a lease is open. Nothing is started, claimed or handed over under it.
func (n *Node) Inherit(lease string, ids []string) {
	if n.self.Lease != "" {
		return
	}
	n.inherited, n.ready.Changed = lease, true
	for _, id := range ids {
		if l := n.actors[id]; l != nil && l.state == Fenced && l.owner.Lease == "" {
			l.owner.Lease = lease
		}
	}
}

// stranded reports whether the instance can run only once the store answers, while an inherited lease keeps it here.
func (l *life) stranded() bool {
	return l.state == Fenced && l.node.inherited != "" && l.owner.Lease != l.node.inherited && l.kept() == notKept
}
