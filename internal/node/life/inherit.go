package life

// Unclaimed returns the recovered instances whose heads still name an earlier process's lease.
func (n *Node) Unclaimed() (epochs []Epoch) {
	for _, l := range n.sorted() {
		if l.state == Fenced && l.owner.Lease == "" {
			epochs = append(epochs, Epoch{l.id, l.plan.Epoch})
		}
	}
	return epochs
}
