package images

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/snapshot/keyring"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

// A Catalog is the images in one bucket. Goroutines may share it.
type Catalog struct {
	store blob.Store
	packs *packstore.Store
}

// New returns the images whose builds are in packs.
func New(packs *packstore.Store) *Catalog { return &Catalog{store: packs.Bucket(), packs: packs} }

const (
	imagePrefix = format.EntriesPrefix
	// ImportLimit bounds the time from the start of a build to its entry.
	ImportLimit = 6 * time.Hour
)

func entriesPrefix(tenant string) string { return imagePrefix + "@" + tenant + "/" }

// BuildPrefix begins the keys of one build.
func BuildPrefix(build string) string { return format.BuildsPrefix + build + "/" }

// An Image describes a build.
type Image struct {
	// ID is the image's own. Build is unique to this copy, and starts with its time.
	ID       string           `json:"id"`
	Build    string           `json:"build"`
	Source   string           `json:"source"`
	Config   spec.ImageConfig `json:"config"`
	Manifest format.Ref       `json:"manifest"`
	// DiskSize is that of its file system, Size what that holds, and Stored what it takes in the store.
	DiskSize int64 `json:"disk_size"`
	Size     int64 `json:"size"`
	Stored   int64 `json:"stored"`
	// Private says that it is to be encrypted, wherever it is copied.
	Private bool `json:"private,omitempty"`
}

// An Entry is a tenant's hold on a build, as it was when it was read.
type Entry struct {
	Image
	Used    time.Time `json:"used"`
	Removed bool      `json:"removed,omitempty"`
	Token   string    `json:"token"`
	// Keys are zero unless the build is encrypted. The entry then has no Config.
	Keys keyring.Wrapped `json:"keys,omitzero"`

	key, etag string
}

// Describe ends the build that m describes, whose packs are stored.
func (c *Catalog) Describe(ctx context.Context, m Image) error {
	// The refusal is that of a repeated write, as nobody else may store this one.
	err := c.packs.PutSealed(ctx, BuildPrefix(m.Build)+format.DescriptionName, m)
	if errors.Is(err, blob.ErrNotOwner) {
		_, err = c.Build(ctx, m.Build)
	}
	return err
}

// Enter gives a tenant a build of an image, or [blob.ErrNotFound] if that has no description.
// If the tenant has the image by then, it deletes the build and returns that entry.
func (c *Catalog) Enter(ctx context.Context, tenant, id, build string) (Entry, error) {
	return c.EnterWith(ctx, tenant, id, build, keyring.Wrapped{})
}

// EnterWith is [Catalog.Enter] for a build that has those keys.
func (c *Catalog) EnterWith(ctx context.Context, tenant, id, build string, keys keyring.Wrapped) (Entry, error) {
	ring, err := c.ringOf(build, keys)
	if err != nil {
		return Entry{}, err
	}
	m, err := c.WithRing(ring).Build(ctx, build)
	if ring != nil && err == nil { // The cluster's key may have changed during the import.
		defer c.packs.Cluster().Writing()()
		m.Config = spec.ImageConfig{}
		keys, err = c.packs.Cluster().Rewrap(BuildPrefix(build), keys)
	}
	m.ID, m.Build = id, build // Its builder must not have another's entered, or deleted.
	for err == nil {
		var e Entry
		if e, err = c.readEntry(ctx, entriesPrefix(tenant)+m.ID); err == nil && e.Build != m.Build && !e.Removed {
			return e, c.DeleteBuild(ctx, m.Build)
		} else if err != nil || !e.Removed {
			return e, err
		}
		e.Image, e.Keys, e.Removed, e.Used = m, keys, false, time.Now()
		if err = c.swapEntry(ctx, e); errors.Is(err, blob.ErrPrecondition) {
			err = nil
		}
	}
	return Entry{}, err
}

// Build describes the build that an actor runs on.
func (c *Catalog) Build(ctx context.Context, build string) (m Image, err error) {
	err = c.packs.GetSealed(ctx, BuildPrefix(build)+format.DescriptionName, &m)
	return m, err
}

// readEntry gives a missing entry as a removed one.
func (c *Catalog) readEntry(ctx context.Context, key string) (e Entry, err error) {
	err = blob.Retry(ctx, 0, func(ctx context.Context) error {
		data, etag, err := c.store.Get(ctx, key)
		if e.etag = etag; err == nil && json.Unmarshal(data, &e) != nil {
			return fmt.Errorf("%w: %s", format.ErrCorrupt, key)
		}
		return err
	})
	if errors.Is(err, blob.ErrNotFound) {
		e, err = Entry{Removed: true}, nil
	}
	e.key = key
	return e, err
}

