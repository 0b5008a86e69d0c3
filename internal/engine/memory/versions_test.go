package memory_test

import (
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/engine/enginetest"
)

// The program "versions" has 80 versions of a buffer of 1 MiB, and no other anonymous mapping that large.
const versionCount, versionSize = 80, 1 << 20

// bufferFrames counts the page frames behind those buffers. So it leaves out the pages that forks have alike by chance, such as their stacks'.
func bufferFrames(t *testing.T, a *enginetest.Actor) int {
	t.Helper()
	const present, frame = 1 << 63, 1<<55 - 1
	frames := map[uint64]bool{}
	for _, pid := range processes(a) {
		proc, err := procfs.NewProc(pid)
		check(t, err)
		mappings, err := proc.ProcMaps()
		check(t, err)
		pagemap, err := os.Open(fmt.Sprintf("/proc/%d/pagemap", pid))
		check(t, err)
		defer pagemap.Close()
		for _, m := range mappings {
			if m.Pathname != "" || m.EndAddr-m.StartAddr != versionSize {
				continue
			}
			entries := make([]byte, versionSize/page.Size*8)
			_, err := pagemap.ReadAt(entries, int64(m.StartAddr/page.Size*8))
			check(t, err)
			for entry := range slices.Chunk(entries, 8) {
				if e := binary.LittleEndian.Uint64(entry); e&present != 0 {
					frames[e&frame] = true
				}
			}
		}
	}
	return len(frames)
}

func TestEachVersionOfABufferIsRestoredOnce(t *testing.T) {
	t.Parallel()
	a, _ := startWasteful(t, 224<<20, "versions")
	a.Move()
	const want = versionCount * versionSize / page.Size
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
