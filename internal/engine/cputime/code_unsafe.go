package cputime

import (
	"bytes"
	"slices"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/detour"
	"github.com/stet-run/stet/internal/engine/stub"
)

// The replacements. They follow the C convention unless their comments give another, and never run in this process.
func clockGettime()      //nolint:unused // Assembly takes its address.
func getrusage()         //nolint:unused // The same.
func times()             //nolint:unused // The same.
func plainCall()         //nolint:unused // The same.
func bareCall()          //nolint:unused // The same.
func goCall()            //nolint:unused // The same.
func threadID()          //nolint:unused // The same.
func countGone()         //nolint:unused // The same.
func getrusageWithGone() //nolint:unused // The same.
func timesWithGone()     //nolint:unused // The same.
func wait()              //nolint:unused // The same.
func resumeWait()        //nolint:unused // The same.
func beforeWait4()       //nolint:unused // The same.
func aroundWait4()       //nolint:unused // The same.
func goWait()            //nolint:unused // The same.
func beforeSyscall()     //nolint:unused // The same.
func afterWait4()        //nolint:unused // The same.

// Their indices, in the order in which they lie. The last has a place of its own.
const (
	clockGettimeIndex = iota
	getrusageIndex
	timesIndex
	plainCallIndex
	bareCallIndex
	goCallIndex
	threadIDIndex
	countGoneIndex
	getrusageWithGoneIndex
	timesWithGoneIndex
	waitIndex
	resumeWaitIndex
	beforeWait4Index
	aroundWait4Index
	goWaitIndex
	beforeSyscallIndex
	afterWait4Index
	routines
)

// addresses notes those of the replacements' first instructions.
func addresses(to *[routines]unsafe.Pointer)

const endMark = stub.EndMark //nolint:unused // Assembly uses it.

// machineCode returns the replacements by the addresses of their two runs, and where each starts. A saved thread may be
// anywhere in them, so a release that does more than add to them must put them at another address.
var machineCode = sync.OnceValues(func() (runs map[uint64][]byte, starts [routines]uint64) {
	var own [routines]unsafe.Pointer
	var codes [routines][]byte
	addresses(&own)
	next := uint64(replacementsAt)
	for i, start := range own {
		starts[i], codes[i] = next, bytes.Clone(stub.CodeAt(start))
		next += uint64(len(codes[i]))
	}
	starts[afterWait4Index] = overflowAt
	ask := []byte{0xb8, unix.SYS_GETTID, 0, 0, 0, 0x0f, 0x05}
	for i, code := range codes {
		for at := range len(code) - detour.JumpSize + 1 {
			rest, site := code[at:], starts[i]+uint64(at)
			target := detour.Target(rest, uint64(uintptr(own[i]))+uint64(at))
			to := slices.IndexFunc(own[:], func(p unsafe.Pointer) bool { return uint64(uintptr(p)) == target })
			if i < plainCallIndex && bytes.HasPrefix(rest, ask) {
				// A call takes the place of one instruction of the same size, so that all others stay where they were.
				copy(rest, detour.Branch(detour.Call, site, starts[threadIDIndex]))
			} else if to >= 0 && (rest[0] == detour.Call || rest[0] == detour.Jump) {
				copy(rest, detour.Branch(rest[0], site, starts[to]))
			}
		}
	}
	return map[uint64][]byte{replacementsAt: slices.Concat(codes[:afterWait4Index]...), overflowAt: codes[afterWait4Index]}, starts
})
