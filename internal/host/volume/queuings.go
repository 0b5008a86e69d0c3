package volume

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/link"
)

// Looking for the work item among the kernel's threads takes milliseconds, and on most machines it has never been queued.
// So a program on the kernel's tracepoint counts its queuings. Without that, each wait looks. See journal/pause-of-writers.md.

// The functions whose work items are counted. A read of everyQueue queues the second, which shows that counting works.
const redirtying, refreshing uint32 = 0, 1

var countedFunctions = [...]string{redirtying: "bio_dirty_fn", refreshing: "refresh_vm_stats"}

// A queuingCount is that program, which lasts as long as the process.
type queuingCount struct {
	counts *ebpf.Map
	link   link.Link
}

var queuings struct {
	count atomic.Pointer[queuingCount]
	// settled is the last result of queuingStamp whose runs are all known to have ended.
	settled atomic.Uint64
}

// countQueuings starts the count, which is too slow for a pause.
var countQueuings = sync.OnceValue(func() error {
	c, err := newQueuingCount()
	if err != nil {
		slog.Info("actors that both fork and write files will be paused some milliseconds longer", "reason", err)
	}
	queuings.count.Store(c)
	return err
})

var countSoon = sync.OnceFunc(func() {
	go func() { _, _ = countQueuings(), countDirectReads() }() // They log a failure.
})

// Warm begins what the first cuts in a process would otherwise do without, in longer pauses.
func Warm() { countSoon() }

// queuingStamp returns a number that changes whenever the work item is queued, or 0 if that is not known.
func queuingStamp() (n uint64) {
	countSoon()
	if c := queuings.count.Load(); c == nil || c.counts.Lookup(redirtying, &n) != nil {
		return 0
	}
	return n + 1
}

// workItemRests reports whether it is known to be neither queued nor running.
func workItemRests() bool {
	stamp := queuingStamp()
	return stamp != 0 && stamp == queuings.settled.Load()
}

func newQueuingCount() (_ *queuingCount, err error) {
	c := &queuingCount{}
	if c.counts, err = newCounts(len(countedFunctions)); err != nil {
		return nil, err
	}
	if c.link, err = attachQueuingCounter(c.counts); err != nil {
		return nil, errors.Join(err, c.counts.Close())
	}
	var refreshes uint64
	_, err = os.ReadFile(everyQueue)
	if err = errors.Join(err, c.counts.Lookup(refreshing, &refreshes)); err != nil || refreshes == 0 {
		return nil, errors.Join(errors.New("work items go uncounted"), err, c.link.Close(), c.counts.Close())
	}
	return c, nil
}

func attachQueuingCounter(counts *ebpf.Map) (link.Link, error) {
	const workArgument, functionInWork = 16, 24
	symbols, err := os.ReadFile("/proc/kallsyms")
	if err != nil {
		return nil, err
	}
	code := asm.Instructions{
		asm.LoadMem(asm.R3, asm.R1, workArgument, asm.DWord), asm.Add.Imm(asm.R3, functionInWork),
		asm.Mov.Reg(asm.R1, asm.RFP), asm.Add.Imm(asm.R1, -8), asm.Mov.Imm(asm.R2, 8), asm.FnProbeReadKernel.Call(),
		asm.LoadMem(asm.R1, asm.RFP, -8, asm.DWord),
	}
	for key, name := range countedFunctions {
		address, err := functionAddress(symbols, name)
		if err != nil {
			return nil, err
		}
		code = append(code, asm.Mov.Imm(asm.R3, int32(key)), asm.LoadImm(asm.R2, int64(address), asm.DWord), asm.JEq.Reg(asm.R1, asm.R2, "count"))
	}
	program, attached, err := attachCounter("stet_queuings", "workqueue_queue_work", counts, code)
	_ = program.Close() // The link keeps it.
	return attached, err
}

func newCounts(n int) (*ebpf.Map, error) {
	return ebpf.NewMap(&ebpf.MapSpec{Type: ebpf.Array, KeySize: 4, ValueSize: 8, MaxEntries: uint32(n)})
}

// attachCounter runs code at a tracepoint. That jumps to "count" with a key of counts in R3, or to "end", or to neither.
// The caller closes the program, also after an error.
func attachCounter(name, tracepoint string, counts *ebpf.Map, code asm.Instructions) (*ebpf.Program, link.Link, error) {
	code = append(code, asm.Ja.Label("end"),
		asm.StoreMem(asm.RFP, -8, asm.R3, asm.Word).WithSymbol("count"),
		asm.LoadMapPtr(asm.R1, counts.FD()), asm.Mov.Reg(asm.R2, asm.RFP), asm.Add.Imm(asm.R2, -8), asm.FnMapLookupElem.Call(),
		asm.JEq.Imm(asm.R0, 0, "end"), asm.Mov.Imm(asm.R1, 1), asm.StoreXAdd(asm.R0, asm.R1, asm.DWord),
		asm.Mov.Imm(asm.R0, 0).WithSymbol("end"), asm.Return())
	program, err := ebpf.NewProgram(&ebpf.ProgramSpec{Name: name, Type: ebpf.RawTracepoint, Instructions: code, License: "Dual BSD/GPL"})
	if err != nil {
		return nil, nil, err
	}
	attached, err := link.AttachRawTracepoint(link.RawTracepointOptions{Name: tracepoint, Program: program})
	return program, attached, err
}

// functionAddress finds the one static function with a name in the kernel's list of symbols.
func functionAddress(symbols []byte, name string) (uint64, error) {
	entry := []byte(" t " + name + "\n")
	before, after, found := bytes.Cut(symbols, entry)
	address, _ := strconv.ParseUint(string(before[bytes.LastIndexByte(before, '\n')+1:]), 16, 64)
	if !found || address == 0 || bytes.Contains(after, entry) {
		return 0, fmt.Errorf("the kernel shows no one address of %s", name)
	}
	return address, nil
}
