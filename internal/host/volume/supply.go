package volume

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/cenkalti/backoff/v5"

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
	// Bulk, if not nil, adapts the context of each load at full speed.
	Bulk func(context.Context) context.Context
}

// lostAfter is how long such errors must go on. A store that is being repaired can give them for a moment.
const lostAfter = 10 * time.Second

var errBlocksLost = errors.New("fetch blocks")

// An order asks for blocks. The answer is pieces.
type order struct {
	Want page.Ranges
	// Together asks also for what comes at no further cost.
	Together bool
	// Unasked says that no read waits for them.
	Unasked bool
}

// bulk reports whether the order is for a load at full speed.
func (o order) bulk() bool { return o.Unasked && !o.Together }

// A supplier is the worker's side.
type supplier struct {
	listener *net.UnixListener
	lost     func(error) bool
	fetched  func()
	bulk     func(context.Context) context.Context
	// losses has the errors that have lasted for lostAfter.
	losses chan error

	mu          sync.Mutex
	open, image Opener
	base        page.Space
	rested      bool
	// sent is the blocks that the server has had. It is only a hint.
	sent blockSet
	// firstLoss and lastLoss span the latest run of lasting errors.
	firstLoss, lastLoss time.Time
}

// supply answers the server in dir until ctx ends.
func supply(ctx context.Context, dir string, from Source) (*supplier, error) {
	l, err := listen(dir, baseSocketFile)
	if err != nil {
		return nil, err
	}
	s := &supplier{listener: l, lost: from.Lost, fetched: from.Fetched, bulk: from.Bulk, losses: make(chan error), open: from.Base, image: from.Image}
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

func (s *supplier) noteSent(r page.Range) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sent.add(r)
}

func (s *supplier) hasSent(r page.Range) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.sent.within(r).Len() == r.Len()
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
	for {
		var o order
		if w.dec.Decode(&o) != nil {
			return
		}
		out := newSender(w.Conn.(*net.UnixConn), o.bulk())
		err := s.load(ctx, o, func(p []byte, off uint64) error {
			if s.fetched != nil {
				s.fetched()
			}
			defer s.noteSent(span(p, off))
			return out.send(p, off)
		})
		var problem []byte
		if err != nil {
			if !o.Unasked {
				s.noteFailure(err)
			}
			problem = []byte(err.Error())
		}
		if out.send(problem, endOfPieces) != nil {
			return
		}
	}
}

func (s *supplier) load(ctx context.Context, o order, put func([]byte, uint64) error) error {
	limit := fetchTimeout
	if o.bulk() {
		limit = loadTimeout
		if s.bulk != nil {
			ctx = s.bulk(ctx)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	base, err := s.opened(ctx)
	if err != nil {
		return err
	}
	switch {
	case !o.Together:
		return base.Load(ctx, o.Want, put)
	case o.Want.Len() < smallRead:
		return loadFirst(ctx, base, o.Want, base.Together(o.Want), put)
	}
	return base.Load(ctx, base.Together(o.Want), put)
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
