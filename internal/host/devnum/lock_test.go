package devnum

import (
	"os"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func lockOn(t *testing.T, dir string) Lock {
	f, err := os.Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	return Lock{f}
}

// Shared holders that overlap keep an exclusive one out for longer than its patience.
func TestALockThatChangesHandsIsWaitedFor(t *testing.T) {
	dir := t.TempDir()
	var holders atomic.Int32
	share := func() (leave chan struct{}) {
		in, leave := make(chan struct{}), make(chan struct{})
		l := lockOn(t, dir)
		go func() {
			_ = l.Guard(func() error { holders.Add(1); close(in); <-leave; holders.Add(-1); return nil })
		}()
		<-in
		return leave
	}
	leave := share()
	beside, l := make(chan int32, 1), lockOn(t, dir)
	go func() { _ = l.hold(unix.LOCK_EX, func() error { beside <- holders.Load(); return nil }) }()
	for range 30 {
		time.Sleep(patience / 20)
		next := share()
		close(leave)
		leave = next
	}
	close(leave)
	if n := <-beside; n != 0 {
		t.Errorf("the exclusive holder ran beside %d others", n)
	}
}

func TestAStoppedHolderIsPassed(t *testing.T) {
	dir := t.TempDir()
	stopped := lockOn(t, dir)
	defer stopped.file.Close()
	if err := unix.Flock(int(stopped.file.Fd()), unix.LOCK_EX); err != nil {
		t.Fatal(err)
	}
	ran := false
	if err := lockOn(t, dir).Guard(func() error { ran = true; return nil }); err != nil || !ran {
		t.Errorf("ran = %v, error = %v", ran, err)
	}
}
