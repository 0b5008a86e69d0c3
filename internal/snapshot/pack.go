package snapshot

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/pool"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/keyring"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

const (
	// parallelUploads is how many packs a packer sends at once, if its link lets it. An actor is unheard while a takeover sends its own.
	parallelUploads, takeoverUploads = 8, 64
	parallelFrames                   = 8
)

// A pack that is being filled begins in a small buffer, and moves to a large one if it outgrows that.
var (
	smallBuffers pool.Pool[[blob.UsualPack + len(format.FrameBuffer{})]byte]
	largeBuffers pool.Pool[[blob.LargestPack + len(format.FrameBuffer{})]byte]
)

// A packBuffer is memory for one pack.
type packBuffer struct {
	bytes   []byte
	release func()
}

// borrowPack returns an empty buffer that has room for size bytes, unless a record makes them more than any pack has.
func borrowPack(size int) packBuffer {
	if size <= blob.UsualPack+len(format.FrameBuffer{}) {
		small := smallBuffers.Get()
		return packBuffer{small[:0], func() { smallBuffers.Put(small) }}
	}
	large := largeBuffers.Get()
	return packBuffer{large[:0], func() { largeBuffers.Put(large) }}
}

// A packer turns the pages and records of one generation into packs, and uploads each when it is full.
type packer struct {
	repo    *Repo
	codec   format.Codec
	ctx     context.Context
	uploads *errgroup.Group
	newKey  func() string
	beside  func(context.Context, string, []byte)
	// source is where the frames are read that are being repacked.
	source *packstore.Store

	mu     sync.Mutex      // guards the fields below
	key    string          // of the open pack, or empty
	cipher *keyring.Cipher // the same, or nil
	open   packBuffer
	// filling counts those who write to their places in open without the lock.
	filling sync.WaitGroup
	size    int // at which it is full
	sizes   map[string]uint64
	written map[string][]format.Extent // in no order
	stats   Stats
	// allowed, if not nil, bounds what is added, and overrun is called once that is beyond its most.
	allowed *allowance
	overrun func()
}

func newPacker(ctx context.Context, repo *Repo, codec format.Codec, newKey func() string) *packer {
	p := &packer{repo: repo, codec: codec, size: repo.Packs.PackSize(), newKey: newKey, sizes: map[string]uint64{}, written: map[string][]format.Extent{}}
	p.uploads, p.ctx = errgroup.WithContext(ctx)
	p.uploads.SetLimit(parallelUploads)
	return p
}

// add appends a frame or a record to the open pack, encrypted if the actor is.
func (p *packer) add(content []byte) format.Ref {
	if p.repo.Packs.Ring() == nil {
		return p.addAs(format.NoKey, content)
	}
	return p.addAs(format.ObjectKey, content)
}

func (p *packer) addAs(key format.KeyID, content []byte) format.Ref {
	ref := format.Ref{KeyID: key}
	ref.Length = uint64(len(content)) + ref.Overhead()
	place, cipher, full := p.reserve(&ref)
	if key == format.NoKey {
		copy(place, content)
	} else {
		cipher.Encrypt(place[:0], content)
	}
	ref.Sum = xxh3.Hash(place)
	p.filling.Done()
	if full {
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.key == ref.Key {
			p.flushLocked()
		}
	}
	return ref
}

// reserve finds ref a place in the open pack, and reports whether that is then full. The caller fills the place, and tells p.filling.
func (p *packer) reserve(ref *format.Ref) (place []byte, _ *keyring.Cipher, full bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.open.bytes) >= p.size {
		p.flushLocked()
	}
	if p.key == "" {
		p.key, p.open = p.newKey(), borrowPack(0)
		p.cipher = p.repo.Packs.Ring().Own(p.key)
	}
	start, length := len(p.open.bytes), int(ref.Length)
	if outgrown := p.open; start+length > cap(outgrown.bytes) {
		p.filling.Wait()
		p.open = borrowPack(start + length)
		p.open.bytes = slices.Grow(append(p.open.bytes, outgrown.bytes...), length)
		outgrown.release()
	}
	ref.Key, ref.Offset, p.open.bytes = p.key, uint64(start), p.open.bytes[:start+length]
	p.sizes[p.key] += ref.Length
	p.stats.StoredBytes += ref.Length
	if p.allowed != nil && int64(p.stats.StoredBytes) > p.allowed.most {
		p.overrun()
	}
	p.filling.Add(1)
	return p.open.bytes[start:], p.cipher, len(p.open.bytes) >= p.size
}

