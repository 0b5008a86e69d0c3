package kernel

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/btf"
)

// A Query copies, in one call, chosen fields of a structure and of those that it points at.
// Add its columns, and then call Prepare. That is too slow for a pause.
type Query struct {
	structure string
	code      asm.Instructions
	pointers  map[string]int16 // Where on the program's stack each path's pointer is.
	size      int
	err       error
	program   *ebpf.Program
}

// A Column is a place in a [Row].
type Column struct{ offset, size int }

// A Row is the answer to a [Query]. What lies behind a nil pointer is zero.
type Row []byte

// The program's stack has a buffer, since older kernels let no function write to a part of the request, and then pointers.
const bufferSize, stackSize = 256, 512

// NewQuery begins a query of the structure with that name.
func NewQuery(structure string) *Query {
	const first = -bufferSize - 8
	return &Query{structure: structure, pointers: map[string]int16{"": first}, size: 8, code: asm.Instructions{
		asm.Mov.Reg(asm.R6, asm.R1), asm.LoadMem(asm.R1, asm.R6, 0, asm.DWord), asm.StoreMem(asm.RFP, first, asm.R1, asm.DWord),
	}}
}

// Add adds fields, and returns one column that covers them all. A path names members with dots between
// them, follows pointers, and takes a number for an array's element. "|" separates the paths of
// different releases, and an empty one makes the field optional. A path that begins with "+name"
// is in the structure of that name which directly follows the query's.
func (q *Query) Add(paths ...string) Column {
	first := q.size
	for _, path := range paths {
		q.add(path)
	}
	return Column{first, q.size - first}
}

func (q *Query) add(paths string) {
	for path := range strings.SplitSeq(paths, "|") {
		if path == "" {
			return
		}
		if hops, f, found := trace(q.structure, path); found {
			q.copy(q.follow(hops), f)
			return
		}
	}
	q.err = errors.Join(q.err, fmt.Errorf("the kernel shows no %s.%s", q.structure, paths))
}

// trace returns the offsets of the pointers on a path, and its field in the last structure.
func trace(structure, path string) (hops []int, f field, found bool) {
	types, err := kernelTypes()
	var outer *btf.Struct
	if err != nil || types.TypeByName(structure, &outer) != nil {
		return nil, f, false
	}
	var t btf.Type = outer
	for name := range strings.SplitSeq(path, ".") {
		if p, ok := btf.UnderlyingType(t).(*btf.Pointer); ok {
			hops, t, f.offset = append(hops, f.offset), p.Target, 0
		}
		array, isArray := btf.UnderlyingType(t).(*btf.Array)
		next, isNext := strings.CutPrefix(name, "+")
		m, isMember := member(t, name)
		switch {
		case isArray:
			index, _ := strconv.Atoi(name)
			size, _ := btf.Sizeof(array.Type) // An element has one.
			t, f.offset = array.Type, f.offset+index*size
		case isMember:
			t, f.offset, f.shift, f.bits = m.Type, f.offset+int(m.Offset.Bytes()), int(m.Offset%8), int(m.BitfieldSize)
		case isNext:
			if f.offset = int(outer.Size); types.TypeByName(next, &outer) != nil {
				return nil, f, false
			}
			t = outer
		default:
			return nil, f, false
		}
	}
	f.size, err = btf.Sizeof(t)
	return hops, f, err == nil
}

// follow adds the code that loads a chain of pointers, unless it is there, and returns the place of the last.
func (q *Query) follow(hops []int) int16 {
	key, at := "", q.pointers[""]
	for _, offset := range hops {
		key += "." + strconv.Itoa(offset)
		if q.pointers[key] == 0 {
			q.pointers[key] = int16(-bufferSize - 8*(len(q.pointers)+1))
			q.read(q.pointers[key], at, offset, 8)
		}
		at = q.pointers[key]
	}
	return at
}

// read adds the code that copies size bytes to the stack, and pads them with zeros to whole words.
func (q *Query) read(to, pointer int16, offset, size int) {
	const length = 5 // Of what a nil pointer skips, because a load that faults takes a microsecond.
	for at := 0; at < size; at += 8 {
		q.code = append(q.code, asm.Mov.Imm(asm.R1, 0), asm.StoreMem(asm.RFP, to+int16(at), asm.R1, asm.DWord))
	}
	skip := asm.JEq.Imm(asm.R3, 0, "")
	skip.Offset = length
	q.code = append(q.code, asm.LoadMem(asm.R3, asm.RFP, pointer, asm.DWord), skip,
		asm.Add.Imm(asm.R3, int32(offset)), asm.Mov.Reg(asm.R1, asm.RFP), asm.Add.Imm(asm.R1, int32(to)), asm.Mov.Imm(asm.R2, int32(size)), asm.FnProbeReadKernel.Call())
}

// copy adds the code that appends a field to the row.
func (q *Query) copy(pointer int16, f field) {
	for done := 0; done < f.size; done += bufferSize {
		size := min(f.size-done, bufferSize)
		q.read(-bufferSize, pointer, f.offset+done, size)
		for at := 0; at < size; at, q.size = at+8, q.size+8 {
			q.code = append(q.code, asm.LoadMem(asm.R1, asm.RFP, int16(at-bufferSize), asm.DWord))
			if f.bits != 0 {
				q.code = append(q.code, asm.RSh.Imm(asm.R1, int32(f.shift)), asm.And.Imm(asm.R1, 1<<f.bits-1))
			}
			q.code = append(q.code, asm.StoreMem(asm.R6, int16(q.size), asm.R1, asm.DWord))
		}
	}
}

// Prepare readies the query, or says why this kernel cannot answer it.
func (q *Query) Prepare() error {
	if q.err == nil && bufferSize+8*len(q.pointers) > stackSize {
		q.err = errors.New("a query follows too many pointers")
	}
	if q.err == nil {
		q.program, q.err = load("stet_query", append(q.code, asm.Mov.Imm(asm.R0, 0)))
	}
	q.code, q.pointers = nil, nil
	return q.err
}

// Row answers a prepared query for the structure at an address. It uses room if that is large enough.
func (r *Reader) Row(q *Query, address uint64, room []byte) Row {
	if cap(room) < q.size {
		room = make([]byte, q.size)
	}
	if r.Err == nil {
		r.Err = q.err
	}
	binary.NativeEndian.PutUint64(room[:8], address)
	r.run(q.program, room[:q.size])
	return room[:q.size]
}

// Address returns that of the structure.
func (r Row) Address() uint64 { return binary.NativeEndian.Uint64(r) }

// Number returns a column of one field with up to 8 bytes, without its sign. An absent one is 0.
func (r Row) Number(c Column) uint64 { return r.Word(c, 0) }

// Word returns the nth word of a column, in which each field begins a new one. An absent one is 0.
func (r Row) Word(c Column, n int) uint64 {
	if 8*n >= c.size {
		return 0
	}
	return binary.NativeEndian.Uint64(r[c.offset+8*n:])
}

// Bytes returns a column.
func (r Row) Bytes(c Column) []byte { return r[c.offset:][:c.size:c.size] }
