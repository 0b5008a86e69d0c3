package actor

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/stet-run/stet/internal/base/retry"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/host/volume"
	"github.com/stet-run/stet/internal/node/capacity"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/keyring"
)

const (
	// A node keeps its copy of an image for keepImage after the last actor has left it.
	keepImage = 10 * time.Minute
	// stockedFile exists in a copy that is whole.
	stockedFile = "stocked"
)

// An imageCache is the node's copies of images and of forks' parents, each a cache of blocks that all its actors read.
type imageCache struct {
	dir    string
	repo   *snapshot.Repo
	ledger *capacity.Ledger

	mu     sync.Mutex
	copies map[string]*imageCopy // by build, or by [record.parentCopy]
}

type imageCopy struct {
	claim  *capacity.Claim
	users  int
	expiry *time.Timer
	// kept ends when the copy is dropped, and so does its fetching, if that has begun.
	kept     context.Context
	drop     context.CancelFunc
	stocking bool
	// optional says that its users can do without it. GiveUp removes it, if so or if it has none.
	optional bool
	giveUp   func()
}

func openImageCache(dir string, repo *snapshot.Repo, ledger *capacity.Ledger) (*imageCache, error) {
	c := &imageCache{dir: dir, repo: repo, ledger: ledger, copies: map[string]*imageCopy{}}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	left, err := os.ReadDir(dir)
	for _, entry := range left {
		c.copyLocked(entry.Name())
	}
	return c, err
}

func (c *imageCache) cache(build string) string { return filepath.Join(c.dir, filepath.Base(build)) }

func (c *imageCache) copyLocked(build string) *imageCopy {
	if c.copies[build] == nil {
		m := &imageCopy{}
		m.kept, m.drop = context.WithCancel(context.Background())
		remove := func(forRoom bool) {
			c.mu.Lock()
			defer c.mu.Unlock()
			if c.copies[build] == m && (m.users == 0 || forRoom && m.optional) {
				delete(c.copies, build)
				m.drop()
				m.claim.Remove()
			}
		}
		m.giveUp = func() { remove(true) }
		m.claim = c.ledger.Claim(c.cache(build), capacity.UnusedImage, m.giveUp)
		m.expiry = time.AfterFunc(keepImage, func() { remove(false) })
		c.copies[build] = m
	}
	return c.copies[build]
}

// A locator returns the manifest of the blocks that a copy is for.
type locator = func(context.Context) (format.Ref, error)

// A want is for a copy of a build.
type want struct {
	build  string
	ring   *keyring.Ring
	locate locator
	// optional, if positive, is the size of a copy that may be given up for its room. It is not made where it would not fit.
	optional int64
}

// hold keeps a copy until ctx ends, and fetches all of it in the background. Kept ends if the copy goes before that.
func (c *imageCache) hold(ctx context.Context, w want) (kept context.Context, _ error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	m, kind := c.copyLocked(w.build), capacity.Needed
	if m.optional = w.optional > 0; m.optional {
		kind = capacity.Busy
	}
	if m.optional && !m.stocking && m.claim.Room(kind) < w.optional {
		kept, never := context.WithCancel(ctx)
		never()
		return kept, nil
	}
	m.users++
	m.claim.Reserve(kind, w.optional)
	context.AfterFunc(ctx, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if m.users--; m.users == 0 {
			m.claim.Reserve(capacity.UnusedImage, 0)
		}
		m.expiry.Reset(keepImage)
	})
	if !m.stocking {
		m.stocking = true
		go c.stock(m, w)
	}
	return m.kept, os.MkdirAll(c.cache(w.build), 0o700)
}

// stock makes the actors on a build independent of the store. It lets their first reads go ahead.
func (c *imageCache) stock(m *imageCopy, w want) {
	ctx, build := m.kept, w.build
	stocked := filepath.Join(c.cache(build), stockedFile)
	_ = timers.Sleep(ctx, time.Second)
	_ = retry.Do(ctx, 2*time.Second, time.Minute, func() error { // It fails only when nobody needs the build.
		if _, err := os.Stat(stocked); err == nil || ctx.Err() != nil {
			return nil
		}
		manifest, err := w.locate(ctx)
		if err == nil {
			err = c.repo.Packs.WithCache(c.cache(build)).WithRing(w.ring).StockSpace(ctx, manifest, volume.Space)
		}
		if err == nil {
			err = os.WriteFile(stocked, nil, 0o600)
		}
		if errors.Is(err, syscall.ENOSPC) { // Half a copy would keep its users waiting for the store for good.
			m.giveUp()
		}
		if err != nil && ctx.Err() == nil {
			slog.Warn("cannot fetch all of an image", "build", build, "error", err)
		}
		return err
	})
}

// holdImage keeps the actor's image, if it has one, on the node while the instance lasts.
func (in builder) holdImage() error {
	if in.record.Spec.Image == "" {
		return nil
	}
	images, build, ring := in.host.repo.Images, in.record.Spec.ImageBuild(), in.record.Ring
	_, err := in.host.images.hold(in.ctx, want{build: build, ring: ring, locate: func(ctx context.Context) (format.Ref, error) {
		m, err := images.WithRing(ring).Build(ctx, build)
		return m.Manifest, err
	}})
	return err
}

// parentCopy names the copy that the forks of one generation share.
func (r *record) parentCopy() string {
	return fmt.Sprintf("fork-%x", sha256.Sum256(fmt.Append(nil, r.Manifest.Key, " ", r.Manifest.Offset)))
}

// holdParent keeps the blocks that a fork shares, if any, on the node for as long as its volume may ask for them.
// The disk has set room aside for the volume alone. So the copy gives way like any other, and the volume then loads from the store.
func (in builder) holdParent() error {
	if !in.record.SharesFiles {
		return nil
	}
	ctx, release := context.WithCancel(in.ctx)
	go func() {
		defer release()
		in.volume.AwaitLocal(ctx)
	}()
	manifest := in.record.Manifest
	kept, err := in.host.images.hold(ctx, want{
		build: in.record.parentCopy(), ring: in.record.Ring, optional: max(in.record.Files, 1),
		locate: func(context.Context) (format.Ref, error) { return manifest, nil },
	})
	stop := context.AfterFunc(kept, func() { _ = in.volume.Hurry(ctx) }) // It fails only as the instance ends.
	context.AfterFunc(ctx, func() { stop() })
	return err
}

// useImage puts the actor's image under its volume, which grows to have the actor's disk free.
func (in builder) useImage(ctx context.Context, disk *volume.Config) error {
	actor := in.record.Spec
	m, err := in.host.repo.Images.WithRing(in.record.Ring).Build(ctx, actor.ImageBuild())
	if err = errors.Join(err, in.holdImage()); err != nil {
		return fmt.Errorf("open image %s: %w", actor.ImageID(), err)
	}
	if in.record.Image = m.Config; actor.Seeded {
		in.record.Image.Dir = workDir
	}
	in.record.ImageSize, in.record.ImageManifest = m.Size, m.Manifest
	disk.Size = min(max(m.DiskSize, m.Size+actor.Disk), volume.MaxSize)
	disk.Grow = in.record.Manifest == format.Ref{}
	return nil
}
