package packstore

import (
	"context"
	"errors"
	"fmt"
	"path"
	"runtime"
	"slices"

	"github.com/stet-run/stet/internal/base/edf"
	"github.com/stet-run/stet/internal/base/priority"
	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/keyring"
)

// A Store is the objects of one bucket that are written once. Goroutines may share it.
type Store struct {
	store blob.Store
	// compressors leaves processors free for the pauses of other actors.
	compressors *edf.Queue
	// Heads and leases use neither link, so that they never wait behind data.
	uploads, downloads blob.Link
	cache              string     // a directory, or empty
	inherited          *inherited // may be nil
	received           *received  // likewise
	// offline has it read nothing from the bucket.
	offline bool
	// spool may be nil. Spooled, if not nil, hears of each pack that goes there in place of the bucket.
	spool   *Spool
	spooled func(key string)
	keys    keyring.Source
	ring    *keyring.Ring
	notice  *notice
}

// New returns the pack store in s.
func New(s blob.Store) *Store {
	return &Store{store: s, notice: &notice{}, keys: &keyring.Cluster{}, uploads: blob.Direct, downloads: blob.Direct, compressors: edf.New(max(1, runtime.GOMAXPROCS(0)/2))}
}

// WithLinks returns a store whose packs wait for their turn on these links.
func (ps *Store) WithLinks(uploads, downloads blob.Link) *Store {
	linked := *ps
	linked.uploads, linked.downloads = uploads, downloads
	return &linked
}

// WithUploads is [Store.WithLinks] for uploads alone.
func (ps *Store) WithUploads(link blob.Link) *Store { return ps.WithLinks(link, ps.downloads) }

// WithCache returns a store that looks in the directory of a [Cache] before it asks the bucket.
// What it finds there counts only if its checksums hold, so the directory may be
// incomplete, damaged or removed at any time. It leaves there the records that it reads,
// so that another process opens the same generation without the bucket.
func (ps *Store) WithCache(dir string) *Store {
	cached := *ps
	cached.cache, cached.received = dir, nil
	return &cached
}

// Bucket returns where its objects are.
func (ps *Store) Bucket() blob.Store { return ps.store }

// Uploads returns the link on which packs wait to be sent.
func (ps *Store) Uploads() blob.Link { return ps.uploads }

// PackSize returns the size at which a pack is full at present. A follower is sent a spool's pack only once that is full,
// so those are smaller, but still worth a request of their own.
func (ps *Store) PackSize() int {
	if ps.spooled != nil {
		return max(blob.UsualPack, ps.uploads.PackSize()/2)
	}
	return ps.uploads.PackSize()
}

// Missing returns those of the keys that the store lacks, or has noted as lost.
func (ps *Store) Missing(ctx context.Context, keys []string) (map[string]bool, error) {
	if len(keys) == 0 {
		return map[string]bool{}, nil
	}
	if err := blob.Retry(ctx, 0, ps.readNotice); err != nil {
		return nil, err
	}
	missing, folders := map[string]bool{}, map[string]bool{}
	for _, key := range keys {
		missing[key], folders[path.Dir(key)+"/"] = true, true
	}
	for folder := range folders {
		lost, err := ps.lostUnder(ctx, folder) // First, as a note outlasts its object.
		if err != nil {
			return nil, err
		}
		var present []string
		err = blob.Retry(ctx, PartBytes, func(ctx context.Context) (err error) {
			present, err = ps.KeysUnder(ctx, folder)
			return err
		})
		if err != nil {
			return nil, err
		}
		for _, key := range present {
			if _, noted := slices.BinarySearch(lost, key); !noted {
				delete(missing, key)
			}
		}
	}
	return missing, nil
}

// Lost reports whether a read has failed because stored bytes are missing or altered, which trying again cannot mend.
func Lost(err error) bool {
	return errors.Is(err, format.ErrCorrupt) || errors.Is(err, blob.ErrNotFound)
}

// Read returns the content of what ref names, decrypted. It lies in buffer, which must have room for the length of ref.
func (ps *Store) Read(ctx context.Context, ref format.Ref, buffer []byte) ([]byte, error) {
	stored := buffer[:ref.Length]
	if err := ps.ReadStored(ctx, ref, stored); err != nil {
		return nil, err
	}
	return (&decrypter{ring: ps.ring}).open(nil, ref, stored)
}

// ReadStored fills stored with the verified bytes that ref names.
func (ps *Store) ReadStored(ctx context.Context, ref format.Ref, stored []byte) error {
	return ps.fetch(ctx, ref.Key, stored, ref.Offset, func() error { return ref.Verify(stored) })
}