// swapEntry gives [blob.ErrPrecondition] if the entry has changed since it was read, also by this very write.
func (c *Catalog) swapEntry(ctx context.Context, e Entry) error {
	e.Token = format.NewID()
	data, err := json.Marshal(e)
	if err != nil {
		return err
	}
	return blob.Retry(ctx, len(data), func(ctx context.Context) error {
		_, err := c.store.Put(ctx, e.key, data, blob.Condition{ETag: e.etag, Absent: e.etag == ""})
		return err
	})
}

// Get returns a tenant's entry for an image, or [heads.ErrNotFound].
func (c *Catalog) Get(ctx context.Context, tenant, id string) (Entry, error) {
	e, err := c.readEntry(ctx, entriesPrefix(tenant)+id)
	if err == nil && e.Removed {
		err = fmt.Errorf("image %s: %w", id, heads.ErrNotFound)
	}
	return e, err
}

// Use is [Catalog.Get], and also foils each removal by an entry that was read before the call.
func (c *Catalog) Use(ctx context.Context, tenant, id string) (Entry, error) {
	e, err := c.Get(ctx, tenant, id)
	if err == nil {
		err = c.touch(ctx, e)
	}
	if errors.Is(err, blob.ErrPrecondition) { // Another's swap does as well, unless it was the removal.
		return c.Get(ctx, tenant, id)
	}
	return e, err
}

// touch notes a use, or gives [blob.ErrPrecondition] if the entry has changed.
func (c *Catalog) touch(ctx context.Context, e Entry) error {
	e.Used = time.Now()
	return c.swapEntry(ctx, e)
}

// List returns a tenant's entries.
func (c *Catalog) List(ctx context.Context, tenant string) ([]Entry, error) {
	return c.entries(ctx, entriesPrefix(tenant))
}

func (c *Catalog) entries(ctx context.Context, prefix string) (all []Entry, _ error) {
	for o, err := range c.store.List(ctx, prefix) {
		var e Entry
		if err == nil {
			e, err = c.readEntry(ctx, o.Key)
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

// Remove frees a build. The caller must have found no actor with it after reading
// the entry. It gives [blob.ErrPrecondition] if the image has been used since.
func (c *Catalog) Remove(ctx context.Context, e Entry) error {
	err := c.swapEntry(ctx, Entry{Removed: true, key: e.key, etag: e.etag})
	if errors.Is(err, blob.ErrPrecondition) {
		if now, readErr := c.readEntry(ctx, e.key); readErr != nil || now.Build == e.Build {
			return cmp.Or(readErr, err)
		}
	} else if err != nil {
		return err
	}
	return c.DeleteBuild(ctx, e.Build)
}

// DeleteBuild deletes one that no entry names.
func (c *Catalog) DeleteBuild(ctx context.Context, build string) error {
	return c.deleteBuilds(ctx, BuildPrefix(build), func(string) bool { return true })
}

// Sightings holds since when the collections of images have seen each thing unchanged, by this machine's monotonic clock.
// So no machine's wall clock decides what is old.
type Sightings map[string]time.Time

// Collect removes the images that it has seen unused for keep, and what imports and removals have left unfinished.
// Each call must get the same seen. Users must return the builds of all actors that were on record before its call.
func (c *Catalog) Collect(ctx context.Context, seen Sightings, keep time.Duration, users func(context.Context) (map[string]string, error)) error {
	all, err := c.entries(ctx, imagePrefix)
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
			err = c.touch(ctx, e)
		} else if unchangedFor(fmt.Sprint(e.Build, " ", e.Used.UnixNano())) >= keep {
			err = c.Remove(ctx, e)
		}
		if err != nil && !errors.Is(err, blob.ErrPrecondition) {
			return err
		}
	}
	err = c.deleteBuilds(ctx, format.BuildsPrefix, func(build string) bool {
		return !entered[build] && used[build] == "" && unchangedFor(build) > keep+4*ImportLimit
	})
	if err == nil {
		maps.DeleteFunc(seen, func(what string, _ time.Time) bool { return !again[what] })
	}
	return err
}

func (c *Catalog) deleteBuilds(ctx context.Context, prefix string, doomed func(build string) bool) error {
	var deletes errgroup.Group
	deletes.SetLimit(8)
	for o, err := range c.store.List(ctx, prefix) {
		if build, _, _ := strings.Cut(strings.TrimPrefix(o.Key, format.BuildsPrefix), "/"); err != nil || doomed(build) {
			deletes.Go(func() error {
				if err != nil {
					return err
				}
				return blob.Retry(ctx, 0, func(ctx context.Context) error { return c.store.Delete(ctx, o.Key) })
			})
		}
	}
	return deletes.Wait()
}

// Holder returns the name under which a tenant's images are charged. An actor's is its ID.
func Holder(tenant string) string { return imagePrefix + tenant }
