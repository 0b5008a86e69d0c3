package worker

import (
	"errors"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestAWorkerWaitsForTheLastOnesChildToLetGoOfTheDirectory(t *testing.T) {
	dir := t.TempDir()
	last, err := lockDir(dir, 0)
	if err != nil {
		t.Fatal(err)
	}
	childs, err := unix.FcntlInt(last.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	if err := errors.Join(err, last.Close()); err != nil {
		t.Fatal(err)
	}
	if _, err := lockDir(dir, 20*time.Millisecond); !errors.Is(err, unix.EWOULDBLOCK) {
		t.Fatalf("a directory that stays locked gives %v", err)
	}
	time.AfterFunc(100*time.Millisecond, func() { unix.Close(childs) })
	next, err := lockDir(dir, time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	next.Close()
}
