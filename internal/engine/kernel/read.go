package kernel

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"
)

// A request to the copier has an address and a size, and then room for the bytes.
const (
	requestHeader = 16
	requestRoom   = 256
	longestRead   = requestRoom - 1
)

type programs struct{ copier, finder *ebpf.Program }

var loaded = sync.OnceValues(func() (p programs, err error) {
	var files, table, slots uint64
	if err := Offsets(map[string]*uint64{"task_struct.files": &files, "files_struct.fdt": &table, "fdtable.fd": &slots}); err != nil {
		return p, err
	}
	if p.copier, err = load("stet_copy", copier()); err != nil {
		return p, err
	}
	p.finder, err = load("stet_file", finder(files, table, slots))
	return p, err
})

// Load prepares for reading, which is too slow for a pause the first time. It returns
// why this host cannot be read, if so.
func Load() error {
	_, err := loaded()
	return err
}

// A Reader keeps the first error of its reads, which give zeros after it. The zero value is ready.
type Reader struct{ Err error }

// Bytes returns size bytes from an address.
func (r *Reader) Bytes(address uint64, size int) []byte {
	p, _ := loaded()
	room := requests.Get().(*[gatherRoom]byte)
	defer requests.Put(room)
	data, request := make([]byte, size, max(size, 8)), room[:requestHeader+requestRoom]
	for done := 0; done < size; done += copy(data[done:], request[requestHeader:][:longestRead]) {
		binary.NativeEndian.PutUint64(request, address+uint64(done))
		binary.NativeEndian.PutUint64(request[8:], uint64(min(size-done, longestRead)))
		r.run(p.copier, request)
	}
	return data
}

// Number returns the unsigned number, of up to 8 bytes, at an address.
func (r *Reader) Number(address uint64, size int) uint64 {
	return binary.NativeEndian.Uint64(r.Bytes(address, size)[:8])
}

// Pointer returns the pointer at an address.
func (r *Reader) Pointer(address uint64) uint64 { return r.Number(address, 8) }

// File returns the address of the open file description behind one of this process's descriptors.
func (r *Reader) File(fd int) uint64 {
	request := binary.NativeEndian.AppendUint64(nil, 8*uint64(fd))
	p, _ := loaded()
	r.run(p.finder, request)
	return binary.NativeEndian.Uint64(request)
}

func (r *Reader) run(program *ebpf.Program, request []byte) {
	if r.Err == nil {
		r.Err = Load()
	}
	if r.Err == nil {
		var status uint32
		if status, r.Err = runInPlace(program, request); status != 0 {
			r.Err = errors.New("bad address in the kernel")
		}
	}
	if r.Err != nil {
		clear(request)
	}
}

func load(name string, code asm.Instructions) (*ebpf.Program, error) {
	program, err := ebpf.NewProgram(&ebpf.ProgramSpec{
		Name: name, Type: ebpf.Syscall, Flags: unix.BPF_F_SLEEPABLE,
		Instructions: append(code, asm.Return().WithSymbol("end")),
		License:      "Dual BSD/GPL", // The kernel lends the functions that they call only on such terms.
	})
	if err != nil {
		return nil, fmt.Errorf("load a BPF program: %w", err)
	}
	return program, nil
}

// copier returns the code that serves a request for bytes.
func copier() asm.Instructions {
	code := asm.Instructions{asm.Mov.Reg(asm.R6, asm.R1), asm.Mov.Imm(asm.R0, 0)}
	for i := int16(0); i < requestRoom; i += 8 {
		code = append(code, asm.StoreMem(asm.RFP, i-requestRoom, asm.R0, asm.DWord))
	}
	code = append(code,
		asm.Mov.Reg(asm.R1, asm.RFP),
		asm.Add.Imm(asm.R1, -requestRoom),
		asm.LoadMem(asm.R2, asm.R6, 8, asm.DWord),
		asm.And.Imm(asm.R2, longestRead),
		asm.JEq.Imm(asm.R2, 0, "end"),
		asm.LoadMem(asm.R3, asm.R6, 0, asm.DWord),
		asm.FnProbeReadKernel.Call(),
	)
	for i := int16(0); i < requestRoom; i += 8 {
		code = append(code, asm.LoadMem(asm.R1, asm.RFP, i-requestRoom, asm.DWord), asm.StoreMem(asm.R6, requestHeader+i, asm.R1, asm.DWord))
	}
	return code
}

// finder returns the code that follows pointers at these offsets from the calling thread to
// its array of open files, and replaces the request, an offset in that array, with what is there.
func finder(offsets ...uint64) asm.Instructions {
	code := asm.Instructions{asm.Mov.Reg(asm.R6, asm.R1), asm.FnGetCurrentTask.Call(), asm.Mov.Reg(asm.R3, asm.R0)}
	follow := asm.Instructions{
		asm.Mov.Reg(asm.R1, asm.RFP),
		asm.Add.Imm(asm.R1, -8),
		asm.Mov.Imm(asm.R2, 8),
		asm.FnProbeReadKernel.Call(),
		asm.JNE.Imm(asm.R0, 0, "end"),
		asm.LoadMem(asm.R3, asm.RFP, -8, asm.DWord),
	}
	for _, offset := range offsets {
		code = append(append(code, asm.Add.Imm(asm.R3, int32(offset))), follow...)
	}
	code = append(append(code, asm.LoadMem(asm.R1, asm.R6, 0, asm.DWord), asm.Add.Reg(asm.R3, asm.R1)), follow...)
	return append(code, asm.StoreMem(asm.R6, 0, asm.R3, asm.DWord))
}
