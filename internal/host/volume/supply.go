package volume

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/cenkalti/backoff/v5"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
)

// The worker supplies a block server with the blocks of its base. So the server needs no connection,
// credentials or index, and the worker's limits hold for all that a node fetches. See journal/block-server.md.

// An Opener opens the saved blocks of a volume. It is called until it succeeds, and the Space must outlast ctx.
type Opener = func(ctx context.Context) (page.Space, error)

// A Source is where a volume that is attached to has the blocks from that it still lacks.
type Source struct {
	// Base is as in its [Config]. It is not used once [Volume.Fetching] is false.
	Base Opener
	// Image opens the blocks of its image, if it has one, which are fetched for as long as the volume lasts.
	Image Opener
	// Lost reports whether an error of those means that trying again is of no use. Nil takes none for that.
	Lost func(error) bool
	// Fetched, if not nil, is called whenever blocks have come. A repair can need many before Open returns.
	Fetched func()
}

// lostAfter is how long such errors must go on. A store that is being repaired can give them for a moment.
const lostAfter = 10 * time.Second

var errBlocksLost = errors.New("fetch blocks")

// An order asks for blocks. The answer is pieces, each an offset, a length and the bytes, and then
// the offset endOfPieces with the length and text of any error.
type order struct {
	Want page.Ranges
	// Together asks also for what comes at no further cost.
	Together bool
	// Unasked says that no read waits for them.
	Unasked bool
}

const endOfPieces = ^uint64(0)

// A supplier is the worker's side.
type supplier struct {
	listener *net.UnixListener
	lost     func(error) bool
	fetched  func()
	// losses has the errors that have lasted for lostAfter.
	losses chan error

	mu          sync.Mutex
	open, image Opener
	base        page.Space
	rested      bool
	// firstLoss and lastLoss span the latest run of lasting errors.
	firstLoss, lastLoss time.Time
}

// supply answers the server in dir until ctx ends.
func supply(ctx context.Context, dir string, from Source) (*supplier, error) {
	l, err := listen(dir, baseSocketFile)
	if err != nil {
		return nil, err
	}
	s := &supplier{listener: l, lost: from.Lost, fetched: from.Fetched, losses: make(chan error), open: from.Base, image: from.Image}
	context.AfterFunc(ctx, func() { l.Close() })
	go func() {
		for ctx.Err() == nil {
			if conn, err := l.Accept(); err == nil {
				go s.serve(ctx, newWire(conn))
			} else {
				time.Sleep(10 * time.Millisecond) // It may be out of descriptors.
			}
		}
	}()
	return s, nil
}

// rest lets go of the volume's own saved blocks, which may then be collected. An image's are asked for at any time.
func (s *supplier) rest() {
	s.mu.Lock()
	defer s.mu.Unlock()
	on, onImage := s.base.(*OnImage)
	if s.rested, s.open, s.base = true, s.image, nil; onImage {
		s.base = on.image
	}
}

func (s *supplier) opened(ctx context.Context) (_ page.Space, err error) {
	s.mu.Lock()
	base, open, rested := s.base, s.open, s.rested
	if s.mu.Unlock(); base != nil {
		return base, nil
	}
	if open == nil {
		return nil, errors.New("the volume has no base")
	}
	base, err = open(ctx)
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil && rested == s.rested {
		s.base = base
	}
	return base, err
}

// insistOnBase opens the base, and tries until ctx ends.
func (s *supplier) insistOnBase(ctx context.Context) (page.Space, error) {
	return backoff.Retry(ctx, func() (page.Space, error) {
		base, err := s.opened(ctx)
		if err != nil {
			s.noteFailure(err)
		}
		return base, err
	}, backoff.WithMaxElapsedTime(0))
}

// onLoss passes the first of the losses to giveUp, unless stop has returned. Stop may be called again.
func (s *supplier) onLoss(giveUp func(error)) (stop func()) {
	stopped := make(chan struct{})
	var watch sync.WaitGroup
	watch.Go(func() {
		select {
		case err := <-s.losses:
			giveUp(err)
		case <-stopped:
		}
	})
	return sync.OnceFunc(func() { close(stopped); watch.Wait() })
}

