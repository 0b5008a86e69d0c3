package memory

import (
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
)

const (
	// mostCode is how much of its programs and libraries a process has read ahead.
	mostCode = 32 << 20
	// adviceStep is no more than the kernel reads for one piece of advice.
	adviceStep = 128 << 10
)

// readCodeAhead starts to read the programs and libraries that come from the actor's own files, all at once.
// The process would fault them in one piece after another, and wait for the store each time.
func (r *restorer) readCodeAhead() error {
	code := map[fileref.ID]bool{}
	for _, m := range r.Mappings {
		if m.Kind == PrivateFile && m.Prot&unix.PROT_EXEC != 0 {
			f := r.Opener.File(m.File)
			code[m.File] = f.Host == nil && f.Shared == 0
		}
	}
	var calls []inject.Call
	for _, m := range r.Mappings {
		if !code[m.File] || m.Prot == unix.PROT_NONE {
			continue
		}
		for at := m.Start; at < m.End && len(calls) < mostCode/adviceStep; at += adviceStep {
			calls = append(calls, inject.NewCall(unix.SYS_MADVISE, at, min(adviceStep, m.End-at), unix.MADV_WILLNEED))
		}
	}
	if len(calls) == 0 || r.Hollow {
		return nil
	}
	_, err := r.proc.Batch(calls) // The kernel may refuse any of the advice.
	return err
}
