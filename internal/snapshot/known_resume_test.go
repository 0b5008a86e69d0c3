//go:build known

package snapshot

import "testing"

func TestKnownACrashAsTheStoreFailsLeavesASmallActorWithoutCuts(t *testing.T) {
	p := newPair(t)
	p.store.Groups = 24 // As on Stet's own store.
	p.write("m", 0, 10, 3)
	p.save(t)
	if err := p.restart(p.storeDown()); err != nil {
		t.Errorf("the next worker cannot take a cut before the store answers: %v", err)
	}
}
