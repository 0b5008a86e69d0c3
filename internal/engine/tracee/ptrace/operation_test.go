package ptrace

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/tracee/amd64"
)

// echo stands for the kernel: it refuses a request that has data, and otherwise fills the buffer.
func echo(r Request, buf []byte) (int, error) {
	if r.Data != 0 {
		return 0, unix.Errno(r.Data)
	}
	result := len(buf) / 16
	if r.read(len(buf)) == 0 {
		clear(buf[:r.written(len(buf), result)])
	}
	for i := range r.written(len(buf), result) {
		buf[i] += byte(i + int(r.Tid) + int(r.Addr))
	}
	return result, nil
}

func TestOperationsFareAlikeHoweverTheyAreSplitIntoMessages(t *testing.T) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(pair[0])
	go func() {
		c := Accept(pair[1])
		defer c.Close()
		for list := c.Next(); list != nil; list = c.Next() {
			RunOperations(list, echo)
			c.Reply()
		}
	}()
	_ = unix.SetsockoptTimeval(pair[0], unix.SOL_SOCKET, unix.SO_RCVTIMEO, &unix.Timeval{Usec: 1000})
	r := &Relay{conn: pair[0], message: new([LargestMessage]byte)}
	ops := rapid.SampledFrom([]int{OpWait, OpDivert, unix.PTRACE_GETREGS, unix.PTRACE_GETREGSET, unix.PTRACE_SETREGSET, unix.PTRACE_SECCOMP_GET_FILTER})
	rapid.Check(t, func(t *rapid.T) {
		got := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) Operation {
			refusal := rapid.SampledFrom([]unix.Errno{0, 0, 0, 0, unix.ESRCH, unix.EIO}).Draw(t, "refusal")
			size := rapid.SampledFrom([]int{0, 8, amd64.RegsSize, 11008, LargestBuffer}).Draw(t, "size")
			r := Request{ops.Draw(t, "op"), pidns.HostPID(rapid.IntRange(1, 3).Draw(t, "tid")), uintptr(rapid.Byte().Draw(t, "addr")), uintptr(refusal)}
			return Operation{Request: r, Buf: bytes.Repeat([]byte{byte(r.Addr)}, size)}
		}), 0, 30).Draw(t, "errands")
		want := slices.Clone(got)
		for i := range want {
			want[i].Buf = bytes.Clone(want[i].Buf)
		}
		RunOperations(want, echo)
		err := ExchangeAll(r, got)
		if failed := slices.ContainsFunc(want, func(e Operation) bool { return e.Err != nil }); failed != (err != nil) {
			t.Fatalf("the list gave %v", err)
		}
		for i, w := range want {
			if g := got[i]; !errors.Is(g.Err, hostproc.Gone(w.Err)) || g.Result != w.Result || !bytes.Equal(g.Buf, w.Buf) {
				t.Fatalf("errand %d gave %d, %v; want %d, %v, and the same buffer", i, g.Result, g.Err, w.Result, w.Err)
			}
		}
	})
}
