package local

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/priority"
	"github.com/stet-run/stet/internal/base/tunnel"
	"github.com/stet-run/stet/internal/cli/config"
	"github.com/stet-run/stet/internal/node/network"
)

const (
	hubName  = "stet-hub"
	hubGroup = "hub"
	// After hubFD the hub inherits a pipe that it writes to once it works, the
	// egress namespace, and a listener for each published node.
	readyFD, egressFD, firstListenerFD = hubFD + 1, hubFD + 2, hubFD + 3

	firstDialTimeout = 200 * time.Millisecond
	forwardTimeout   = 3 * time.Second
	streamBuffer     = 256 << 10
	portSearch       = 200
)

// listen binds a port on the host for each published node, the one it had if that is free.
func (c *cluster) listen() (files []*os.File, err error) {
	nodes := published()
	listeners := make([]*net.TCPListener, len(nodes))
	try := func(i, port int) {
		if listeners[i] == nil {
			listeners[i], err = net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port})
		}
	}
	for i, n := range nodes {
		if port := c.Ports[n.name]; port != 0 {
			try(i, port)
		}
	}
	c.Ports = map[string]int{}
	for i, n := range nodes {
		for port := c.FirstPort; c.FirstPort != 0 && port < c.FirstPort+portSearch; port++ {
			try(i, port)
		}
		if try(i, 0); listeners[i] == nil {
			return files, err
		}
		defer listeners[i].Close()
		c.Ports[n.name] = listeners[i].Addr().(*net.TCPAddr).Port
		f, err := listeners[i].File()
		if err != nil {
			return files, err
		}
		files = append(files, f)
	}
	return files, nil
}

func (c *cluster) hubRuns() bool { return c.group(hubGroup).find(hubName) != 0 }

// startHub starts the hub process unless it runs. That may change the ports.
func (c *cluster) startHub(ns *os.File) error {
	if c.hubRuns() {
		return nil
	}
	// First, since a hub that is still dying holds its ports.
	g := c.group(hubGroup)
	if err := g.destroy(); err != nil {
		return err
	}
	path := c.Egress
	if path == "" {
		path = "/proc/thread-self/ns/net"
	}
	egress, err := os.Open(path)
	if err != nil {
		return fmt.Errorf("%w: give --egress-netns an existing network namespace, or an empty value", err)
	}
	defer egress.Close()
	listeners, err := c.listen()
	for _, f := range listeners {
		defer f.Close()
	}
	if err != nil {
		return fmt.Errorf("listen on loopback: %w", err)
	}
	if err := c.save(); err != nil {
		return err
	}
	ready, signal, err := os.Pipe()
	if err != nil {
		return err
	}
	defer ready.Close()
	err = g.start(launch{args: []string{hubName, c.dir, hubGroup}, log: c.logPath(hubGroup), files: append([]*os.File{ns, signal, egress}, listeners...), resident: true})
	signal.Close()
	if err != nil {
		return fmt.Errorf("start the hub: %w", err)
	}
	if _, err := ready.Read([]byte{0}); err != nil {
		return c.failure(hubGroup)
	}
	return nil
}

// policy returns what the hub lets out, and where it resolves names.
func (s Settings) policy() (network.Config, error) {
	return config.File{Allow: s.Allow, Deny: append([]string{subnet.String()}, s.Deny...), Resolvers: s.Resolvers}.Network()
}

// runHub is the hub process.
func runHub(c *cluster) error {
	ns, egress := os.NewFile(hubFD, "hub"), os.NewFile(egressFD, "egress")
	_ = priority.Raise() // It is the cluster's network. The nodes warn of a refusal.
	policy, err := c.policy()
	if err != nil {
		return err
	}
	// Its clients are whole workers.
	if _, err := network.ServeDNS(ns, netip.AddrPortFrom(hubAddr, 53), egress, policy.Resolvers, 4*network.WorkerQueries); err != nil {
		return err
	}
	if err := serveOutbound(ns, egress, policy); err != nil {
		return fmt.Errorf("provide outbound connections: %w", err)
	}
	for i, n := range published() {
		f := os.NewFile(uintptr(firstListenerFD+i), n.name)
		l, err := net.FileListener(f)
		if err := errors.Join(err, f.Close()); err != nil {
			return err
		}
		targets := []node{n}
		if n.role == pki.Gateway {
			targets = c.oneOrTwo(pki.Gateway)
		}
		go forward(l, ns, targets)
	}
	if _, err := os.NewFile(readyFD, "ready").Write([]byte{0}); err != nil {
		return err
	}
	select {}
}

// forward carries each connection that l accepts to one of the nodes in ns.
func forward(l net.Listener, ns *os.File, targets []node) {
	for {
		client, err := l.Accept()
		if err != nil {
			slog.Warn("cannot accept", "error", err)
			time.Sleep(100 * time.Millisecond)
			continue
		}
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), forwardTimeout)
			defer cancel()
			server, err := dialAny(ctx, ns, targets)
			if err != nil {
				tunnel.Abort(client)
				return
			}
			tunnel.Join(context.Background(), kernelStream(client), kernelStream(server))
		}()
	}
}

// dialAny prefers the earlier nodes, and tries each in turn for a short while, as a load balancer would.
func dialAny(ctx context.Context, ns *os.File, targets []node) (conn net.Conn, err error) {
	for patience, silent := firstDialTimeout, true; silent && ctx.Err() == nil; patience *= 2 {
		silent = false
		for _, n := range targets {
			ctx, cancel := context.WithTimeout(ctx, patience)
			conn, err = network.DialFrom(ctx, ns, "tcp", n.service())
			cancel()
			if err == nil {
				return conn, nil
			}
			silent = silent || errors.Is(err, context.DeadlineExceeded) || errors.Is(err, os.ErrDeadlineExceeded)
		}
	}
	return nil, cmp.Or(err, ctx.Err())
}

func kernelStream(conn net.Conn) *tunnel.Socket {
	tcp := conn.(*net.TCPConn)
	// Left to grow, the buffers of a stalled stream would take tens of megabytes.
	_ = errors.Join(tcp.SetReadBuffer(streamBuffer), tcp.SetWriteBuffer(streamBuffer)) // It is open.
	// A read would otherwise drop an urgent byte.
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_OOBINLINE, 1) }) // As above.
	}
	return tunnel.NewSocket(tcp)
}
