package cgroup

// Frozen reports whether the group has been told to freeze, and every process in it has stopped.
func (g *Group) Frozen() (bool, error) {
	n, err := readKey(g.paths.Unified, "cgroup.events", "frozen")
	return n == 1, err
}
