package devnum

import (
	"errors"
	"fmt"
	"os"
	"testing"
)

func TestHoldPutsItsLinkBack(t *testing.T) {
	if err := Hold(); err != nil {
		t.Fatal(err)
	}
	self.mu.Lock()
	link := self.link()
	self.mu.Unlock()
	if err := errors.Join(os.Remove(link), Hold()); err != nil {
		t.Fatal(err)
	}
	if _, err := os.Stat(link); err != nil {
		t.Error(err)
	}
}

// These pools are never filled, so they take nothing from the machine's.
func TestAPoolThatWasMadeWhileTheLinksWereGoneJoinsTheOther(t *testing.T) {
	links := t.TempDir()
	first, second := &holder{dir: links}, &holder{dir: links}
	err := Guard(func() error {
		if err := first.join(); err != nil {
			return err
		}
		return errors.Join(os.Remove(first.link()), second.join())
	})
	if err != nil {
		t.Fatal(err)
	}
	defer func() { first.pool.close(); second.pool.close() }()
	if first.found() || first.pool.inode() == second.pool.inode() {
		t.Fatal("the first pool was found without its link")
	}
	if err := errors.Join(first.join(), second.join()); err != nil {
		t.Fatal(err)
	}
	if !first.found() || !second.found() {
		t.Errorf("the holders keep the pools %d and %d", first.pool.inode(), second.pool.inode())
	}
}

func TestOnlyStaleLinksOfThisPidNamespaceAreRemoved(t *testing.T) {
	links := t.TempDir()
	for name, stays := range map[string]bool{"1-2": false, fmt.Sprint("1-2-", ownPids()): false, fmt.Sprint("1-2-", ownPids()+1): true} {
		if err := os.Symlink("/proc/self/fd/-1", links+"/"+name); err != nil {
			t.Fatal(err)
		}
		live := liveLinks(links)
		if _, err := os.Lstat(links + "/" + name); len(live) > 0 || stays != (err == nil) {
			t.Errorf("%s: %v are live, and %v", name, live, err)
		}
	}
}
