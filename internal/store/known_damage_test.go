//go:build known

package store

import "testing"

func TestKnownARecordThatIsBadOnAllNodesStopsTheOtherGroups(t *testing.T) {
	t.Parallel()
	c, objects, keys := stopWithSmallObjects(t)
	for i, n := range c.nodes {
		c.flip(i, metaDir, objects[keys[3]][6000:])
		n.env.damaged = true
		c.start(i)
	}
	delete(objects, keys[3])
	c.expect(0, objects)
}