// addManifest leaves it unencrypted: it holds nothing of the actor's, and collection, quotas and followers need no key for it.
func (p *packer) addManifest(m format.Manifest) (format.Ref, error) {
	stored, err := format.EncodeRecord(m)
	if err != nil {
		return format.Ref{}, err
	}
	return p.addAs(format.NoKey, stored), nil
}

func (p *packer) addRecord(v any) (format.Ref, error) {
	stored, err := format.EncodeRecord(v)
	if err != nil {
		return format.Ref{}, err
	}
	return p.add(stored), nil
}

// addWhole stores a pack of the spool as it is, under its own key. Unless the receiver of p.beside is fed the spool, it is given the pack too.
func (p *packer) addWhole(whole format.Ref, fed bool) error {
	pack := borrowPack(int(whole.Length))
	pack.bytes = slices.Grow(pack.bytes, int(whole.Length))[:whole.Length]
	if err := p.repo.Packs.ReadStored(p.ctx, whole, pack.bytes); err != nil {
		pack.release()
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.sizes[whole.Key] = whole.Length
	p.stats.StoredBytes += whole.Length
	p.sendLocked(whole.Key, pack, !fed)
	return nil
}

// flushLocked starts the open pack's upload.
func (p *packer) flushLocked() {
	key := p.key
	if key == "" {
		return
	}
	p.filling.Wait()
	p.key, p.size = "", p.repo.Packs.PackSize()
	p.sendLocked(key, p.open, true)
}

// sendLocked starts a pack's upload, which releases its buffer. It returns when the link has room for that,
// so one cut can fill the link, and many do not pile up packs in memory.
func (p *packer) sendLocked(key string, pack packBuffer, beside bool) {
	data := pack.bytes
	var cond blob.Condition
	if p.allowed != nil {
		cond.Leave = p.allowed.mustLeave(int64(p.stats.StoredBytes))
	}
	sending := make(chan struct{})
	begin := sync.OnceFunc(func() { close(sending) })
	p.uploads.Go(func() error {
		defer begin()
		defer pack.release()
		var copying sync.WaitGroup
		defer copying.Wait()
		if beside && p.beside != nil {
			copying.Go(func() { p.beside(p.ctx, key, data) })
		}
		err := p.repo.Packs.PutPack(p.ctx, key, data, cond, begin)
		if cond.Leave > 0 && errors.Is(err, blob.ErrFull) {
			return ErrMargin
		}
		return err
	})
	<-sending
}

// takeOnly returns the open pack, not to be uploaded, if it is the only one and smaller than limit.
func (p *packer) takeOnly(limit int) (key string, data []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.key == "" || len(p.sizes) > 1 || len(p.open.bytes) >= limit {
		return "", nil
	}
	p.filling.Wait()
	defer p.open.release()
	key, p.key = p.key, ""
	return key, slices.Clone(p.open.bytes)
}

// flushOver starts the open pack's upload if it has more than so many bytes.
func (p *packer) flushOver(size int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.open.bytes) > size {
		p.flushLocked()
	}
}

// ownPack returns the size beyond which a pack ends with its space. Memory is rewritten far sooner than files, and would leave their packs mostly dead.
func (p *packer) ownPack() int { return max(p.repo.Packs.PackSize(), blob.UsualPack) / 2 }

// finish returns once every pack is durable.
func (p *packer) finish() error {
	p.flushOver(0)
	return p.uploads.Wait()
}

// addPages stores the wanted pages of a space, except those that are unchanged.
func (p *packer) addPages(work *errgroup.Group, in input, want page.Ranges) {
	const share = 4 // Starting a goroutine, and growing its stack, costs a good part of a frame.
	frames := slices.Collect(want.Batches(format.FrameBytes))
	var next atomic.Int64
	for range min(parallelFrames, (len(frames)+share-1)/share) {
		work.Go(func() error {
			for n := next.Add(1); n <= int64(len(frames)) && p.ctx.Err() == nil; n = next.Add(1) {
				if err := p.addFrame(in, frames[n-1]); err != nil {
					return err
				}
			}
			return nil
		})
	}
}

// takeIndex returns where the pages added since the last call lie.
// Precondition: no page is being added.
func (p *packer) takeIndex() format.Index {
	x := format.Index{}
	for name, s := range p.written {
		slices.SortFunc(s, func(a, b format.Extent) int { return cmp.Compare(a.Start, b.Start) })
		if len(s) > 0 {
			x[name] = s
		}
	}
	clear(p.written)
	return x
}
