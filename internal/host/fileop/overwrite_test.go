package fileop

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func (h home) overwrite(name, text string) {
	h.Helper()
	_, err := h.run(Op{Write, name, InPlace}, text)
	must(h.T, err)
}

// The writer is killed at the call that would end its copy.
func TestARestartFinishesAWriteInPlace(t *testing.T) {
	for sign, want := range map[string]string{"+": "new", "": "new and more"} {
		h := newHome(t)
		h.sh("echo old and more >f; ln f link")
		write := h.command(Op{Write, "f", InPlace}, "new")
		tracer := exec.CommandContext(t.Context(), "strace", append([]string{"-o", os.DevNull, "-e", "inject=ftruncate:error=EIO:signal=KILL", write.Path}, write.Args[1:]...)...)
		tracer.Env, tracer.Dir, tracer.ExtraFiles, tracer.Stdin = write.Env, write.Dir, write.ExtraFiles, write.Stdin
		if err := tracer.Run(); errors.Is(err, exec.ErrNotFound) {
			t.Skip(err)
		}
		_, err := h.run(Op{discard, "f", sign + h.sh("ls -A | sed -n '/-whole/d; s/.stet-write-//p'")}, "")
		if got := h.sh("cat link; echo; ls -A"); err != nil || got != want+" f link" {
			t.Errorf("with %q before the pid: %q, %v", sign, got, err)
		}
	}
}

func TestAWriteInPlaceLeavesADownloadWhole(t *testing.T) {
	h, old := newHome(t), strings.Repeat("a", 4<<20)
	h.overwrite("f", old)
	download := h.command(Op{Read, "f", ""}, "")
	out, err := download.StdoutPipe()
	must(t, err)
	must(t, download.Start())
	_, err = out.Read(make([]byte, 1)) // The rest waits behind the pipe.
	must(t, err)
	h.overwrite("f", strings.Repeat("b", len(old)))
	rest, err := io.ReadAll(out)
	must(t, err)
	if must(t, download.Wait()); string(rest) != old[1:] {
		t.Errorf("the download has %d new bytes", strings.Count(string(rest), "b"))
	}
}

// The test is the writer, and goes on once the download has claimed the file or has ended.
func TestADownloadWaitsForAWriteInPlace(t *testing.T) {
	h := newHome(t)
	h.overwrite("f", "half")
	path := filepath.Join(h.dir, "f")
	var st unix.Stat_t
	must(t, unix.Stat(path, &st))
	root, err := os.Open("/")
	must(t, err)
	defer root.Close()
	lock := func(command int, kind int16, side int64) int16 {
		l := unix.Flock_t{Type: kind, Start: 2*int64(uint32(st.Ino)) + side, Len: 1}
		must(t, unix.FcntlFlock(root.Fd(), command, &l))
		return l.Type
	}
	lock(unix.F_OFD_SETLK, unix.F_RDLCK, 1)
	got := make(chan []byte, 1)
	go func() { out, _ := h.run(Op{Read, "f", ""}, ""); got <- out }()
	for len(got) == 0 && lock(unix.F_OFD_GETLK, unix.F_WRLCK, 0) == unix.F_UNLCK {
		h.sh("true")
	}
	h.sh("printf whole >f")
	if lock(unix.F_OFD_SETLK, unix.F_UNLCK, 1); string(<-got) != "whole" {
		t.Error("the download did not wait")
	}
}
