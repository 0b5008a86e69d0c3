package kernel

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
)

// gatherRoom is the size of a request for many structures.
const gatherRoom = 16 << 10

// A Kind is a structure of which many are read at once, and only some fields.
type Kind struct {
	size    int
	program *ebpf.Program
}

// A Member is a field of a [Kind].
type Member struct{ offset, size int }

// NewKind sets each member to the field of a structure with that name, which is given as for [Struct.Bytes].
// It is too slow for a pause.
func NewKind(name string, members map[string]*Member) (*Kind, error) {
	var r Reader
	k := new(Kind)
	var words []int // the offsets of those that hold a member
	for fieldName, m := range members {
		f := r.field(name, fieldName)
		*m, k.size = Member{f.offset, f.size}, max(k.size, (f.offset+f.size+7)&^7)
		for word := f.offset &^ 7; word < f.offset+f.size; word += 8 {
			words = append(words, word)
		}
	}
	words = slices.Compact(slices.Sorted(slices.Values(words)))
	if r.Err != nil {
		return nil, r.Err
	}
	// Each place in the request begins with an address, or zero at the end, and the structure is copied over that.
	// It goes by way of the stack, since older kernels let no function write to a part of the request.
	code := asm.Instructions{asm.Mov.Reg(asm.R6, asm.R1), asm.Mov.Imm(asm.R0, 0)}
	for at := 0; at+k.size <= gatherRoom; at += k.size {
		code = append(code,
			asm.LoadMem(asm.R3, asm.R6, int16(at), asm.DWord),
			asm.JEq.Imm(asm.R3, 0, "end"),
			asm.Mov.Reg(asm.R1, asm.RFP),
			asm.Add.Imm(asm.R1, int32(-k.size)),
			asm.Mov.Imm(asm.R2, int32(k.size)),
			asm.FnProbeReadKernel.Call(),
			asm.JNE.Imm(asm.R0, 0, "end"))
		for _, word := range words {
			code = append(code, asm.LoadMem(asm.R1, asm.RFP, int16(word-k.size), asm.DWord), asm.StoreMem(asm.R6, int16(at+word), asm.R1, asm.DWord))
		}
	}
	var err error
	k.program, err = load("stet_gather", code)
	return k, err
}

// A Copy is the start of one structure. Only its members have been filled in.
type Copy []byte

// Number returns a member of up to 8 bytes, without its sign.
func (c Copy) Number(m Member) uint64 {
	var word [8]byte
	copy(word[:], c[m.offset:m.offset+m.size])
	return binary.NativeEndian.Uint64(word[:])
}

// Gather calls use with the structure at each of addresses, of which none may be zero. The copy lasts for that call.
func (r *Reader) Gather(k *Kind, addresses []uint64, use func(i int, c Copy)) {
	if len(addresses) == 0 {
		return
	}
	request, done := requests.Get().(*[gatherRoom]byte), 0
	defer requests.Put(request)
	for some := range slices.Chunk(addresses, gatherRoom/k.size) {
		for i, address := range some {
			binary.NativeEndian.PutUint64(request[i*k.size:], max(address, 1))
		}
		if end := len(some) * k.size; end+8 <= gatherRoom {
			clear(request[end:][:8])
		}
		if r.run(k.program, request[:]); r.Err != nil {
			return
		}
		for i := range some {
			use(done+i, request[i*k.size:][:k.size])
		}
		done += len(some)
	}
}

var requests = sync.Pool{New: func() any { return new([gatherRoom]byte) }}
