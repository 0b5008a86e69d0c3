package snapshot

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/snapshot/blob"
)

// An image is stored as a build: one generation that no head names, and its description.
// A tenant reaches a build through an entry, which changes only by compare-and-swap.
// An actor's creator swaps the entry after the actor is on record, and a collector reads the
// entry before it looks for such actors. So one of the two always sees the other.
const (
	imagePrefix, buildsPrefix = "images/", "imagedata/"
	descriptionName           = "image"
	// importLimit bounds the time from the start of a build to its entry.
	importLimit = 6 * time.Hour
)

func entriesPrefix(tenant string) string { return imagePrefix + "@" + tenant + "/" }
func buildPrefix(build string) string    { return buildsPrefix + build + "/" }

// An Image describes a build.
type Image struct {
	// ID is the image's own. Build is unique to this copy, and starts with its time.
	ID       string           `json:"id"`
	Build    string           `json:"build"`
	Source   string           `json:"source"`
	Config   spec.ImageConfig `json:"config"`
	Manifest Ref              `json:"manifest"`
	// DiskSize is that of its file system, Size what that holds, and Stored what it takes in the store.
	DiskSize int64 `json:"disk_size"`
	Size     int64 `json:"size"`
	Stored   int64 `json:"stored"`
}

// An ImageEntry is a tenant's hold on a build, as it was when it was read.
type ImageEntry struct {
	Image
	Used    time.Time `json:"used"`
	Removed bool      `json:"removed,omitempty"`
	Token   string    `json:"token"`

	key, etag string
}

// PutImage stores the blocks of an image for a tenant, and fills in the rest of its
// description. If the tenant has the image by then, it returns that entry.
func (r *Repo) PutImage(ctx context.Context, tenant string, m Image, blocks page.Change) (ImageEntry, error) {
	ctx, cancel := context.WithTimeout(ctx, importLimit)
	defer cancel()
	m.Build = fmt.Sprint(time.Now().Unix(), "-", NewID())
	r.learnMargins(ctx)
	w := &Writer{repo: r, id: ImageHolder(tenant), image: true, prefix: buildPrefix(m.Build), base: &baseline{}, ledger: packLedger{issued: map[string]bool{}}}
	u, err := w.Upload(ctx, Cut{At: time.Now(), Changes: []page.Change{blocks}})
	if err != nil {
		return ImageEntry{}, err
	}
	m.Manifest, m.Stored = u.ref, int64(u.StoredBytes)
	return r.enterImage(ctx, tenant, m)
}

// enterImage gives a tenant the build that m describes, whose packs are stored.
// If the tenant has the image by then, it deletes the build and returns that entry.
func (r *Repo) enterImage(ctx context.Context, tenant string, m Image) (ImageEntry, error) {
	if e, err := r.Image(ctx, tenant, m.ID); err == nil { // A worker cannot delete a build that has its description.
		return e, r.deleteBuild(ctx, m.Build)
	}
	err := unlessFinished(r.putSealed(ctx, buildPrefix(m.Build)+descriptionName, m))
	for err == nil {
		var e ImageEntry
		if e, err = r.readEntry(ctx, entriesPrefix(tenant)+m.ID); err == nil && e.Build != m.Build && !e.Removed {
			return e, unlessFinished(r.deleteBuild(ctx, m.Build)) // A collection finds what that leaves.
		} else if err != nil || !e.Removed {
			return e, err
		}
		e.Image, e.Removed, e.Used = m, false, time.Now()
		if err = r.swapEntry(ctx, e); errors.Is(err, blob.ErrPrecondition) {
			err = nil
		}
	}
	return ImageEntry{}, err
}

// Build describes the build that an actor runs on.
func (r *Repo) Build(ctx context.Context, build string) (m Image, err error) {
	err = r.getSealed(ctx, buildPrefix(build)+descriptionName, &m)
	return m, err
}

// StockWhole fetches all of a generation that no head names, such as an image's, to the directory of [Repo.WithCache].
func (r *Repo) StockWhole(ctx context.Context, manifest Ref) error {
	g, err := r.Open(ctx, manifest)
	if err != nil {
		return err
	}
	return r.newPackCache().stock(ctx, slices.Collect(maps.Values(g.index))...)
}

// readEntry gives a missing entry as a removed one.
func (r *Repo) readEntry(ctx context.Context, key string) (e ImageEntry, err error) {
	err = blob.Retry(ctx, 0, func(ctx context.Context) error {
		data, etag, err := r.store.Get(ctx, key)
		if e.etag = etag; err == nil && json.Unmarshal(data, &e) != nil {
			return fmt.Errorf("%w: %s", ErrCorrupt, key)
		}
		return err
	})
	if errors.Is(err, blob.ErrNotFound) {
		e, err = ImageEntry{Removed: true}, nil
	}
	e.key = key
	return e, err
}

