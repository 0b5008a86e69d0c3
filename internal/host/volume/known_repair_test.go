//go:build known

package volume

import (
	"fmt"
	"testing"
)

// That release stored no count of unlinked inodes. On a narrow link, many files take longer than a failover may.
func TestKnownThePreviousReleasesInodesAreAllReadBeforeTheMount(t *testing.T) {
	const files = 20000
	v, im := newVolume(t, smallSize)
	shell(t, v.Path(), fmt.Sprintf("seq %d | xargs touch", files))
	im.commit(t, v)
	c := im.config(t)
	c.Unlinked = nil
	var sectors int64
	_, err := fmt.Sscan(shell(t, "/", fmt.Sprintf("awk '{print $3}' /sys/block/loop%d/stat", openVolume(t, c).state.Loop)), &sectors)
	if check(t, err); sectors*512 >= files*inodeSize {
		t.Errorf("opening it read %d KiB", sectors/2)
	}
}