// noteFailure reports an order's error to losses if its kind has gone on for lostAfter.
func (s *supplier) noteFailure(err error) {
	if s.lost == nil || !s.lost(err) {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	if now.Sub(s.lastLoss) > fetchTimeout {
		s.firstLoss = now
	}
	if s.lastLoss = now; now.Sub(s.firstLoss) >= lostAfter {
		select {
		case s.losses <- fmt.Errorf("%w: %w", errBlocksLost, err):
		default: // The server asks again.
		}
	}
}

func (s *supplier) serve(ctx context.Context, w *wire) {
	defer w.Close()
	defer context.AfterFunc(ctx, func() { w.Close() })()
	var mu sync.Mutex
	put := func(p []byte, off uint64) error {
		if off != endOfPieces && s.fetched != nil {
			s.fetched()
		}
		mu.Lock()
		defer mu.Unlock()
		head := binary.NativeEndian.AppendUint64(binary.NativeEndian.AppendUint64(nil, off), uint64(len(p)))
		_, err := (&net.Buffers{head, p}).WriteTo(w.Conn)
		return err
	}
	for {
		var o order
		if w.dec.Decode(&o) != nil {
			return
		}
		var problem []byte
		if err := s.load(ctx, o, put); err != nil {
			if !o.Unasked {
				s.noteFailure(err)
			}
			problem = []byte(err.Error())
		}
		if put(problem, endOfPieces) != nil {
			return
		}
	}
}

func (s *supplier) load(ctx context.Context, o order, put func([]byte, uint64) error) error {
	limit := loadTimeout
	if o.Together {
		limit = fetchTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	base, err := s.opened(ctx)
	if err != nil {
		return err
	}
	bundled, ok := base.(page.Bundled)
	switch {
	case !ok || !o.Together:
		return base.Load(ctx, o.Want, put)
	case o.Want.Len() < smallRead:
		return loadFirst(ctx, base, o.Want, bundled.Together(o.Want), put)
	}
	return base.Load(ctx, bundled.Together(o.Want), put)
}

// loadFirst loads a few bundles, and passes on the blocks of first before the others.
func loadFirst(ctx context.Context, base page.Space, first, all page.Ranges, put func([]byte, uint64) error) error {
	var mu sync.Mutex
	later := map[uint64][]byte{}
	err := base.Load(ctx, all, func(p []byte, off uint64) error {
		have := page.Ranges{span(p, off)}
		for _, r := range have.Intersect(first) {
			if err := put(part(p, off, r), r.Start); err != nil {
				return err
			}
		}
		mu.Lock()
		defer mu.Unlock()
		for _, r := range have.Subtract(first) {
			later[r.Start] = slices.Clone(part(p, off, r))
		}
		return nil
	})
	for off, p := range later {
		if err == nil {
			err = put(p, off)
		}
	}
	return err
}

// A customer is the server's side. Goroutines may share it.
type customer struct {
	dir string
	// stuck is called, again and again, while an order waits and its worker is killed but cannot end.
	stuck func(since time.Duration)

	mu     sync.Mutex
	idle   []*wire
	worker int // the last that answered
}

var pieceBuffers = sync.Pool{New: func() any { return new([256 << 10]byte) }}

// order passes the blocks to put.
func (c *customer) order(o order, put func([]byte, uint64) error) error {
	w, err := c.connect()
	if err != nil {
		return err
	}
	if err := errors.Join(w.enc.Encode(o), w.out.Flush()); err != nil {
		w.Close()
		return err
	}
	if err := receive(w.in, put); err != nil {
		w.Close()
		return err
	}
	const mostIdle = 4
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.idle) == mostIdle {
		return w.Close()
	}
	c.idle = append(c.idle, w)
	return nil
}

func receive(in io.Reader, put func([]byte, uint64) error) error {
	for head := make([]byte, 16); ; {
		if _, err := io.ReadFull(in, head); err != nil {
			return err
		}
		off, left := binary.NativeEndian.Uint64(head), binary.NativeEndian.Uint64(head[8:])
		if off == endOfPieces && left == 0 {
			return nil
		} else if off == endOfPieces {
			problem, _ := io.ReadAll(io.LimitReader(in, int64(left)))
			return errors.New(string(problem))
		}
		buffer := pieceBuffers.Get().(*[256 << 10]byte)
		for n := uint64(0); left > 0; off, left = off+n, left-n {
			n = min(left, uint64(len(buffer)))
			if _, err := io.ReadFull(in, buffer[:n]); err != nil {
				return err
			}
			if err := put(buffer[:n], off); err != nil {
				return err
			}
		}
		pieceBuffers.Put(buffer)
	}
}

func (c *customer) connect() (*wire, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if n := len(c.idle) - 1; n >= 0 {
		w := c.idle[n]
		c.idle = c.idle[:n]
		return w, nil
	}
	w, err := dial(c.dir, baseSocketFile)
	if err != nil {
		return nil, fmt.Errorf("reach the worker: %w", err)
	}
	if raw, err := w.Conn.(*net.UnixConn).SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			if peer, err := unix.GetsockoptUcred(int(fd), unix.SOL_SOCKET, unix.SO_PEERCRED); err == nil {
				c.worker = int(peer.Pid)
			}
		})
	}
	return w, nil
}

// watch looks after the worker until stop is called. A worker's thread that waits for a block cannot be
// killed, and its successor cannot start, so nobody would ever supply that block.
func (c *customer) watch() (stop func()) {
	const period = 100 * time.Millisecond
	ctx, cancel := context.WithCancel(context.Background())
	timer := time.AfterFunc(period, func() {
		for since := time.Now(); ctx.Err() == nil; time.Sleep(period) {
			c.mu.Lock()
			worker := c.worker
			if c.mu.Unlock(); cannotEnd(worker) {
				c.stuck(time.Since(since))
			} else {
				since = time.Now()
			}
		}
	})
	return func() { timer.Stop(); cancel() }
}

// cannotEnd reports whether a process is ending, and has a thread in an uninterruptible wait.
func cannotEnd(pid int) bool {
	const exiting, killPending = 0x4, 1 << (unix.SIGKILL - 1) // PF_EXITING
	read := func(thread string) (state byte, ending bool) {
		stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%s/stat", pid, thread))
		fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
		if len(fields) < 29 {
			return 0, false
		}
		flags, _ := strconv.ParseUint(string(fields[6]), 10, 64)
		pending, _ := strconv.ParseUint(string(fields[28]), 10, 64)
		return fields[0][0], flags&exiting != 0 || pending&killPending != 0
	}
	if _, ending := read(strconv.Itoa(pid)); !ending {
		return false
	}
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	return slices.ContainsFunc(threads, func(t os.DirEntry) bool { state, _ := read(t.Name()); return state == 'D' })
}
