package cgroup

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// A madeUpGroup has files in place of the kernel's, as a real shortage of the machine's memory could hang it.
type madeUpGroup struct {
	*Group
	t                *testing.T
	watch            *OOMWatch
	kills, shortages int
}

func newMadeUpGroup(t *testing.T, legacy bool) *madeUpGroup {
	dir := filepath.Join(t.TempDir(), "actor")
	g := &madeUpGroup{Group: &Group{paths: Paths{Unified: dir, Memory: dir}}, t: t}
	if err := os.Mkdir(dir, 0o700); err != nil {
		t.Fatal(err)
	}
	if legacy {
		g.paths.Unified = "elsewhere"
		for _, file := range []string{"cgroup.event_control", "../cgroup.event_control", "../memory.oom_control"} {
			g.set(file, "")
		}
	}
	g.kill(0)
	return g
}

func (g *madeUpGroup) set(file, text string) {
	if err := os.WriteFile(filepath.Join(g.paths.Memory, file), []byte(text), 0o600); err != nil {
		g.t.Fatal(err)
	}
}

func (g *madeUpGroup) kill(count int) {
	g.kills += count
	g.set("memory.events", fmt.Sprintf("oom %d\noom_kill %d\n", g.shortages, g.kills))
	g.set("memory.oom_control", fmt.Sprintf("oom_kill %d\n", g.kills))
}

func (g *madeUpGroup) signal(eventfds ...int) {
	for _, fd := range eventfds {
		if _, err := unix.Write(fd, binary.NativeEndian.AppendUint64(nil, 1)); err != nil && !errors.Is(err, unix.EBADF) { // Version 2 has none.
			g.t.Fatal(err)
		}
	}
}

func (g *madeUpGroup) begin() {
	g.watch = g.WatchOOM()
	g.t.Cleanup(g.watch.Close)
}

func (g *madeUpGroup) expect(after time.Duration, own, outside int64) {
	g.t.Helper()
	if k, err := g.watch.Look(time.Now().Add(after)); err != nil || k.Own != own || k.Outside != outside {
		g.t.Errorf("the kills are %+v, %v; want %d for its limit and %d others", k, err, own, outside)
	}
}

func TestAKillIsTheGroupsOwnOnlyAfterItHasRunOut(t *testing.T) {
	for _, legacy := range []bool{false, true} {
		g := newMadeUpGroup(t, legacy)
		g.begin()
		g.set("memory.failcnt", "1000") // Its cache of files has filled it.
		g.kill(1)
		g.expect(0, 0, 1)

		g.signal(g.watch.above, g.watch.notices)
		g.kill(1)
		g.expect(0, 0, 1)

		g.shortages++
		g.signal(g.watch.notices)
		g.kill(0)
		g.expect(0, 0, 0)
		g.kill(2)
		g.expect(time.Second, 2, 0)

		g.kill(1)
		g.expect(time.Minute, 0, 1)
	}
}

func TestAWatchJudgesTheKillsFromBeforeIt(t *testing.T) {
	for _, legacy := range []bool{false, true} {
		for met := range 2 {
			g := newMadeUpGroup(t, legacy)
			g.shortages = met
			g.set("memory.failcnt", fmt.Sprint(met))
			g.kill(1)
			g.begin()
			g.expect(0, 0, int64(1-met))
		}
	}
}
