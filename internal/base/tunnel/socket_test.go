package tunnel_test

import (
	"errors"
	"io"
	"net"
	"testing"

	"github.com/stet-run/stet/internal/base/tunnel"
)

func TestASocketReportsAResetThatAWriteHasMetFirst(t *testing.T) {
	l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	for _, whole := range []bool{false, true} {
		peer, errDial := net.DialTCP("tcp", nil, l.Addr().(*net.TCPAddr))
		accepted, errAccept := l.AcceptTCP()
		if err := errors.Join(errDial, errAccept); err != nil {
			t.Fatal(err)
		}
		socket := tunnel.NewSocket(accepted)
		defer socket.Close()
		_, _ = peer.Write([]byte("sent"))
		if whole {
			_ = peer.CloseWrite()
		}
		tunnel.Abort(peer)
		for err := error(nil); err == nil; {
			_, err = socket.Write([]byte("x"))
		}
		if got, err := io.ReadAll(socket); string(got) != "sent" || (err == nil) != whole {
			t.Errorf("a stream that is whole: %v gave %q, %v", whole, got, err)
		}
	}
}

func TestAPipeThatIsResetGetsNoOrderlyEnd(t *testing.T) {
	pipe := tunnel.NewPipe(t.Context())
	tunnel.Abort(pipe)
	if _, err := pipe.Await(pipe.Context(), 0); !errors.Is(err, tunnel.ErrReset) {
		t.Error(err)
	}
}
