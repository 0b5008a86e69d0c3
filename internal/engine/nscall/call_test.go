package nscall

import (
	"errors"
	"io"
	"os"
	"testing"
	"time"

	"github.com/moby/sys/reexec"
	"golang.org/x/sys/unix"
)

func TestMain(m *testing.M) {
	reexec.Register("errand-suicide", suicide)
	if !reexec.Init() {
		m.Run()
	}
}

// suicide runs an operation that kills its caller halfway.
func suicide() {
	var e Batch
	e.Add(unix.SYS_WRITE, 1, []byte("before "), 7)
	e.Add(unix.SYS_KILL, -os.Getpid(), int(unix.SIGKILL))
	e.Add(unix.SYS_READ, 0, make([]byte, 1), 1) // waits until the test has seen the death
	e.Add(unix.SYS_WRITE, 1, []byte("after"), 5)
	_ = e.run() // it does not return
}

func TestOperationOutlivesItsCaller(t *testing.T) {
	in, proceed, errIn := os.Pipe()
	result, out, errOut := os.Pipe()
	if err := errors.Join(errIn, errOut); err != nil {
		t.Fatal(err)
	}
	defer result.Close()
	cmd := reexec.Command("errand-suicide")
	cmd.Stdin, cmd.Stdout, cmd.SysProcAttr.Setpgid = in, out, true
	err := cmd.Run()
	in.Close()
	out.Close()
	proceed.Close()
	if err == nil || err.Error() != "signal: killed" {
		t.Fatalf("the caller ended with %v, want it killed", err)
	}
	if got, err := io.ReadAll(result); err != nil || string(got) != "before after" {
		t.Fatalf("got %q, %v", got, err)
	}
}

func TestResultsFeedLaterCalls(t *testing.T) {
	var p [2]int
	if err := unix.Pipe2(p[:], unix.O_CLOEXEC|unix.O_NONBLOCK); err != nil {
		t.Fatal(err)
	}
	defer unix.Close(p[0])
	defer unix.Close(p[1])
	var e Batch
	var queued Output
	buf := make([]byte, 16)
	failed := e.Add(unix.SYS_READ, p[0], buf, len(buf))
	wrote := e.Add(unix.SYS_WRITE, p[1], []byte("abc"), 3)
	e.Add(unix.SYS_WRITE, p[1], []byte("defgh"), wrote)
	asked := e.Add(unix.SYS_IOCTL, p[0], unix.TIOCINQ, &queued)
	read := e.Add(unix.SYS_READ, p[0], buf, queued.Value())
	skipped, made := e.Add(unix.SYS_GETPID), e.Add(unix.SYS_GETPPID)
	skipped.IfZero(wrote)
	made.IfZero(asked)
	if err := e.run(); err != nil {
		t.Fatal(err)
	}
	if _, err := failed.Result(); !errors.Is(err, unix.EAGAIN) {
		t.Errorf("reading an empty pipe gave %v", err)
	}
	if _, err := skipped.Result(); err == nil {
		t.Error("a call was made although its condition failed")
	}
	if pid, err := made.Result(); pid != os.Getpid() {
		t.Errorf("a call whose condition held gave %d, %v", pid, err)
	}
	if n, err := read.Result(); err != nil || string(buf[:n]) != "abcdef" || queued.Get() != 6 {
		t.Errorf("read %q, %v, of %d queued", buf[:n], err, queued.Get())
	}
}

var relay = NewJob("relay", func(suffix string, fds []int) (int, error) {
	b := make([]byte, 16)
	n, err := unix.Read(fds[0], b)
	if err != nil {
		return 0, err
	}
	return unix.Write(fds[1], append(b[:n], suffix...))
})

// The keeper has its own copies of the descriptors, and needs nothing more from its caller.
func TestKeeperFinishesWithoutItsCaller(t *testing.T) {
	in, proceed, errIn := os.Pipe()
	result, out, errOut := os.Pipe()
	shielded, latch, errLatch := os.Pipe()
	conn, err := keeper.Conn(time.Minute)
	if err := errors.Join(err, errIn, errOut, errLatch); err != nil {
		t.Fatal(err)
	}
	defer result.Close()
	defer keeper.Kill(conn)
	err = errors.Join(relay.ask(conn, " after", []int{int(in.Fd()), int(out.Fd())}, int(latch.Fd())), conn.Close(), in.Close(), out.Close(), latch.Close())
	defer shielded.Close()
	if n, _ := unix.Poll([]unix.PollFd{{Fd: int32(shielded.Fd())}}, 100); n > 0 {
		t.Error("the shield's latch was closed before the job's end")
	}
	_, errWrite := proceed.WriteString("before")
	got, errRead := io.ReadAll(result)
	if err := errors.Join(err, errWrite, errRead, proceed.Close()); err != nil || string(got) != "before after" {
		t.Fatalf("got %q, %v", got, err)
	}
}
