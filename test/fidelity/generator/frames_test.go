package generator

import (
	"encoding/binary"
	"os"
	"strconv"
	"testing"

	"github.com/prometheus/procfs"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/engine/enginetest"
)

// A place is an address in a process, which is numbered as the actor sees it.
type place struct{ pid, address uint64 }

// frames returns the frame of each of the actor's private pages.
func (p *pressure) frames() map[place]uint64 {
	const present, file, frame = 1 << 63, 1 << 61, 1<<55 - 1
	found := map[place]uint64{}
	pids, err := p.actor.Sandbox.Cgroup().Procs()
	p.check(err)
	for _, pid := range pids {
		// One whose leader has exited shows none.
		proc, err := procfs.NewProc(int(pid))
		if err != nil {
			continue
		}
		status, _ := proc.NewStatus()
		mappings, _ := proc.ProcMaps()
		pagemap, err := os.Open("/proc/" + strconv.Itoa(int(pid)) + "/pagemap")
		if err != nil {
			continue
		}
		for _, m := range mappings {
			if !m.Perms.Private || len(status.NSpids) == 0 {
				continue
			}
			entries := make([]byte, (m.EndAddr-m.StartAddr)/page.Size*8)
			n, _ := pagemap.ReadAt(entries, int64(m.StartAddr/page.Size*8))
			for i := range n / 8 {
				if entry := binary.NativeEndian.Uint64(entries[i*8:]); entry&(present|file) == present {
					found[place{status.NSpids[len(status.NSpids)-1], uint64(m.StartAddr) + uint64(i)*page.Size}] = entry & frame
				}
			}
		}
		p.check(pagemap.Close())
	}
	return found
}

// takenLate returns the bytes of the pages that the kernel took from an actor after its cut had saved them, each counted once.
// It is given the frames before the cut, after it, and after the restore.
func takenLate(before, after, restored map[place]uint64) int64 {
	taken := map[uint64]bool{}
	for at, frame := range before {
		if after[at] == 0 && restored[at] != 0 {
			taken[frame] = true
		}
	}
	for at, frame := range after {
		if before[at] == frame { // A relative has kept it.
			delete(taken, frame)
		}
	}
	return int64(len(taken)) * page.Size
}

// They must count, and only once, or the generator would allow a restore too little or too much.
func TestFreedPagesThatAreTakenAfterTheCutCountOnce(t *testing.T) {
	t.Parallel()
	a := enginetest.New(t)
	a.StartC("testdata/freed.c").Expect("ready\n")
	p := pressure{t: t, actor: a}
	if had, has := p.move(a.Reclaim); has > had+slack || has < had-2*slack {
		t.Errorf("the actor had %d KiB, and now has %d", had>>10, has>>10)
	}
}
