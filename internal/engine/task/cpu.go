package task

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

// cpuid returns EAX, EBX, ECX and EDX.
func cpuid(leaf, subleaf uint32) (r [4]uint32)

// enabledComponents returns the register components that the kernel has turned on.
func enabledComponents() uint32

// Features describes what a program may have found out about its processor and kernel, and so may
// rely on for the rest of its life.
type Features struct {
	// Flags are the instruction sets, in order, by their names in /proc/cpuinfo.
	Flags []string `json:"flags"`
	// Layout gives the offset of each component of the extended registers. Signal frames
	// on a program's stacks have that layout.
	Layout map[int]uint32 `json:"layout"`
	// VDSO has the vDSO's functions that only a kernel with the same function can stand in for.
	VDSO []string `json:"vdso,omitempty" cbor:",omitempty"`
	// Build tells one vDSO from another. A host that gives none is not judged by its vDSO.
	Build string `json:"vdso_build,omitempty" cbor:",omitempty"`
	// Inside says that a thread was stopped in the middle of the vDSO. Only a worker of version 6 heeds it, and then refuses another Build.
	Inside bool `json:"-" cbor:",omitempty"`
	// CanFault says that the host can have CPUID raise SIGSEGV, and Faults that a thread has asked for that.
	// They are apart since a host's own features stand for the needs of an actor that has yet to tell them.
	CanFault bool `json:"can_fault,omitempty" cbor:"-"`
	Faults   bool `json:"faults,omitempty" cbor:",omitempty"`
	// SignalStack is the size of the smallest signal stack that a richer processor's frame might not fit, or zero.
	SignalStack uint64 `json:"signal_stack,omitempty" cbor:",omitempty"`
}

// Missing names what a host with have lacks to run a program that started with f.
func (f Features) Missing(have Features) (missing []string) {
	for _, flag := range f.Flags {
		if !slices.Contains(have.Flags, flag) {
			missing = append(missing, flag)
		}
	}
	for _, n := range f.components() {
		if have.Layout[n] != f.Layout[n] {
			missing = append(missing, fmt.Sprintf("register component %d at offset %d", n, f.Layout[n]))
		}
	}
	if f.Faults && !have.CanFault {
		missing = append(missing, "cpuid_fault")
	}
	if frame := have.signalFrame(); f.SignalStack != 0 && frame > f.signalFrame() && frame+handlerRoom > f.SignalStack {
		missing = append(missing, fmt.Sprintf("signal frames that fit a stack of %d bytes", f.SignalStack))
	}
	if have.Build == "" {
		return missing
	}
	for _, name := range f.VDSO {
		if !slices.Contains(have.VDSO, name) {
			missing = append(missing, name)
		}
	}
	return missing
}

// componentSizes has those that a signal's frame holds. AMX's tiles are unavailable.
var componentSizes = map[int]uint32{2: 256, 3: 64, 4: 64, 5: 64, 6: 512, 7: 1024, protectionKeys: 8, 17: 64, 19: 128}

// handlerRoom is the least that a signal stack must leave beside the frame, and usualSignalStack is SIGSTKSZ, which suits every processor.
const handlerRoom, usualSignalStack = 512, 8192

// signalFrame returns about how many bytes the kernel puts on a stack for a signal.
func (f Features) signalFrame() uint64 {
	const contextAndPadding = 512
	end := uint32(headerEnd)
	for n, offset := range f.Layout {
		if size, saved := componentSizes[n]; saved {
			end = max(end, offset+size)
		}
	}
	return uint64(end) + contextAndPadding
}

// LeastSignalStack returns [Features.SignalStack] for threads that have run on a processor. A stack that its frames do not fit cannot be in use.
func (s *State) LeastSignalStack(on Features) (least uint64) {
	for _, p := range s.Processes {
		for _, t := range p.Threads {
			if t.AltStack == nil {
				continue
			}
			if size := le.Uint64(t.AltStack[16:]); size >= on.signalFrame() && size < cmp.Or(least, usualSignalStack) {
				least = size
			}
		}
	}
	return least
}

// The register components of MPX.
const boundRegisters, boundStatus = 3, 4

// HasMPX reports whether the processor has those.
func (f Features) HasMPX() bool {
	_, has := f.Layout[boundRegisters]
	return has
}

// components lists the register components that count. Those of MPX do not: Linux
// has not supported it since 5.6, and Intel's processors have dropped it.
func (f Features) components() []int {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(f.Layout)), func(n int) bool { return n == boundRegisters || n == boundStatus })
}

