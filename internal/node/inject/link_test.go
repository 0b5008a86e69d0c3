package inject

import (
	"context"
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/tunnel"
)

// stalledUpload returns once the injector has taken a whole request and its end, of which the server has read nothing and has no room for all.
func stalledUpload(t *testing.T) (link *Link, server end, written uint64) {
	const size = 1 << 20
	r := newRig(t)
	actor, server := r.connect(true)
	link = r.links[0]
	for side, option := range map[*wire][2]int{link.far: {unix.SO_SNDBUFFORCE, 2 * size}, server.wire: {unix.SO_RCVBUF, 64 << 10}} {
		raw, err := side.SyscallConn()
		check(t, err)
		check(t, raw.Control(func(fd uintptr) { check(t, unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, option[0], option[1])) }))
	}
	link.far.BoundUnsent(2 * size)
	_, err := fmt.Fprintf(actor, "PUT / HTTP/1.1\r\nHost: api.example\r\nContent-Length: %d\r\n\r\n%s", size, make([]byte, size))
	check(t, errors.Join(err, actor.wire.Finish()))
	for link.near.passed.Load() < size {
		time.Sleep(time.Millisecond)
	}
	return link, server, link.near.passed.Load()
}

func TestALinkIsFinishedOnlyOnceTheServerHasAll(t *testing.T) {
	link, server, written := stalledUpload(t)
	brief, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if err := link.Finish(brief); !errors.Is(err, context.DeadlineExceeded) || link.Backlog(written) < 512<<10 {
		t.Errorf("before the server has read it gives %v, with a backlog of %d", err, link.Backlog(written))
	}
	_, err := io.Copy(io.Discard, server)
	check(t, errors.Join(err, link.Finish(t.Context())))
}

func TestALinkFailsIfTheServerHasMissedBytes(t *testing.T) {
	link, server, _ := stalledUpload(t)
	tunnel.Abort(server.wire)
	if err := link.Finish(t.Context()); !errors.Is(err, tunnel.ErrReset) {
		t.Errorf("got %v", err)
	}
}

func TestADeadInstancesUploadNeverCompletes(t *testing.T) {
	link, server, written := stalledUpload(t)
	link.Reset()
	if n, err := io.Copy(io.Discard, server); err == nil || uint64(n) > written/2 {
		t.Errorf("the server has had %d bytes, and %v", n, err)
	}
}

// The server reads much at full speed, which has the kernel enlarge every buffer that it may, and then stops.
func TestALinkTakesLittleMoreThanTheServerHas(t *testing.T) {
	r := newRig(t)
	actor, server := r.connect(true)
	go func() {
		_, err := io.WriteString(actor, "PUT / HTTP/1.1\r\nHost: api.example\r\nContent-Length: 1000000000\r\n\r\n")
		for piece := make([]byte, 1<<20); err == nil; {
			_, err = actor.Write(piece)
		}
	}()
	_, err := io.CopyN(io.Discard, server, 16<<20)
	check(t, err)
	link := r.links[0]
	defer link.Reset()
	for range 100 {
		if held := link.near.Queued(unix.SIOCINQ) + link.far.Queued(unix.SIOCOUTQNSD); held > 2*Held {
			t.Fatalf("it holds %d bytes", held)
		}
		time.Sleep(2 * time.Millisecond)
	}
}
