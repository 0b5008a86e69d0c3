package relay

import (
	"bytes"
	"crypto/rand"
	"testing"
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
			k, before := &cut{set: set, room: maxOutput}, read
			again = false
			for _, c := range conns {
				check(t, c.socket.Discard(uint64(step.kept)))
				got, later := k.output(c.socket, uint64(step.written), func(n int) []byte { read += n; return want[step.written-n : step.written] })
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
