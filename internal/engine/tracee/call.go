package tracee

import (
	"encoding/binary"
	"fmt"
	"reflect"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/obstacle"
)

var le = binary.LittleEndian

// A Call is a system call to run in a tracee. Each of its up to six arguments is one of:
//
//   - a value of any integer type, or nil for 0;
//   - a string, passed as a pointer to a copy that ends with NUL;
//   - a []byte, passed as a pointer to a copy, which is copied back afterwards (nil is NULL);
//   - a [Struct];
//   - a [ResultOf] or a [ResultPlus].
//
// The buffers of one call may take up to about 1 MiB.
type Call struct {
	Nr   uintptr
	Args []any
}

// NewCall returns the call with that number and those arguments.
func NewCall(nr uintptr, args ...any) Call { return Call{nr, args} }

// A Struct is a buffer that holds pointers to other buffers.
type Struct struct {
	Data []byte
	// Pointers maps an offset in Data to the string, []byte or Struct to point at from there.
	Pointers map[int]any
}

// ResultOf stands for the raw result of the earlier call with that index in the batch.
type ResultOf int

// ResultPlus stands for the sum of an earlier call's raw result and a constant.
type ResultPlus struct {
	Of    ResultOf
	Added int8
}

// A Result is the outcome of one call.
type Result struct {
	Value uint64
	// Err is nil or a [unix.Errno].
	Err error
}

// errCutShort is for a call that the kernel would have started again, as after the freezer has interrupted it.
var errCutShort = fmt.Errorf("the call was interrupted: %w", obstacle.Busy)

func resultOf(rax uint64) Result {
	switch rax {
	case restartSys, restartAlways, restartNoHand, restartBlock:
		return Result{Value: rax, Err: errCutShort}
	}
	if rax > ^uint64(4095) {
		return Result{Value: rax, Err: unix.Errno(-rax)}
	}
	return Result{Value: rax}
}

// Words lays out 64-bit values as a buffer.
func Words(values ...uint64) []byte {
	b := make([]byte, 0, 8*len(values))
	for _, v := range values {
		b = le.AppendUint64(b, v)
	}
	return b
}

// An arena lays out the buffers of calls at an address in a tracee.
type arena struct {
	base    uint64
	data    []byte
	outputs []output
}

// An output is a caller's buffer and its offset in the arena.
type output struct {
	buf []byte
	at  int
}

func (a *arena) put(b []byte) int {
	at := len(a.data)
	a.data = append(a.data, b...)
	a.data = append(a.data, make([]byte, padded(len(b))-len(b))...)
	return at
}

// padded leaves room for a NUL after n bytes, and keeps the next buffer aligned.
func padded(n int) int { return n&^7 + 8 }

// value returns what to pass for arg, after making room for any buffer.
func (a *arena) value(arg any) uint64 {
	switch v := arg.(type) {
	case nil, ResultPlus:
		return 0
	case string:
		return a.base + uint64(a.put([]byte(v)))
	case []byte:
		if v == nil {
			return 0
		}
		at := a.put(v)
		a.outputs = append(a.outputs, output{v, at})
		return a.base + uint64(at)
	case Struct:
		addr := a.value(v.Data)
		for off, target := range v.Pointers {
			pointer := a.value(target)
			le.PutUint64(a.data[int(addr-a.base)+off:], pointer)
		}
		return addr
	}
	switch v := reflect.ValueOf(arg); {
	case v.CanInt():
		return uint64(v.Int())
	case v.CanUint():
		return v.Uint()
	}
	panic(fmt.Sprintf("tracee: system call argument of type %T", arg))
}

// copyBack fills the callers' buffers from data.
func (a *arena) copyBack() {
	for _, o := range a.outputs {
		copy(o.buf, a.data[o.at:])
	}
}

// bufferSize returns the room that args take in an arena.
func bufferSize(args ...any) (n int) {
	for _, arg := range args {
		switch v := arg.(type) {
		case string:
			n += padded(len(v))
		case []byte:
			n += padded(len(v))
		case Struct:
			n += padded(len(v.Data))
			for _, target := range v.Pointers {
				n += bufferSize(target)
			}
		}
	}
	return n
}

// scratchHint is where the memory for calls goes. It is far from where kernels and runtimes put things, so that
// memory neither merges with a mapping of the program nor shifts a later one.
const scratchHint = 0x4e57_e700_0000
