package snapshot

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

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
	// A pack is full at packBytes or, on a narrow link, less.
	packBytes       = 4 << 20
	parallelUploads = 8
	parallelFrames  = 8
	// A cut's pack of over ownPack bytes ends with its space. Memory is rewritten far sooner than files, and would leave their packs mostly dead.
	ownPack = 2 << 20
)

var packBuffers = pool.Pool[[packBytes + len(format.FrameBuffer{})]byte]{}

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
	open   []byte
	// filling counts those who write to their places in open without the lock.
	filling sync.WaitGroup
	size    int                                          // at which it is full
	buffer  *[packBytes + len(format.FrameBuffer{})]byte // under open, until that outgrows it
	sizes   map[string]uint64
	written map[string][]format.Extent // in no order
	stats   Stats
	// allowed, if not nil, bounds what is added, and overrun is called once that is beyond its most.
	allowed *allowance
	overrun func()
}

func newPacker(ctx context.Context, repo *Repo, codec format.Codec, newKey func() string) *packer {
	p := &packer{repo: repo, codec: codec, size: min(packBytes, repo.Packs.Uploads().PackSize()), newKey: newKey, sizes: map[string]uint64{}, written: map[string][]format.Extent{}}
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
	if len(p.open) >= p.size {
		p.flushLocked()
	}
	if p.key == "" {
		p.buffer = packBuffers.Get()
		p.key, p.open = p.newKey(), p.buffer[:0]
		p.cipher = p.repo.Packs.Ring().Own(p.key)
	}
	start, length := len(p.open), int(ref.Length)
	if start+length > cap(p.open) {
		p.filling.Wait()
	}
	ref.Key, ref.Offset, p.open = p.key, uint64(start), slices.Grow(p.open, length)[:start+length]
	p.sizes[p.key] += ref.Length
	p.stats.StoredBytes += ref.Length
	if p.allowed != nil && int64(p.stats.StoredBytes) > p.allowed.most {
		p.overrun()
	}
	p.filling.Add(1)
	return p.open[start:], p.cipher, len(p.open) >= p.size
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

// flushLocked starts the open pack's upload. It returns when the link has room for that,
// so one cut can fill the link, and many do not pile up packs in memory.
func (p *packer) flushLocked() {
	key, data, buffer := p.key, p.open, p.buffer
	if key == "" {
		return
	}
	p.filling.Wait()
	p.key = ""
	p.size = min(packBytes, p.repo.Packs.Uploads().PackSize())
	var cond blob.Condition
	if p.allowed != nil {
		cond.Leave = p.allowed.mustLeave(int64(p.stats.StoredBytes))
	}
	sending := make(chan struct{})
	begin := sync.OnceFunc(func() { close(sending) })
	p.uploads.Go(func() error {
		defer begin()
		defer packBuffers.Put(buffer)
		var copying sync.WaitGroup
		defer copying.Wait()
		if p.beside != nil {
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
	if p.key == "" || len(p.sizes) > 1 || len(p.open) >= limit {
		return "", nil
	}
	p.filling.Wait()
	defer packBuffers.Put(p.buffer)
	key, p.key = p.key, ""
	return key, slices.Clone(p.open)
}

// flushOver starts the open pack's upload if it has more than so many bytes.
func (p *packer) flushOver(size int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.open) > size {
		p.flushLocked()
	}
}

// finish returns once every pack is durable.
func (p *packer) finish() error {
	p.flushOver(0)
	return p.uploads.Wait()
}

// addPages stores the wanted pages of a space, except those that are unchanged.
func (p *packer) addPages(work *errgroup.Group, in input, want page.Ranges) {
	var batch page.Ranges
	var size uint64
	start := func() {
		ranges := batch
		work.Go(func() error { return p.addFrame(in, ranges) })
		batch, size = nil, 0
	}
	for _, r := range want {
		for r.Start < r.End && p.ctx.Err() == nil {
			n := min(r.Len(), format.FrameBytes-size)
			batch = append(batch, page.Range{Start: r.Start, End: r.Start + n})
			r.Start += n
			if size += n; size == format.FrameBytes {
				start()
			}
		}
	}
	if size > 0 {
		start()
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
