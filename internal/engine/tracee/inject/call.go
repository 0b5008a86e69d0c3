package inject

import (
	"fmt"
	"reflect"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/tracee/amd64"
)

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

// ResultIn returns the result that a thread has in RAX after a call.
func ResultIn(rax uint64) Result {
	switch rax {
	case amd64.RestartSys, amd64.RestartAlways, amd64.RestartNoHand, amd64.RestartBlock:
		return Result{Value: rax, Err: errCutShort}
	}
	if rax > ^uint64(4095) {
		return Result{Value: rax, Err: unix.Errno(-rax)}
	}
	return Result{Value: rax}
}

// An arena lays out the buffers of calls at an address in a tracee.
type arena struct {
	Base    uint64
	Data    []byte
	outputs []output
}

// An output is a caller's buffer and its offset in the arena.
type output struct {
	buf []byte
	at  int
}

func (a *arena) put(b []byte) int {
	at := len(a.Data)
	a.Data = append(a.Data, b...)
	a.Data = append(a.Data, make([]byte, Padded(len(b))-len(b))...)
	return at
}

// Padded leaves room for a NUL after n bytes, and keeps the next buffer aligned.
func Padded(n int) int { return n&^7 + 8 }

// value returns what to pass for arg, after making room for any buffer.
func (a *arena) value(arg any) uint64 {
	switch v := arg.(type) {
	case nil, ResultPlus:
		return 0
	case string:
		return a.Base + uint64(a.put([]byte(v)))
	case []byte:
		if v == nil {
			return 0
		}
		at := a.put(v)
		a.outputs = append(a.outputs, output{v, at})
		return a.Base + uint64(at)
	case Struct:
		addr := a.value(v.Data)
		for off, target := range v.Pointers {
			pointer := a.value(target)
			le.PutUint64(a.Data[int(addr-a.Base)+off:], pointer)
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

// CopyBack fills the callers' buffers from data.
func (a *arena) CopyBack() {
	for _, o := range a.outputs {
		copy(o.buf, a.Data[o.at:])
	}
}

// BufferSize returns the room that args take in an arena.
func BufferSize(args ...any) (n int) {
	for _, arg := range args {
		switch v := arg.(type) {
		case string:
			n += Padded(len(v))
		case []byte:
			n += Padded(len(v))
		case Struct:
			n += Padded(len(v.Data))
			for _, target := range v.Pointers {
				n += BufferSize(target)
			}
		}
	}
	return n
}

// ScratchHint is where the memory for calls goes. It is far from where kernels and runtimes put things, so that
// memory neither merges with a mapping of the program nor shifts a later one.
const ScratchHint = 0x4e57_e700_0000

// Fitting returns how many of the calls fit in room bytes.
func Fitting(calls []Call, room int) int {
	room -= FrameSize
	for i, c := range calls {
		if room -= CallSize(c); room < 0 {
			return i
		}
	}
	return len(calls)
}

// CallSize bounds the room that c takes in a batch.
func CallSize(c Call) int { return amd64.CallCodeSize + 8 + BufferSize(c.Args...) }

// HasOutputs reports whether any buffer is to be copied back.
func (a *arena) HasOutputs() bool { return len(a.outputs) > 0 }
