package kernel

import (
	"bytes"
	"encoding/binary"
	"os"
	"sync"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/pidns"
)

// The bits of an entry in a page table.
const (
	entryPresent  = 1 << 0
	entryAccessed = 1 << 5
	entryHuge     = 1 << 7
	entryFrame    = (1<<52 - 1) &^ (page.Size - 1)
)

// topShift is the logarithm of the bytes that one entry of the topmost table covers.
var topShift = sync.OnceValue(func() uint {
	if info, _ := os.ReadFile("/proc/cpuinfo"); bytes.Contains(info, []byte(" la57")) {
		return 48
	}
	return 39
})

// Accessed passes visit, in order, the pages that the thread tid has read or written since their bits were last cleared. It reads
// at most so many tables. Those may change under it while the process runs, so the answer is good only as a hint.
func (r *Reader) Accessed(tid pidns.HostPID, tables int, visit func(page.Range)) {
	m, err := direct()
	if r.Err == nil {
		r.Err = err
	}
	var walk func(table []byte, base uint64, shift uint)
	walk = func(table []byte, base uint64, shift uint) {
		for ; len(table) > 0 && tables > 0 && r.Err == nil; table, base = table[8:], base+1<<shift {
			switch entry := binary.NativeEndian.Uint64(table); {
			case entry&entryPresent == 0:
			case 1<<shift > page.Size && entry&entryHuge == 0:
				tables--
				walk(r.Block(m.contents+entry&entryFrame, page.Size), base, shift-9)
			case entry&entryAccessed != 0:
				visit(page.Range{Start: base, End: base + 1<<shift})
			}
		}
	}
	walk(r.Block(r.Task(tid, 0).Follow("mm", "mm_struct").Number("pgd"), page.Size/2), 0, topShift()) // The upper half is the kernel's.
}