// Record reads and decodes what ref names.
func (ps *Store) Record(ctx context.Context, ref format.Ref, v any) error {
	if ref.Length > format.MaxRecord {
		return fmt.Errorf("%w: a record of %d bytes", format.ErrCorrupt, ref.Length)
	}
	if ps.spool != nil && ps.spool.ReadCopy(RecordName(ref), v) == nil {
		return nil
	}
	stored := make([]byte, ref.Length)
	if err := ps.ReadStored(ctx, ref, stored); err != nil {
		return err
	}
	if ps.cache != "" && (ps.received == nil || !ps.received.has(ref.Key)) {
		_ = ps.writeCache(ref.Key, stored, ref.Offset) // The next reader then asks the store.
	}
	record, err := (&decrypter{ring: ps.ring}).open(nil, ref, stored)
	if err != nil {
		return err
	}
	return format.DecodeRecord(record, v)
}

// Manifest reads a manifest, and refuses one whose stamp is newer than this build.
func (ps *Store) Manifest(ctx context.Context, ref format.Ref) (m format.Manifest, err error) {
	if err := ps.Record(ctx, ref, &m); err != nil {
		return m, fmt.Errorf("fetch manifest: %w", err)
	}
	return m, version.Manifest.Check(m.Version)
}

// Overwrite sets a key that nobody else writes. It does so on a condition, since a full store takes no other writes.
func (ps *Store) Overwrite(ctx context.Context, key string, data []byte) error {
	for {
		err := blob.Retry(ctx, len(data), func(ctx context.Context) error {
			_, etag, err := ps.store.Get(ctx, key)
			if err == nil || errors.Is(err, blob.ErrNotFound) {
				_, err = ps.store.Put(ctx, key, data, blob.Condition{ETag: etag, Absent: err != nil})
			}
			return err
		})
		if !errors.Is(err, blob.ErrPrecondition) { // An earlier attempt may have landed meanwhile.
			return err
		}
	}
}

// Compressing runs work once a processor can be spared for it, in the order of [edf.Due]. It fails only if ctx ends first.
func (ps *Store) Compressing(ctx context.Context, work func()) error {
	ps.compressors.Acquire(ctx, edf.Due(ctx))
	defer ps.compressors.Release()
	if err := ctx.Err(); err != nil {
		return err
	}
	defer priority.GiveWay()()
	work()
	return nil
}

// put uploads an immutable object.
func (ps *Store) put(ctx context.Context, key string, data []byte) error {
	return ps.PutPack(ctx, key, data, blob.Condition{}, func() {})
}

// PutPack is put, and calls sending at each attempt that has its turn on the link.
func (ps *Store) PutPack(ctx context.Context, key string, data []byte, cond blob.Condition, sending func()) error {
	if ps.spooled != nil {
		sending()
		if err := ps.spool.put(key, data); err != nil {
			return err
		}
		ps.spooled(key)
		return nil
	}
	return blob.RetryOn(blob.Immutable(ctx), ps.uploads, len(data), func(ctx context.Context) error {
		sending()
		_, err := ps.store.Put(ctx, key, data, cond)
		return err
	})
}

// fetch fills p from an object and hands it to check. Bytes that check refuses are
// asked for again, which gives the store's other servers and replicas their turn.
func (ps *Store) fetch(ctx context.Context, key string, p []byte, off uint64, check func() error) error {
	if ps.spool != nil && readPack(ps.spool.dir, key, p, off) && check() == nil || ps.readCache(key, p, off) && check() == nil {
		return nil
	}
	if ps.offline {
		return blob.ErrNotFound
	}
	if ps.inherited.has(key) {
		return ps.fetchInherited(ctx, key, p, off, check)
	}
	return ps.download(ctx, key, p, off, check)
}

func (ps *Store) download(ctx context.Context, key string, p []byte, off uint64, check func() error) error {
	return blob.RetryOn(ctx, ps.downloads, len(p), func(ctx context.Context) error {
		if err := ps.store.ReadAt(ctx, key, p, int64(off)); err != nil {
			return err
		}
		return check()
	})
}

// KeysUnder lists the keys with a prefix, in order.
func (ps *Store) KeysUnder(ctx context.Context, prefix string) (keys []string, _ error) {
	for o, err := range ps.store.List(ctx, prefix) {
		if err != nil {
			return nil, err
		}
		keys = append(keys, o.Key)
	}
	return keys, nil
}
