package outlog_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	"github.com/stet-run/stet/internal/snapshot/outlog"
)

func TestWhatWasTakenArrivesOnceWhereverTheProcessDies(t *testing.T) {
	parent := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		check := func(err error) {
			if err != nil {
				t.Fatal(err)
			}
		}
		dir, err := os.MkdirTemp(parent, "")
		check(err)
		var pipe [2]int
		check(unix.Pipe2(pipe[:], unix.O_NONBLOCK|unix.O_CLOEXEC))
		defer unix.Close(pipe[0])
		defer unix.Close(pipe[1])
		open := func() *outlog.Log {
			tp, err := outlog.Open(filepath.Join(dir, "tape"), 1<<20)
			check(err)
			return tp
		}
		tp := open()
		defer func() { tp.Close() }()
		var want, got [3][]byte
		buf := make([]byte, 32<<10)
		take, most := (*outlog.Log).Take, 4000
		if rapid.Bool().Draw(t, "terminal") {
			most = 1000
			take = func(log *outlog.Log, fd int, stream outlog.Stream, p []byte) (int, error) {
				return log.TakeUnspliced(func(spool *os.File) error { return outlog.Fill(spool, fd) }, stream, p)
			}
		}
		for i := range rapid.IntRange(1, 12).Draw(t, "pieces") {
			stream := rapid.SampledFrom([]outlog.Stream{outlog.Stdout, outlog.Stderr}).Draw(t, "stream")
			piece := bytes.Repeat([]byte{byte(i), 2, 0xff}, rapid.IntRange(0, most).Draw(t, "size"))
			_, err := unix.Write(pipe[1], piece)
			check(err)
			want[stream] = append(want[stream], piece...)
			n, err := take(tp, pipe[0], stream, buf)
			if n != len(piece) || n == 0 && !errors.Is(err, unix.EAGAIN) {
				t.Fatalf("took %d of %d bytes: %v", n, len(piece), err)
			}
			check(tp.Append(outlog.System, []byte("a note in between")))
			deaths := rapid.IntRange(0, 2).Draw(t, "deaths")
			if deaths > 0 {
				n = rapid.IntRange(0, n).Draw(t, "appended")
			}
			check(tp.Append(stream, buf[:n]))
			for range deaths {
				tp.Close()
				tp = open()
			}
		}
		check(tp.Follow(t.Context(), 0, false, func(r outlog.Record) error {
			if r.Stream != outlog.System {
				got[r.Stream] = append(got[r.Stream], r.Data...)
			}
			return nil
		}))
		for s := range want {
			if !bytes.Equal(got[s], want[s]) {
				t.Fatalf("stream %d has %d bytes, of %d", s, len(got[s]), len(want[s]))
			}
		}
	})
}
