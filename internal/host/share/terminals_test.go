package share

import (
	"errors"
	"os"
	"testing"

	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	"github.com/stet-run/stet/internal/host/devnum"
)

func TestGreedyActorsLeaveTerminalsToTheOthers(t *testing.T) {
	const pool = 3072
	if got := terminalLimit(0, pool, 1); got != MaxTerminals {
		t.Errorf("an actor that is alone may have %d", got)
	}
	rapid.Check(t, func(t *rapid.T) {
		greedy := make([]int, rapid.IntRange(1, 200).Draw(t, "greedy actors"))
		actors, free := len(greedy)+rapid.IntRange(1, 60).Draw(t, "others"), pool
		for range 100 {
			seen := free
			for i, has := range greedy { // Each takes all that it may, before the next look.
				greedy[i] = max(has, terminalLimit(has, seen, actors))
				free -= greedy[i] - has
			}
		}
		if free < 64 {
			t.Fatalf("%d are free beside %v", free, greedy)
		}
	})
}

func TestAnActorGetsNoMoreTerminalsThanItsShare(t *testing.T) {
	dir := t.TempDir()
	if err := devnum.Guard(func() error { return unix.Mount("devpts", dir, "devpts", 0, TerminalOptions(MaxTerminals, 0)) }); err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Unmount(dir, unix.MNT_DETACH) }()
	m := &Member{Actor: Actor{HostID: 7000, Terminals: func() (*os.File, error) { return os.Open(dir) }}}
	for _, step := range []struct{ free, want int }{{9, 3}, {0, 0}, {12, 2}} {
		if err := m.limitTerminals(step.free, 1); err != nil {
			t.Fatal(err)
		}
		opened := 0
		for ; opened < 10; opened++ {
			f, err := os.OpenFile(dir+"/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
			if errors.Is(err, unix.ENOSPC) {
				break
			} else if err != nil {
				t.Fatal(err)
			}
			defer f.Close()
		}
		if opened != step.want {
			t.Errorf("with %d free it opened %d more", step.free, opened)
		}
	}
	var st unix.Stat_t
	if err := unix.Stat(dir+"/0", &st); err != nil || st.Gid != 7005 {
		t.Errorf("a terminal's group is %d, not the actor's tty: %v", st.Gid, err)
	}
}
