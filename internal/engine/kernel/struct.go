package kernel

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
)

// structRoom is how much of a structure one request copies.
const structRoom = 4095

var structCopier = sync.OnceValues(func() (*ebpf.Program, error) {
	return load("stet_struct", asm.Instructions{
		asm.LoadMem(asm.R3, asm.R1, 0, asm.DWord),
		asm.LoadMem(asm.R2, asm.R1, 8, asm.DWord),
		asm.And.Imm(asm.R2, structRoom),
		asm.Mov.Imm(asm.R0, 0),
		asm.JEq.Imm(asm.R2, 0, "end"),
		asm.FnProbeReadKernel.Call(),
	})
})

// A Struct is a copy of one of the kernel's structures. Its errors go to its Reader.
type Struct struct {
	// Address is where the kernel has it.
	Address uint64

	r    *Reader
	name string
	data []byte
}

// Struct copies the structure with that name from an address.
func (r *Reader) Struct(name string, address uint64) Struct {
	return Struct{address, r, name, r.Block(address, r.field(name, "").size)}
}

// Size returns its bytes, which is how far apart those of an array are.
func (s Struct) Size() int { return len(s.data) }

// Block is like Bytes, and quicker for over a few hundred.
func (r *Reader) Block(address uint64, size int) []byte {
	const largest = 64 << 20 // A size that was read from a structure as it was freed can be anything.
	if size < 0 || size > largest {
		r.Err = errors.Join(r.Err, errors.New("bad size in the kernel"))
		return nil
	}
	program, err := structCopier()
	if err != nil || size <= longestRead {
		return r.Bytes(address, size)
	}
	room := requests.Get().(*[gatherRoom]byte)
	defer requests.Put(room)
	data, request := make([]byte, size), room[:structRoom+1] // The answer takes its place.
	for done := 0; done < size; done += copy(data[done:], request[:structRoom]) {
		binary.NativeEndian.PutUint64(request, address+uint64(done))
		binary.NativeEndian.PutUint64(request[8:], uint64(min(size-done, structRoom)))
		r.run(program, request)
	}
	return data
}

// Bytes returns a field, which is named as for [Offsets] but without the structure's name.
func (s Struct) Bytes(name string) []byte {
	f := s.r.field(s.name, name)
	if f.offset+f.size > len(s.data) {
		return make([]byte, f.size)
	}
	return s.data[f.offset:][:f.size]
}

// Number returns a field of up to 8 bytes, or a bit field, without its sign.
func (s Struct) Number(name string) uint64 {
	var word [8]byte
	copy(word[:], s.Bytes(name))
	n := binary.NativeEndian.Uint64(word[:])
	if f := s.r.field(s.name, name); f.bits != 0 {
		return n >> f.shift & (1<<f.bits - 1)
	}
	return n
}

// At returns the address of a field.
func (s Struct) At(name string) uint64 { return s.Address + uint64(s.r.field(s.name, name).offset) }

// Follow copies the structure, of the given kind, that a field points at.
func (s Struct) Follow(name, kind string) Struct { return s.r.Struct(kind, s.Number(name)) }

// List copies the structures of a kind that are linked, by their field link, to the
// list_head or hlist_head in the field head.
func (s Struct) List(head, kind, link string) (list []Struct) {
	const longest = 1 << 20 // Only a list that changes meanwhile could seem longer.
	offset := uint64(s.r.field(kind, link).offset)
	for at := s.Number(head); at != 0 && at != s.At(head) && s.r.Err == nil && len(list) < longest; {
		list = append(list, s.r.Struct(kind, at-offset))
		at = list[len(list)-1].Number(link)
	}
	return list
}

// A field is the place of a member in a structure. Only a bit field has bits.
type field struct{ offset, size, shift, bits int }

var fields = struct {
	sync.RWMutex
	known map[[2]string]*field // nil for one that the kernel lacks
}{known: map[[2]string]*field{}}

// field finds a member of a structure, or the whole of it for "".
func (r *Reader) field(structure, name string) field {
	key := [2]string{structure, name}
	fields.RLock()
	f, ok := fields.known[key]
	fields.RUnlock()
	if !ok {
		f = findField(structure, name)
		fields.Lock()
		fields.known[key] = f
		fields.Unlock()
	}
	if f != nil {
		return *f
	}
	if r.Err == nil {
		r.Err = fmt.Errorf("the kernel shows no %s.%s", structure, name)
	}
	return field{size: 8}
}

// Has reports whether the running kernel's structure has a field.
func Has(structure, name string) bool {
	var r Reader
	r.field(structure, name)
	return r.Err == nil
}
