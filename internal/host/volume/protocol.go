package volume

import (
	"bufio"
	"encoding/gob"
	"errors"
	"fmt"
	"net"
	"os"
)

// A request asks the block server for one thing. Servers outlive an upgrade, so the values stay.
type request int

const (
	requestStatus request = iota
	requestMark
	requestLayout
	requestCommit
	requestAbandon
	requestLoad
	// requestCommitAndMark is only for a server that has a counter.
	requestCommitAndMark
	// requestHurry is only for a server that this worker has started.
	requestHurry
	// requestResave is only for a server whose replies offer it.
	requestResave
)

// A reply is the block server's answer to a request.
type reply struct {
	Fetching bool
	// Layout answers requestLayout, and with HasLayout the mark of a small cut.
	Layout    layout
	HasLayout bool
	// Counter is the server's descriptor for its [counter], or zero in the release before.
	Counter int
	// Resaves says that it knows requestResave, and ResavesDiscards that this also covers the blocks that are zeros.
	Resaves, ResavesDiscards bool
}

// A header goes before each request and reply. It is that of package net/rpc, which the release before
// speaks, and which would bring the initialization of an HTTP server into each block server.
type header struct {
	ServiceMethod string
	Seq           uint64
	Error         string
}

// A wire is a connection that carries gobs. It serves one goroutine at a time.
type wire struct {
	net.Conn
	in  *bufio.Reader
	out *bufio.Writer
	dec *gob.Decoder
	enc *gob.Encoder
}

func newWire(conn net.Conn) *wire {
	w := &wire{Conn: conn, in: bufio.NewReader(conn), out: bufio.NewWriter(conn)}
	w.dec, w.enc = gob.NewDecoder(w.in), gob.NewEncoder(w.out)
	return w
}

func (w *wire) send(h header, body any) error {
	return errors.Join(w.enc.Encode(h), w.enc.Encode(body), w.out.Flush())
}

func (w *wire) call(r request, answer *reply) error {
	h := header{ServiceMethod: "Volume.Do"}
	if err := w.send(h, r); err != nil {
		return err
	}
	if err := w.dec.Decode(&h); err != nil {
		return err
	} else if h.Error != "" {
		return errors.New(h.Error)
	}
	return w.dec.Decode(answer)
}

// withSocketPath gives f a name of a socket in dir that is short enough for one.
func withSocketPath(dir, name string, f func(path string) error) error {
	d, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer d.Close()
	return f(fmt.Sprintf("/proc/self/fd/%d/%s", d.Fd(), name))
}

func dial(dir, name string) (w *wire, err error) {
	err = withSocketPath(dir, name, func(path string) error {
		conn, err := net.Dial("unix", path)
		if err == nil {
			w = newWire(conn)
		}
		return err
	})
	return w, err
}

func listen(dir, name string) (l *net.UnixListener, err error) {
	err = withSocketPath(dir, name, func(path string) (err error) {
		_ = os.Remove(path) // An earlier worker's.
		if l, err = net.ListenUnix("unix", &net.UnixAddr{Name: path}); err == nil {
			l.SetUnlinkOnClose(false) // The path will lead elsewhere.
		}
		return err
	})
	return l, err
}
