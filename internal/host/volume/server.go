package volume

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/rpc"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/priority"
	"github.com/stet-run/stet/internal/host/devnum"
)

// ServerName is the reexec name under which the program must register a call of [Serve].
const ServerName = "stet-volume"

// An Opener opens the saved blocks that [Config.Base] names. It is called until it
// succeeds, and the Space must outlast ctx.
type Opener = func(ctx context.Context, base []byte) (page.Space, error)

const failurePrefix = "failed: "

// Serve is the body of the block server process. It does not return.
func Serve(open Opener) {
	slog.SetDefault(slog.New(slog.NewTextHandler(os.Stderr, nil)))
	_ = priority.Raise() // The worker has warned of a refusal.
	c, err := configure()
	must(err)
	file, err := openBlockFile(filepath.Join(c.Dir, blocksFile), os.O_RDWR|os.O_CREATE|os.O_EXCL)
	must(err)
	cache, err := newHostCache(file)
	must(err)

	f := &fetcher{fail: die, inFlight: map[uint64]chan struct{}{}}
	var present page.Ranges
	if c.Base != nil {
		retry("open the base", fetchTimeout, func(ctx context.Context) (err error) {
			f.base, err = open(ctx, c.Base)
			return err
		})
		present = f.base.Present()
	}
	if n := len(present); n > 0 && present[n-1].End > uint64(c.Size) {
		die(errors.New("the saved volume is larger than its size"))
	}
	f.disk = newDisk(uint64(c.Size), cache, present)
	f.done.Store(len(f.eager(page.Range{End: f.disk.size})) == 0)
	load := sync.OnceFunc(func() { go f.loadAll() })
	time.AfterFunc(c.LoadAfter, load)
	go f.hurryWhenStarved(load)
	go func() { die(cache.tend()) }()

	// The mount is in this process's own namespace, and goes when the process does.
	var mount *fuse.Server
	must(devnum.Guard(func() (err error) {
		mount, err = mountDisk(filepath.Join(c.Dir, fuseDir), f.disk, f)
		return err
	}))
	must(withSocketPath(c.Dir, func(path string) error {
		l, err := net.Listen("unix", path)
		if err == nil {
			go (&control{disk: f.disk, fetcher: f, load: load}).serve(l)
		}
		return err
	}))
	_, err = os.Stdout.WriteString("\n")
	must(err)
	mount.Serve()
	die(errors.New("the FUSE connection was closed"))
}

// die ends the server, which fails the volume. The worker finds err in the log.
func die(err error) {
	fmt.Fprintf(os.Stderr, "%s%v\n", failurePrefix, err)
	os.Exit(1)
}

func must(err error) {
	if err != nil {
		die(err)
	}
}

// withSocketPath gives f a name of the control socket that is short enough for one.
func withSocketPath(dir string, f func(path string) error) error {
	d, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer d.Close()
	return f(fmt.Sprintf("/proc/self/fd/%d/%s", d.Fd(), socketFile))
}

// control answers one worker at a time. A new connection ends the one before it,
// and gives up any cut that it left open.
type control struct {
	disk    *disk
	fetcher *fetcher
	load    func()

	mu      sync.Mutex
	current net.Conn // guarded by mu
}

func (c *control) serve(l net.Listener) {
	for {
		conn, err := l.Accept()
		must(err)
		c.mu.Lock()
		if c.current != nil {
			c.current.Close()
		}
		c.current = conn
		must(c.disk.release(false))
		c.mu.Unlock()
		server := rpc.NewServer()
		must(server.RegisterName("Volume", session{c, conn}))
		go server.ServeConn(conn)
	}
}

// A Request asks the block server for one thing. Only this package makes them.
type Request int

const (
	requestStatus Request = iota
	requestMark
	requestLayout
	requestCommit
	requestAbandon
	requestLoad
)

// A Reply is the block server's answer to a [Request].
type Reply struct {
	Fetching bool
	Layout   layout
}

type session struct {
	*control
	conn net.Conn
}

// Do carries out a request.
func (s session) Do(r Request, reply *Reply) (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.current != s.conn {
		return errors.New("another worker has attached")
	}
	reply.Fetching = !s.fetcher.done.Load()
	switch r {
	case requestStatus:
	case requestLoad:
		s.load()
	case requestMark:
		must(s.disk.mark())
	case requestLayout:
		reply.Layout, err = s.disk.layout()
		s.fetcher.coverImage(&reply.Layout)
	case requestCommit, requestAbandon:
		must(s.disk.release(r == requestCommit))
	default:
		err = fmt.Errorf("unknown request %d", r)
	}
	return err
}
