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

// frames returns the frame of each of the actor's private pages. The kernel's page of zeros is none of those.
func (p *pressure) frames() map[place]uint64 {
	const present, file, exclusive, frame = 1 << 63, 1 << 61, 1 << 56, 1<<55 - 1
	flags, err := os.Open("/proc/kpageflags")
	p.check(err)
	defer flags.Close()
	found := map[place]uint64{}
	for pid, task := range p.tasks() {
		mappings, _ := task.ProcMaps()
		pagemap, err := os.Open("/proc/" + strconv.Itoa(task.PID) + "/pagemap")
		if err != nil {
			continue
		}
		for _, m := range mappings {
			if !m.Perms.Private {
				continue
			}
			entries := make([]byte, (m.EndAddr-m.StartAddr)/page.Size*8)
			n, _ := pagemap.ReadAt(entries, int64(m.StartAddr/page.Size*8))
			for i := range n / 8 {
				entry := binary.NativeEndian.Uint64(entries[i*8:])
				if entry&(present|file) == present && (entry&exclusive != 0 || !p.isZeroPage(flags, entry&frame)) {
					found[place{pid, uint64(m.StartAddr) + uint64(i)*page.Size}] = entry & frame
				}
			}
		}
		p.check(pagemap.Close())
	}
	return found
}

// tasks returns, by the pid that the actor sees, a thread that shows each process's memory. A leader that has exited shows none.
func (p *pressure) tasks() map[uint64]procfs.Proc {
	found := map[uint64]procfs.Proc{}
	pids, err := p.actor.Sandbox.Cgroup().Procs()
	p.check(err)
	for _, pid := range pids {
		leader, err := procfs.NewProc(int(pid))
		if err != nil {
			continue
		}
		status, _ := leader.NewStatus()
		threads, _ := procfs.AllThreads(int(pid))
		for _, thread := range threads {
			if mappings, _ := thread.ProcMaps(); len(mappings) > 0 && len(status.NSpids) > 0 {
				found[status.NSpids[len(status.NSpids)-1]] = thread
			}
		}
	}
	return found
}

// isZeroPage reports whether frame is the kernel's page of zeros. At an actor's limit, the kernel splits its
// large pages that are partly unmapped, and maps that page in place of each part that holds only zeros.
func (p *pressure) isZeroPage(flags *os.File, frame uint64) bool {
	const zeroPage = 1 << 24
	var word [8]byte
	_, err := flags.ReadAt(word[:], int64(frame*8))
	p.check(err)
	return binary.NativeEndian.Uint64(word[:])&zeroPage != 0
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
	for _, story := range []struct {
		name, leaders string
		zeroPage      bool
	}{
		{"plain", "stay", false},
		{"zero_page_in_their_place", "stay", true},
		{"leaders_have_exited", "exit", false},
	} {
		t.Run(story.name, func(t *testing.T) {
			t.Parallel()
			a := enginetest.New(t)
			a.StartC("testdata/freed.c", story.leaders).ExpectCount("ready\n", 2)
			p := pressure{t: t, actor: a}
			had, has := p.move(func() {
				a.Reclaim()
				if story.zeroPage {
					p.readFreed()
				}
			})
			if has > had+slack || has < had-2*slack {
				t.Errorf("the actor had %d KiB, and now has %d", had>>10, has>>10)
			}
		})
	}
}

// readFreed reads the memory that freed.c has freed, which maps the page of zeros wherever the kernel has taken a page.
func (p *pressure) readFreed() {
	const start, size = 0x200000000000, 4 << 20
	var readers int
	for _, task := range p.tasks() {
		mem, err := os.Open("/proc/" + strconv.Itoa(task.PID) + "/mem")
		p.check(err)
		if _, err := mem.ReadAt(make([]byte, size), start); err == nil { // Init has no such memory.
			readers++
		}
		p.check(mem.Close())
	}
	if readers != 2 {
		p.t.Fatalf("%d processes have the freed memory, want 2", readers)
	}
}
