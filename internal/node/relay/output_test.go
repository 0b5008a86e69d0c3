package relay

import (
	"bytes"
	"crypto/rand"
	"errors"
	"testing"

	"github.com/stet-run/stet/internal/engine/sockets"
)

func TestAPauseCopiesOnlySomeOfTheWaitingBytesThatAreNew(t *testing.T) {
	const uploads, arrived, size = 40, 10_000, 1 << 20
	node, err := Open(Config{})
	check(t, err)
	defer node.Close()
	set, want := node.NewSet("a", 1, heardActor{}, HoldAll, nil), make([]byte, 2*size)
	_, _ = rand.Read(want)
	var conns []*conn
	for range uploads {
		c, program := connected(t)
		_, err := program.Write(want[:arrived])
		check(t, err)
		_, err = c.socket.Await(t.Context(), arrived-1)
		check(t, err)
		conns = append(conns, c)
	}
	for _, step := range []struct{ kept, written, fresh int }{{0, size, size - arrived}, {0, size, 0}, {5000, 2 * size, size}, {arrived, 2 * size, 0}} {
		read := 0
		for again := true; again; {
			k, before := &cut{set: set, room: node.maxOutput}, read
			again = false
			for _, c := range conns {
				check(t, c.socket.Discard(uint64(step.kept)))
				got, err := k.output(c.socket, uint64(step.written), func(n int) []byte { read += n; return want[step.written-n : step.written] })
				later := errors.Is(err, ErrLater)
				if again = again || later; !later && !bytes.Equal(got, want[step.kept:step.written]) {
					t.Fatalf("%+v: the cut has other bytes", step)
				}
			}
			if read-before > pauseOutput+size || again && read == before {
				t.Fatalf("%+v: one attempt has read %d bytes", step, read-before)
			}
		}
		if read != uploads*step.fresh {
			t.Errorf("%+v: %d bytes were read", step, read)
		}
	}
	for _, c := range conns {
		c.close(false)
	}
	if used := node.copies.Used(); used > 0 {
		t.Errorf("%d places are still taken", used)
	}
}

func TestACutFailsByNameIfADurableConnectionFindsNoRoom(t *testing.T) {
	node, err := Open(Config{})
	check(t, err)
	defer node.Close()
	c, _ := connected(t)
	defer c.close(false)
	c.durable, c.Base = true, &offsets{}
	k := &cut{set: node.NewSet("a", 1, heardActor{}, HoldAll, nil), room: 9}
	if saved := k.save(c, sockets.Position{Written: 10}); saved == nil || saved.Refusal == nil {
		t.Errorf("the cut has saved %+v", saved)
	}
}

func TestACutSavesWhatFollowsAnUrgentByte(t *testing.T) {
	c, program := connected(t)
	if c.socket.seek(-1) != nil {
		t.Skip("this kernel's TCP lacks SO_PEEK_OFF")
	}
	check(t, sendUrgent(program, "now!"))
	_, err := program.Write([]byte("later"))
	check(t, errors.Join(err, program.CloseWrite()))
	_, err = c.socket.Await(t.Context(), 8)
	check(t, err)
	if got, err := (&cut{room: 9}).output(c.socket, 9, nil); string(got) != "now!later" {
		t.Errorf("the cut has %q: %v", got, err)
	}
	if got := relayed(t, c); got != "now!later" {
		t.Errorf("the far end gets %q", got)
	}
}

func TestBytesThatAForwarderHasTakenAreOwedUntilTheyAreAnsweredOrFlushed(t *testing.T) {
	const size = 1000
	for _, answered := range []bool{false, true} {
		c, program := connected(t)
		defer c.close(false)
		c.Role = outbound
		_, err := program.Write(make([]byte, size))
		check(t, errors.Join(err, program.CloseWrite()))
		_, _ = c.socket.Await(t.Context(), size)
		if check(t, c.socket.Discard(size)); answered {
			new(Set).noteAnswer(c, size)
		}
		if c.owed() == answered {
			t.Errorf("answered %v, owed %v", answered, c.owed())
		}
		if c.socket.Flushed(); c.owed() {
			t.Error("they are owed after their end has arrived")
		}
	}
}
