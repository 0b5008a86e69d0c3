package tracee

import (
	"bytes"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
)

// One stop lets a thread run on, to leave the vDSO, up to maxNudges times and for about nudgeTime each.
const maxNudges, nudgeTime = 128, 40 * time.Microsecond

// nudge lets a thread that was caught inside the vDSO run on, and reports whether it did.
// Such a call cannot be finished on another kernel, whose data has another layout.
func (t *Thread) nudge() bool {
	t.InVDSO = int64(t.Regs.Orig_rax) < 0 && t.inVDSO()
	if !t.InVDSO || t.jobStop != 0 || t.nudges >= maxNudges {
		return false
	}
	t.nudges, t.nudged = t.nudges+1, time.Now()
	_ = t.ptrace(unix.PTRACE_CONT, 0) // The poll notices one that is gone.
	return true
}

// inVDSO compares the code around the thread with the vDSO's, which needs no list of mappings.
func (t *Thread) inVDSO() bool {
	var code [32]byte
	at := t.Regs.Rip &^ uint64(len(code)-1)
	image, err := VDSO()
	if err != nil {
		return false
	}
	remote := []unix.RemoteIovec{{Base: uintptr(at), Len: len(code)}}
	if _, err := unix.ProcessVMReadv(t.Tid, []unix.Iovec{{Base: &code[0], Len: uint64(len(code))}}, remote, 0); err != nil {
		return false
	}
	for off := int(at % page.Size); off < len(image); off += page.Size {
		if bytes.HasPrefix(image[off:], code[:]) {
			return true
		}
	}
	return false
}
