package record

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"

	v1 "github.com/stet-run/stet/api/stet/v1"
)

const (
	notesStarts = "echo >>starts; " + rests
	// counts keeps a number in its memory, and all before it in a file.
	counts = `while sleep 0.05; do echo $((n += 1)) >>counted; done`
)

// started requires that the program has been started exactly n times.
func (e *errand) started(n int) {
	e.shell(e.name, fmt.Sprintf(`until [ $(cat starts | wc -l) -ge %[1]d ]; do sleep 0.1; done; sleep 0.3; [ $(wc -l <starts) = %[1]d ]`, n))
}

// restarts requires a restart to keep the files, also one that was not yet saved, and to end the processes.
func (e *errand) restarts() {
	e.started(1)
	e.shell(e.name, fmt.Sprintf(bequeaths, 1)+"; setsid tail -f /dev/null >/dev/null 2>&1 &")
	if !e.writeUnsaved("seq 9000 >unsaved") || !e.try("restart", func(ctx context.Context) error { return errOf(e.r.api.Restart(ctx, e.name)) }) {
		return
	}
	e.started(2)
	e.shell(e.name, fmt.Sprintf(inherits, 1)+"; ! grep -qsx tail /proc/[0-9]*/comm")
	if a := e.inspect(); a.GetLastLoss() == nil && !a.GetGenerationUnknown() {
		e.shell(e.name, "seq 9000 | cmp - unsaved >&2")
	}
	e.fsck(e.name)
}

func (e *errand) repeatedRestart() {
	e.started(1)
	restart := attemptOf(e.r.raw.Restart, &v1.RestartRequest{Name: e.name, RequestId: rand.Text()})
	for range 2 {
		if !e.try("restart", func(ctx context.Context) error { return errOf(e.r.raw.persist(ctx, restart)) }) {
			return
		}
		e.started(2)
	}
}

// resizes lowers and raises the limit on memory. The actor must see each at once, and on its next worker.
func (e *errand) resizes() {
	for _, limit := range []int64{256 << 20, 1 << 30} {
		update := attemptOf(e.r.raw.Update, &v1.UpdateRequest{Name: e.name, MemoryBytes: limit, RequestId: rand.Text()})
		if !e.try("update", func(ctx context.Context) error { return errOf(e.r.raw.persist(ctx, update)) }) {
			return
		}
		sees := fmt.Sprintf(`grep MemTotal /proc/meminfo >&2; grep -q 'MemTotal: *%d kB' /proc/meminfo`, limit>>10)
		e.shell(e.name, sees)
		e.move()
		e.shell(e.name, sees)
	}
}

// exports replaces an actor by an import of its export, whose memory and files must be of one instant.
func (e *errand) exports() {
	e.shell(e.name, fmt.Sprintf(bequeaths, 1)+"; until [ -s counted ]; do sleep 0.1; done")
	var file bytes.Buffer
	if !e.try("export", func(ctx context.Context) error {
		return errOf(e.r.api.Export(ctx, e.name, 0, &file, func() error { file.Reset(); return nil }))
	}) {
		return
	}
	copied := e.name + "-copy"
	_ = e.r.Discard(e.ctx, e.name) // The history says if either is stuck.
	defer func() { _ = e.r.Discard(e.ctx, copied) }()
	if e.try("import", func(ctx context.Context) error {
		return errOf(e.r.api.Import(ctx, copied, func(w io.Writer) error { return errOf(w.Write(file.Bytes())) }))
	}) {
		e.shell(copied, fmt.Sprintf(inherits, 1)+`; n=$(wc -l <counted); until [ $(wc -l <counted) -gt $n ]; do sleep 0.1; done; awk '$0 != NR { exit 1 }' counted`)
		e.fsck(copied)
	}
}
