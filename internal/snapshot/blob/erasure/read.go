package erasure

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

var (
	// ErrDamaged means that a shard is there, but that some of the bytes asked for fail their checksum.
	ErrDamaged = errors.New("the shard is damaged")
	// ErrTooFew means that too few shards could be read.
	ErrTooFew = errors.New("too few shards can be read")
)

// Block is the unit in which shards are checksummed, and so damaged.
const Block = 16 << 10

// A Reader reads one object from its shards. Goroutines may share it.
type Reader struct {
	Code Code
	Size int64
	// Fetch fills p with verified bytes of a shard. It returns soon after ctx has ended.
	Fetch func(ctx context.Context, shard int, p []byte, off int64) error
	// Ailing reports whether a shard is unlikely to come soon. Such a one is asked for last.
	Ailing func(shard int) bool
	// Hedge is how long a shard may take before others are asked for too.
	Hedge time.Duration
	// MayHedge, unless nil, can put that off.
	MayHedge func() bool
	// Outrun, unless nil, hears of a shard that was computed before it came.
	Outrun func(shard int)
}

// ReadAt fills p with the object's bytes from off on, which must all exist.
func (r *Reader) ReadAt(ctx context.Context, p []byte, off int64) error {
	size := r.Code.ShardSize(r.Size)
	if off%size+int64(len(p)) <= size {
		return r.ReadShard(ctx, int(off/size), p, off%size)
	}
	for shard := off / size; shard*size < off+int64(len(p)) && int64(len(p)) >= size; shard++ {
		if r.Ailing(int(shard)) {
			return r.decode(ctx, p, off)
		}
	}
	reads, ctx := errgroup.WithContext(ctx)
	for len(p) > 0 {
		shard, at := int(off/size), off%size
		part := p[:min(int64(len(p)), size-at)]
		reads.Go(func() error { return r.ReadShard(ctx, shard, part, at) })
		p, off = p[len(part):], off+int64(len(part))
	}
	return reads.Wait()
}

// decode is [Reader.ReadAt] by way of the whole object. It takes no more bytes than that has, however many shards are missing.
func (r *Reader) decode(ctx context.Context, p []byte, off int64) error {
	size := int(r.Code.ShardSize(r.Size))
	buffer, release := borrow(r.Code.Shards() * size)
	defer release()
	shards, sources := slices.Collect(slices.Chunk(buffer, size)), make([]int, r.Code.Shards())
	for i := range shards {
		shards[i], sources[i] = shards[i][:0], i
	}
	reads, ctx := errgroup.WithContext(ctx)
	for _, i := range r.ailingLast(sources)[:r.Code.Data] {
		shards[i] = shards[i][:size]
		reads.Go(func() error { return r.ReadShard(ctx, i, shards[i], 0) })
	}
	err := reads.Wait()
	if err == nil {
		err = r.Code.encoder().ReconstructData(shards)
		copy(p, buffer[off:])
	}
	return err
}

// ReadShard fills p with a shard's bytes from off on. For each block it needs that shard, or any [Code.Data] others.
func (r *Reader) ReadShard(ctx context.Context, shard int, p []byte, off int64) error {
	err := r.race(ctx, shard, p, off)
	first, last := off/Block, (off+int64(len(p))-1)/Block
	if !errors.Is(err, ErrDamaged) || first == last {
		return err
	}
	half := (first+last+1)/2*Block - off
	if err := r.ReadShard(ctx, shard, p[:half], off); err != nil {
		return err
	}
	return r.ReadShard(ctx, shard, p[half:], off+half)
}

type arrival struct {
	shard int
	bytes []byte
	err   error
}

// race fetches a range of a shard. If that fails or is slow, it also computes it from the same range of others.
func (r *Reader) race(ctx context.Context, shard int, p []byte, off int64) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	arrivals, released := make(chan arrival, r.Code.Shards()), make(chan struct{})
	go func() {
		err := r.Fetch(ctx, shard, p, off)
		close(released)
		arrivals <- arrival{shard, p, err}
	}()
	finished := make(chan struct{})
	defer close(finished)
	var others []int
	var failures []error
	pending, have, got := 1, 0, make([][]byte, r.Code.Shards())
	widen := func() {
		more := 1
		if others == nil {
			others, more = r.ailingLast(slices.DeleteFunc(rand.Perm(len(got)), func(i int) bool { return i == shard })), r.Code.Data
		}
		for ; more > 0 && len(others) > 0; more, others, pending = more-1, others[1:], pending+1 {
			go func(other int) {
				bytes, release := borrow(len(p))
				defer release()
				arrivals <- arrival{other, bytes, r.Fetch(ctx, other, bytes, off)}
				<-finished
			}(others[0])
		}
	}
	if r.Ailing(shard) {
		widen()
	}
	hedge := time.NewTicker(r.Hedge)
	defer hedge.Stop()
	for pending > 0 && have < r.Code.Data {
		select {
		case <-hedge.C:
			if r.MayHedge == nil || r.MayHedge() {
				widen()
			}
		case a := <-arrivals:
			switch pending--; {
			case a.err == nil && a.shard == shard:
				return nil
			case a.err == nil:
				got[a.shard], have = a.bytes, have+1
			default:
				if failures = append(failures, fmt.Errorf("shard %d: %w", a.shard, a.err)); ctx.Err() == nil {
					widen()
				}
			}
		}
	}
	select {
	case <-released:
	default:
		if cancel(); r.Outrun != nil {
			r.Outrun(shard)
		}
		<-released
	}
	if have < r.Code.Data {
		return fmt.Errorf("%w: %w", ErrTooFew, errors.Join(failures...))
	}
	wanted := make([]bool, len(got))
	got[shard], wanted[shard] = p[:0], true
	if shard >= r.Code.Data {
		return r.Code.encoder().Reconstruct(got)
	}
	return r.Code.encoder().ReconstructSome(got, wanted)
}

func (r *Reader) ailingLast(shards []int) []int {
	var well, ailing []int
	for _, i := range shards {
		if r.Ailing(i) {
			ailing = append(ailing, i)
		} else {
			well = append(well, i)
		}
	}
	return slices.Concat(well, ailing)
}
