//go:build known

package relay

import "testing"

func TestKnownAHolderThatDiesWithItsWorkerTakesConnectionsAlong(t *testing.T) {
	restartAround(t, func(n *Node, dir string) {
		n.Close()
		killHolder(t, dir)
	})
}
