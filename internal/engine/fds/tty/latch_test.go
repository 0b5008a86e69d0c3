package tty

import (
	"errors"
	"io"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// The keeper serves all of a worker's actors, and would run out of descriptors.
func TestALookAtATerminalLeavesNoDescriptorInTheKeeper(t *testing.T) {
	p := openPair(func(*unix.Termios) {})
	defer p.close()
	check(inject(p.Slave, 'x')) // An empty terminal needs no keeper.
	for _, looked := range []Pair{p, {p.Master, -1}} {
		r, latch, err := os.Pipe()
		check(err)
		defer r.Close()
		must(looked.Peek(func(f func(int) error) error { return f(int(latch.Fd())) }))
		check(errors.Join(latch.Close(), r.SetReadDeadline(time.Now().Add(10*time.Second))))
		if _, err := r.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
			t.Errorf("with the slave %d, the keeper still has the latch: %v", looked.Slave, err)
		}
	}
}

func TestAnEmptyTerminalNeedsNoShield(t *testing.T) {
	if _, err := offsets(); err != nil {
		t.Skip(err)
	}
	p := openPair(func(*unix.Termios) {})
	defer p.close()
	if _, err := p.Peek(func(func(int) error) error { return errors.New("it has asked for one") }); err != nil {
		t.Error(err)
	}
}
