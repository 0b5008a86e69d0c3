package memory_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/engine/enginetest"
)

// The program "versions" has 80 versions of a buffer of 1 MiB.
const versionCount, versionSize = 80, 1 << 20

// bufferFrames counts the page frames behind the buffers, whose pages repeat one byte. So it leaves out the pages that forks have alike by chance, such as their stacks'.
func bufferFrames(t *testing.T, a *enginetest.Actor) int {
	t.Helper()
	const present, frame = 1 << 63, 1<<55 - 1
	frames, count, data := map[uint64]bool{}, 0, make([]byte, page.Size)
	for _, pid := range processes(a) {
		proc, err := procfs.NewProc(int(pid))
		check(t, err)
		mappings, err := proc.ProcMaps()
		check(t, err)
		pagemap, err := os.Open(fmt.Sprintf("/proc/%d/pagemap", pid))
		check(t, err)
		defer pagemap.Close()
		content, err := os.Open(fmt.Sprintf("/proc/%d/mem", pid))
		check(t, err)
		defer content.Close()
		for _, m := range mappings {
			if m.Pathname != "" || !m.Perms.Write {
				continue
			}
			entries := make([]byte, (m.EndAddr-m.StartAddr)/page.Size*8)
			_, err := pagemap.ReadAt(entries, int64(m.StartAddr/page.Size*8))
			check(t, err)
			for i := range len(entries) / 8 {
				if e := binary.LittleEndian.Uint64(entries[8*i:]); e&present != 0 && !frames[e&frame] {
					_, err := content.ReadAt(data, int64(m.StartAddr)+int64(i)*page.Size)
					check(t, err)
					if frames[e&frame] = true; data[0] != 0 && bytes.Count(data, data[:1]) == page.Size {
						count++
					}
				}
			}
		}
	}
	return count
}

func expectFrames(t *testing.T, a *enginetest.Actor, want int) {
	t.Helper()
	// The kernel may move a page between two processes' readings. Nothing makes it share one again.
	for end := time.Now().Add(10 * time.Second); ; time.Sleep(100 * time.Millisecond) {
		got := bufferFrames(t, a)
		if got == want {
			return
		} else if time.Now().After(end) {
			t.Fatalf("the buffers have %d pages, want %d", got, want)
		}
	}
}
