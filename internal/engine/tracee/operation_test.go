package tracee

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	"github.com/stet-run/stet/internal/base/pidns"
)

// echo stands for the kernel: it refuses a request that has data, and otherwise fills the buffer.
func echo(r request, buf []byte) (int, error) {
	if r.data != 0 {
		return 0, unix.Errno(r.data)
	}
	result := len(buf) / 16
	if r.read(len(buf)) == 0 {
		clear(buf[:r.written(len(buf), result)])
	}
	for i := range r.written(len(buf), result) {
		buf[i] += byte(i + int(r.tid) + int(r.addr))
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
			runOperations(list, echo)
			c.Reply()
		}
	}()
	_ = unix.SetsockoptTimeval(pair[0], unix.SOL_SOCKET, unix.SO_RCVTIMEO, &unix.Timeval{Usec: 1000})
	r := &relay{conn: pair[0], message: new([largestMessage]byte)}
	ops := rapid.SampledFrom([]int{opWait, opDivert, unix.PTRACE_GETREGS, unix.PTRACE_GETREGSET, unix.PTRACE_SETREGSET, unix.PTRACE_SECCOMP_GET_FILTER})
	rapid.Check(t, func(t *rapid.T) {
		got := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) operation {
			refusal := rapid.SampledFrom([]unix.Errno{0, 0, 0, 0, unix.ESRCH, unix.EIO}).Draw(t, "refusal")
			size := rapid.SampledFrom([]int{0, 8, regsSize, 11008, largestBuffer}).Draw(t, "size")
			r := request{ops.Draw(t, "op"), pidns.HostPID(rapid.IntRange(1, 3).Draw(t, "tid")), uintptr(rapid.Byte().Draw(t, "addr")), uintptr(refusal)}
			return operation{request: r, buf: bytes.Repeat([]byte{byte(r.addr)}, size)}
		}), 0, 30).Draw(t, "errands")
		want := slices.Clone(got)
		for i := range want {
			want[i].buf = bytes.Clone(want[i].buf)
		}
		runOperations(want, echo)
		err := exchangeAll(r, got)
		if failed := slices.ContainsFunc(want, func(e operation) bool { return e.err != nil }); failed != (err != nil) {
			t.Fatalf("the list gave %v", err)
		}
		for i, w := range want {
			if g := got[i]; !errors.Is(g.err, gone(w.err)) || g.result != w.result || !bytes.Equal(g.buf, w.buf) {
				t.Fatalf("errand %d gave %d, %v; want %d, %v, and the same buffer", i, g.result, g.err, w.result, w.err)
			}
		}
	})
}