// Kind names the processor: the level of x86-64 that it has, and a hash of its flags and layout.
// It is "" for the zero value.
func (f Features) Kind() string {
	if len(f.Flags) == 0 {
		return ""
	}
	level := 1
	for _, flag := range []string{"sse4_2", "avx2", "avx512vl"} {
		if slices.Contains(f.Flags, flag) {
			level++
		}
	}
	text := fmt.Append(nil, f.Flags)
	for _, n := range f.components() {
		text = fmt.Appendf(text, " %d:%d", n, f.Layout[n])
	}
	return fmt.Sprintf("v%d-%.3x", level, sha256.Sum256(text))
}

// JSON returns the form in which heads and reports carry f.
func (f Features) JSON() []byte {
	text, _ := json.Marshal(f) // It is of plain fields.
	return text
}

// LocalCPU returns this machine's features. The caller must not change them.
func LocalCPU() Features { return localCPU() }

func canFaultCPUID() bool {
	_, _, errno := unix.RawSyscall(unix.SYS_ARCH_PRCTL, archSetCPUID, 1, 0) // It allows what is allowed already.
	return errno == 0
}

// FaultsCPUID reports whether any thread has asked for SIGSEGV at CPUID.
func (s *State) FaultsCPUID() bool { return s.anyThread(func(t *Thread) bool { return t.FaultsCPUID }) }

const eax, ebx, ecx, edx = 0, 1, 2, 3

// flagWords lists the bits of CPUID that announce instructions for programs.
var flagWords = []struct {
	leaf, subleaf uint32
	register      int
	names         map[int]string
}{
	{1, 0, ecx, map[int]string{0: "pni", 1: "pclmulqdq", 9: "ssse3", 12: "fma", 13: "cx16", 19: "sse4_1", 20: "sse4_2",
		22: "movbe", 23: "popcnt", 25: "aes", 26: "xsave", 28: "avx", 29: "f16c", 30: "rdrand"}},
	{7, 0, ebx, map[int]string{0: "fsgsbase", 3: "bmi1", 5: "avx2", 8: "bmi2", 11: "rtm", 16: "avx512f", 17: "avx512dq",
		18: "rdseed", 19: "adx", 21: "avx512ifma", 23: "clflushopt", 24: "clwb", 28: "avx512cd", 29: "sha_ni",
		30: "avx512bw", 31: "avx512vl"}},
	{7, 0, ecx, map[int]string{1: "avx512vbmi", 4: "ospke", 5: "waitpkg", 6: "avx512_vbmi2", 8: "gfni", 9: "vaes",
		10: "vpclmulqdq", 11: "avx512_vnni", 12: "avx512_bitalg", 14: "avx512_vpopcntdq", 22: "rdpid", 27: "movdiri", 28: "movdir64b"}},
	{7, 0, edx, map[int]string{8: "avx512_vp2intersect", 14: "serialize", 16: "tsxldtrk", 22: "amx_bf16", 23: "avx512_fp16",
		24: "amx_tile", 25: "amx_int8"}},
	{7, 1, eax, map[int]string{0: "sha512", 1: "sm3", 2: "sm4", 4: "avx_vnni", 5: "avx512_bf16", 7: "cmpccxadd",
		21: "amx_fp16", 23: "avx_ifma"}},
	{7, 1, edx, map[int]string{4: "avx_vnni_int8", 5: "avx_ne_convert", 10: "avx_vnni_int16", 19: "avx10", 21: "apx"}},
	{0xd, 1, eax, map[int]string{0: "xsaveopt", 1: "xsavec", 2: "xgetbv1"}},
	{0x80000001, 0, ecx, map[int]string{0: "lahf_lm", 5: "abm", 6: "sse4a", 8: "3dnowprefetch", 11: "xop", 16: "fma4", 21: "tbm"}},
	{0x80000001, 0, edx, map[int]string{27: "rdtscp"}},
}

var localCPU = sync.OnceValue(func() Features {
	f := Features{Layout: map[int]uint32{}, CanFault: canFaultCPUID()}
	for _, w := range flagWords {
		if highest := cpuid(w.leaf&0x80000000, 0)[eax]; w.leaf > highest {
			continue
		}
		word := cpuid(w.leaf, w.subleaf)[w.register]
		for bit, name := range w.names {
			if word>>bit&1 != 0 {
				f.Flags = append(f.Flags, name)
			}
		}
	}
	slices.Sort(f.Flags)
	for n, c := range localLayout() {
		f.Layout[n] = uint32(c.offset)
	}
	return f
})
