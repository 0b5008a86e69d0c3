package outlog

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

// Both the reader and the worker die right after the read.
func TestAReadThatNobodyOutlivesIsKeptWhateverItsBytes(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	var pipe [2]int
	check(unix.Pipe2(pipe[:], unix.O_NONBLOCK|unix.O_CLOEXEC))
	defer unix.Close(pipe[0])
	defer unix.Close(pipe[1])
	path, killed := filepath.Join(t.TempDir(), "log"), errors.New("killed")
	var want []byte
	for _, piece := range []string{"a\xff\xff", "", "\xff", "", "\xff\xff\xff", "b", ""} {
		log, err := Open(path, 1<<20)
		check(err)
		_, err = unix.Write(pipe[1], []byte(piece))
		check(err)
		want = append(want, piece...)
		_, err = log.TakeUnspliced(func(spool *os.File) error {
			_, _ = fillArmed(spool, pipe[0]) // It fails if there is nothing to read.
			return killed
		}, Stdout, make([]byte, 4096))
		if log.Close(); !errors.Is(err, killed) {
			t.Fatal(err)
		}
	}
	log, err := Open(path, 1<<20)
	check(err)
	defer log.Close()
	var got []byte
	check(log.Follow(t.Context(), 0, false, func(r Record) error { got = append(got, r.Data...); return nil }))
	if !bytes.Equal(got, want) {
		t.Errorf("the log has %q, of %q", got, want)
	}
}