// swapEntry gives [blob.ErrPrecondition] if the entry has changed since it was read, also by this very write.
func (r *Repo) swapEntry(ctx context.Context, e ImageEntry) error {
	e.Token = NewID()
	data, err := json.Marshal(e)
	if err != nil {
		return err
	}
	return blob.Retry(ctx, len(data), func(ctx context.Context) error {
		_, err := r.store.Put(ctx, e.key, data, blob.Condition{ETag: e.etag, Absent: e.etag == ""})
		return err
	})
}

// Image returns a tenant's entry for an image, or [ErrNotFound].
func (r *Repo) Image(ctx context.Context, tenant, id string) (ImageEntry, error) {
	e, err := r.readEntry(ctx, entriesPrefix(tenant)+id)
	if err == nil && e.Removed {
		err = fmt.Errorf("image %s: %w", id, ErrNotFound)
	}
	return e, err
}

// UseImage is [Repo.Image], and also foils each removal by an entry that was read before the call.
func (r *Repo) UseImage(ctx context.Context, tenant, id string) (ImageEntry, error) {
	e, err := r.Image(ctx, tenant, id)
	if err == nil {
		err = r.touch(ctx, e)
	}
	if errors.Is(err, blob.ErrPrecondition) { // Another's swap does as well, unless it was the removal.
		return r.Image(ctx, tenant, id)
	}
	return e, err
}

// touch notes a use, or gives [blob.ErrPrecondition] if the entry has changed.
func (r *Repo) touch(ctx context.Context, e ImageEntry) error {
	e.Used = time.Now()
	return r.swapEntry(ctx, e)
}

// Images returns a tenant's entries.
func (r *Repo) Images(ctx context.Context, tenant string) ([]ImageEntry, error) {
	return r.entries(ctx, entriesPrefix(tenant))
}

func (r *Repo) entries(ctx context.Context, prefix string) (all []ImageEntry, _ error) {
	for o, err := range r.store.List(ctx, prefix) {
		var e ImageEntry
		if err == nil {
			e, err = r.readEntry(ctx, o.Key)
		}
		if err != nil {
			return nil, err
		}
		if !e.Removed {
			all = append(all, e)
		}
	}
	return all, nil
}

// RemoveImage frees a build. The caller must have found no actor with it after reading
// the entry. It gives [blob.ErrPrecondition] if the image has been used since.
func (r *Repo) RemoveImage(ctx context.Context, e ImageEntry) error {
	err := r.swapEntry(ctx, ImageEntry{Removed: true, key: e.key, etag: e.etag})
	if errors.Is(err, blob.ErrPrecondition) {
		if now, readErr := r.readEntry(ctx, e.key); readErr != nil || now.Build == e.Build {
			return cmp.Or(readErr, err)
		}
	} else if err != nil {
		return err
	}
	return r.deleteBuild(ctx, e.Build)
}

func (r *Repo) deleteBuild(ctx context.Context, build string) error {
	return r.deleteBuilds(ctx, buildPrefix(build), func(string) bool { return true })
}

// Sightings holds since when the collections of images have seen each thing unchanged, by this machine's monotonic clock.
// So no machine's wall clock decides what is old.
type Sightings map[string]time.Time

// CollectImages removes the images that it has seen unused for keep, and what imports and removals have left unfinished.
// Each call must get the same seen. Users must return the builds of all actors that were on record before its call.
func (r *Repo) CollectImages(ctx context.Context, seen Sightings, keep time.Duration, users func(context.Context) (map[string]string, error)) error {
	all, err := r.entries(ctx, imagePrefix)
	if err != nil {
		return err
	}
	used, err := users(ctx)
	if err != nil {
		return err
	}
	entered, again := map[string]bool{}, map[string]bool{}
	unchangedFor := func(what string) time.Duration {
		if again[what] = true; seen[what].IsZero() {
			seen[what] = time.Now()
		}
		return time.Since(seen[what])
	}
	for _, e := range all {
		if entered[e.Build] = true; used[e.Build] != "" {
			err = r.touch(ctx, e)
		} else if unchangedFor(fmt.Sprint(e.Build, " ", e.Used.UnixNano())) >= keep {
			err = r.RemoveImage(ctx, e)
		}
		if err != nil && !errors.Is(err, blob.ErrPrecondition) {
			return err
		}
	}
	err = r.deleteBuilds(ctx, buildsPrefix, func(build string) bool {
		return !entered[build] && used[build] == "" && unchangedFor(build) > keep+4*importLimit
	})
	if err == nil {
		maps.DeleteFunc(seen, func(what string, _ time.Time) bool { return !again[what] })
	}
	return err
}

func (r *Repo) deleteBuilds(ctx context.Context, prefix string, doomed func(build string) bool) error {
	var deletes errgroup.Group
	deletes.SetLimit(8)
	for o, err := range r.store.List(ctx, prefix) {
		if build, _, _ := strings.Cut(strings.TrimPrefix(o.Key, buildsPrefix), "/"); err != nil || doomed(build) {
			deletes.Go(func() error {
				if err != nil {
					return err
				}
				return blob.Retry(ctx, 0, func(ctx context.Context) error { return r.store.Delete(ctx, o.Key) })
			})
		}
	}
	return deletes.Wait()
}
