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

// handshakeTime bounds the handshake with a server.
const handshakeTime = 10 * time.Second

const protoHTTP1, protoHTTP2 = "http/1.1", "h2"

// A session is one connection of an actor, and the one to its server.
type session struct {
	*Injector
	*Link
	owner fair.Owner
	// name and server are set once the ClientHello has named a host with rules. Unreached is the failure of that handshake.
	name      string
	server    *tls.Conn
	unreached error
}

var errNotOurs = errors.New("no rule applies")

func (s *session) run() {
	defer s.settle(tunnel.ErrReset)
	ctx := s.ctx
	defer context.AfterFunc(ctx, s.Reset)()
	near := &opening{wire: s.near, undecided: true}
	stopWatching, passOn := s.watchFar(), true
	actor := tls.Server(near, &tls.Config{MinVersion: tls.VersionTLS12, GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		stopWatching()
		config, err := s.greet(ctx, hello)
		passOn = errors.Is(err, errNotOurs)
		near.undecided = passOn
		return config, err
	}})
	err := actor.HandshakeContext(ctx)
	stopWatching()
	near.replay, near.read = near.read, nil
	switch {
	case passOn && near.failure == nil:
		near.undecided = false
		tunnel.Join(ctx, near, farEnd{s.far, s.Link})
		return
	case passOn:
		s.Reset()
		return
	}
	near.replay = nil
	if err == nil && s.unreached == nil {
		s.proxy(ctx, actor)
		return
	}
	s.settle(nil) // The actor is told why nothing is passed on, by an answer or by an alert.
	if s.far.Close(); err == nil {
		s.refuseAll(ctx, actor, s.unreached)
	}
	near.Close()
}

// proxy returns once both connections have ended, together and in the same way.
func (s *session) proxy(ctx context.Context, conn *tls.Conn) {
	actor, server := side{conn, s.near}, side{s.server, s.far}
	up, down := newDirection(actor, server), newDirection(server, actor)
	var p interface {
		requests(context.Context) error
		replies() error
	}
	if conn.ConnectionState().NegotiatedProtocol == protoHTTP2 {
		p = newHTTP2Proxy(s, up, down)
	} else {
		p = newHTTP1Proxy(s, up, down)
	}
	tunnel.JoinThrough(ctx, s.near, farEnd{s.far, s.Link},
		func() error { return up.carry(func() error { return p.requests(ctx) }) },
		func() error { return down.carry(p.replies) })
}

// watchFar ends the wait for a ClientHello if the far end speaks first or closes, until the returned function is called.
func (s *session) watchFar() (stop func()) {
	past, ended := time.Unix(1, 0), make(chan struct{})
	go func() {
		defer close(ended)
		raw, err := s.far.SyscallConn()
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
		_ = s.far.SetReadDeadline(past)
		<-ended
		_, _ = s.far.SetReadDeadline(time.Time{}), s.near.SetReadDeadline(time.Time{})
	})
}

// greet shakes hands with the server first, so that the actor is given the protocol which that has chosen.
func (s *session) greet(ctx context.Context, hello *tls.ClientHelloInfo) (*tls.Config, error) {
	offered := slices.DeleteFunc(slices.Clone(hello.SupportedProtos), func(p string) bool { return p != protoHTTP1 && p != protoHTTP2 })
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
	s.server = tls.Client(s.far, &tls.Config{ServerName: name, RootCAs: s.roots, NextProtos: offered, MinVersion: tls.VersionTLS12})
	ctx, cancel := context.WithTimeout(ctx, handshakeTime)
	defer cancel()
	config := &tls.Config{Certificates: []tls.Certificate{certificate}, SessionTicketsDisabled: true, MinVersion: tls.VersionTLS12}
	if s.unreached = s.server.HandshakeContext(ctx); s.unreached != nil {
		config.NextProtos = offered
	} else if chosen := s.server.ConnectionState().NegotiatedProtocol; chosen != "" {
		config.NextProtos = []string{chosen}
	}
	return config, nil
}

// An opening is the actor's connection. While it is undecided who answers, it keeps what is read, and drops what is written.
type opening struct {
	*wire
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
		return o.wire.Read(p)
	}
	if len(o.read) > longestHello || len(o.read) > 0 && o.read[0] != handshakeRecord { // Another protocol may have said all for now.
		return 0, errNotOurs
	}
	n, err := o.wire.Read(p)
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
	return o.wire.Write(p)
}
