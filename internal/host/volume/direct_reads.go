package volume

import (
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/btf"
	"github.com/cilium/ebpf/link"
)

// Only a read straight into a program's pages can leave the kernel something to dirty, and most machines see none.
// So a program on the tracepoint that every request to a disk passes counts those. Without it, any read is taken for one.
// See journal/pause-of-writers.md.

// A directReadCount is that program, which lasts as long as the process.
type directReadCount struct {
	count   *ebpf.Map
	program *ebpf.Program
	link    link.Link
}

var directReads atomic.Pointer[directReadCount]

// countDirectReads starts the count, which is too slow for a pause.
var countDirectReads = sync.OnceValue(func() error {
	c := new(directReadCount)
	if err := c.start(); err != nil {
		slog.Info("actors that both read and write files will be paused longer on a busy host", "reason", err)
		return errors.Join(err, c.program.Close(), c.count.Close())
	}
	directReads.Store(c)
	return nil
})

// directReadStamp returns a number that changes whenever a direct read begins on this machine, or 0 if that is not known.
func directReadStamp() (n uint64) {
	c := directReads.Load()
	if c == nil || c.count.Lookup(uint32(0), &n) != nil {
		return 0
	}
	stats, err := c.program.Stats()
	if err != nil {
		return 0
	}
	return 1 + n + stats.RecursionMisses // The kernel skips a program that it has interrupted.
}

func (c *directReadCount) start() error {
	operation, flags, pinned, err := bioLayout()
	if err != nil {
		return err
	}
	if c.count, err = newCounts(1); err != nil {
		return err
	}
	const writes = 1 // in the operation
	field := func(offset int32, size asm.Size) asm.Instructions {
		return asm.Instructions{
			asm.Mov.Reg(asm.R3, asm.R6), asm.Add.Imm(asm.R3, offset),
			asm.Mov.Reg(asm.R1, asm.RFP), asm.Add.Imm(asm.R1, -8), asm.Mov.Imm(asm.R2, 8), asm.FnProbeReadKernel.Call(),
			asm.LoadMem(asm.R1, asm.RFP, -8, size),
		}
	}
	c.program, c.link, err = attachCounter("stet_direct", "block_bio_queue", c.count, slices.Concat(
		asm.Instructions{asm.LoadMem(asm.R6, asm.R1, 0, asm.DWord)},
		field(operation, asm.Word), asm.Instructions{asm.JSet.Imm(asm.R1, writes, "end")},
		field(flags, asm.Half), asm.Instructions{asm.Mov.Imm(asm.R3, 0), asm.JSet.Imm(asm.R1, pinned, "count")}))
	return err
}

// bioLayout returns the offsets of two fields of the kernel's struct bio, and the flag that says that its pages are a program's.
func bioLayout() (operation, flags, pinned int32, _ error) {
	types, err := btf.LoadKernelSpec()
	var bio *btf.Struct
	if err == nil {
		err = types.TypeByName("bio", &bio)
	}
	if err != nil {
		return 0, 0, 0, err
	}
	offsets := map[string]int32{}
	for _, m := range bio.Members {
		offsets[m.Name] = int32(m.Offset.Bytes())
	}
	// Neither is first, and the flag's enum has no name.
	for t, err := range types.All() {
		if flag, ok := t.(*btf.Enum); err == nil && ok && offsets["bi_opf"] > 0 && offsets["bi_flags"] > 0 {
			if i := slices.IndexFunc(flag.Values, func(v btf.EnumValue) bool { return v.Name == "BIO_PAGE_PINNED" && v.Value < 16 }); i >= 0 {
				return offsets["bi_opf"], offsets["bi_flags"], 1 << flag.Values[i].Value, nil
			}
		}
	}
	return 0, 0, 0, errors.New("the kernel's struct bio has an unknown form")
}
