package inject

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/fair"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/base/tunnel"
)

// longestHello bounds what is kept to be passed on.
const longestHello = 128 << 10

const http1, http2 = "http/1.1", "h2"

// A session is one connection of an actor.
type session struct {
	*Injector
	owner fair.Owner
	near  *net.TCPConn
	far   Far
	// name and upstream are set once the ClientHello has named a host with rules.
	name     string
	upstream *upstream
}

var errNotOurs = errors.New("no rule applies")

func (s *session) run() {
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	near := &opening{Socket: tunnel.NewSocket(s.near), undecided: true}
	stopWatching, passOn := s.watchFar(), true
	conn := tls.Server(near, &tls.Config{MinVersion: tls.VersionTLS12, GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		stopWatching()
		config, err := s.greet(ctx, hello)
		passOn = errors.Is(err, errNotOurs)
		near.undecided = passOn
		return config, err
	}})
	err := conn.HandshakeContext(ctx)
	switch stopWatching(); {
	case err == nil:
		near.read = nil
		s.serve(ctx, conn)
	case passOn && near.failure == nil:
		near.undecided, near.replay, near.read = false, near.read, nil
		tunnel.Join(ctx, near, tunnel.NewSocket(s.far.Conn))
	case passOn:
		tunnel.Abort(near)
		tunnel.Abort(s.far.Conn)
	default:
		near.Close() // The actor reads the alert.
		s.far.Conn.Close()
	}
}

// watchFar ends the wait for a ClientHello if the far end speaks first or closes, until the returned function is called.
func (s *session) watchFar() (stop func()) {
	past, ended := time.Unix(1, 0), make(chan struct{})
	go func() {
		defer close(ended)
		raw, err := s.far.Conn.SyscallConn()
		if err == nil {
			err = raw.Read(func(fd uintptr) bool {
				for {
					if ready, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0); !errors.Is(err, unix.EINTR) {
						return ready > 0
					}
				}
			})
		}
		if err == nil {
			_ = s.near.SetReadDeadline(past) // Deadlines fail only on sockets that are closed.
		}
	}()
	return sync.OnceFunc(func() {
		_ = s.far.Conn.SetReadDeadline(past)
		<-ended
		_, _ = s.far.Conn.SetReadDeadline(time.Time{}), s.near.SetReadDeadline(time.Time{})
	})
}

// greet shakes hands with the server first, so that the actor is given the protocol which that has chosen.
func (s *session) greet(ctx context.Context, hello *tls.ClientHelloInfo) (*tls.Config, error) {
	offered := slices.DeleteFunc(slices.Clone(hello.SupportedProtos), func(p string) bool { return p != http1 && p != http2 })
	name, err := spec.ParseHost(hello.ServerName)
	if err != nil || strings.HasPrefix(name, "*") || len(offered) == 0 && len(hello.SupportedProtos) > 0 {
		return nil, errNotOurs
	}
	g, err := s.grants.get(ctx, s.owner.Name, "")
	if err != nil {
		return nil, err
	} else if len(g.headersFor(name)) == 0 {
		return nil, errNotOurs
	}
	certificate, err := s.certificate(g, name)
	if err != nil {
		return nil, err
	}
	s.name = name
	s.upstream = newUpstream(ctx, s.far, &tls.Config{ServerName: name, RootCAs: s.roots, NextProtos: offered, MinVersion: tls.VersionTLS12})
	config := &tls.Config{Certificates: []tls.Certificate{certificate}, SessionTicketsDisabled: true, MinVersion: tls.VersionTLS12, NextProtos: offered}
	if chosen := s.upstream.protocol(); slices.Contains(offered, chosen) {
		config.NextProtos = []string{chosen}
	}
	return config, nil
}

// An opening is the actor's connection. While it is undecided who answers, it keeps what is read, and drops what is written.
type opening struct {
	*tunnel.Socket
	undecided bool
	// read has been kept, and replay is read again.
	read, replay []byte
	// failure is that of a read which was neither interrupted nor at the end.
	failure error
}

const handshakeRecord = 0x16

func (o *opening) Read(p []byte) (int, error) {
	if len(o.replay) > 0 {
		n := copy(p, o.replay)
		o.replay = o.replay[n:]
		return n, nil
	}
	if !o.undecided {
		return o.Socket.Read(p)
	}
	if len(o.read) > longestHello || len(o.read) > 0 && o.read[0] != handshakeRecord { // Another protocol may have said all for now.
		return 0, errNotOurs
	}
	n, err := o.Socket.Read(p)
	if failure, ok := errors.AsType[*net.OpError](err); ok && !failure.Timeout() {
		o.failure = err
	}
	o.read = append(o.read, p[:n]...)
	return n, err
}

func (o *opening) Write(p []byte) (int, error) {
	if o.undecided {
		return len(p), nil
	}
	return o.Socket.Write(p)
}
