package fsck

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/snapshot/images"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

// A Report is what [Checker.Check] found.
type Report struct {
	// Generations counts the kept generations that are whole.
	Generations int `json:"generations"`
	// LiveBytes is the size of the newest generation's pages, before compression.
	LiveBytes uint64 `json:"live_bytes"`
	// ReadBytes is how much the check has read from the store.
	ReadBytes uint64 `json:"read_bytes"`
	// Problems has one line for each generation, seed or image that would not restore.
	Problems []string `json:"problems"`
	// Stuck says that one of them concerns what the actor would start from.
	Stuck bool `json:"-"`
}

// HostFiles returns the paths, by their hashes, of the host files that a generation's state needs.
type HostFiles func(state []byte) (map[string]string, error)

// A Checker checks the actors in one bucket. Goroutines may share it.
type Checker struct {
	packs     *packstore.Store
	heads     *heads.Table
	images    *images.Catalog
	hostFiles HostFiles
}

// New returns a checker of what is in packs. It passes over host files if hostFiles is nil.
func New(packs *packstore.Store, hostFiles HostFiles) *Checker {
	return &Checker{packs: packs, heads: heads.New(packs), images: images.New(packs), hostFiles: hostFiles}
}

// Check reads and verifies all that a restore of any kept generation needs: its pages and host files, the pins on what it
// shares with ancestors, and the actor's image or seed. It goes on past whatever it cannot read, as long as it can read the head.
func (k *Checker) Check(ctx context.Context, id string) (Report, error) {
	m := &readMeter{Store: k.packs.Bucket()}
	report, err := New(packstore.New(m).WithKeys(k.packs.Keys()), k.hostFiles).newCheck(true).actor(ctx, id)
	report.ReadBytes = m.bytes.Load()
	return report, err
}

// A readMeter counts the bytes that are read from a store.
type readMeter struct {
	blob.Store
	bytes atomic.Uint64
}

func (m *readMeter) Get(ctx context.Context, key string) ([]byte, string, error) {
	data, etag, err := m.Store.Get(ctx, key)
	m.bytes.Add(uint64(len(data)))
	return data, etag, err
}

func (m *readMeter) ReadAt(ctx context.Context, key string, p []byte, off int64) error {
	err := m.Store.ReadAt(ctx, key, p, off)
	if err == nil {
		m.bytes.Add(uint64(len(p)))
	}
	return err
}

// Survey is a [Checker.Check] that only looks whether the objects exist, and gives no sizes. It fails if the store does not say.
func (k *Checker) Survey(ctx context.Context, id string) (Report, error) {
	return k.newCheck(false).actor(ctx, id)
}

// SurveyOne is a [Checker.Survey] of only what a start from one generation needs.
func (k *Checker) SurveyOne(ctx context.Context, id string, generation uint64) (Report, error) {
	c := k.newCheck(false)
	c.only = generation
	return c.actor(ctx, id)
}

// A check is one check of one actor.
type check struct {
	parts *Checker
	// deep has it read all bytes.
	deep bool
	// only, unless zero, is the one generation to check.
	only uint64

	packs *packstore.Checker
	pins  *heads.PinChecker
	files map[string]error
}

func (k *Checker) newCheck(deep bool) *check {
	return &check{parts: k, deep: deep, pins: k.heads.NewPinChecker(), files: map[string]error{}}
}

func (c *check) actor(ctx context.Context, id string) (Report, error) {
	report := Report{Problems: []string{}}
	h, err := c.parts.heads.Get(ctx, id)
	if err != nil {
		return report, err
	} else if h.Locked() != nil {
		return Report{Problems: []string{h.Locked().Error()}, Stuck: true}, nil
	}
	packs := c.parts.packs.WithRing(h.Ring)
	c.packs = packs.NewChecker(c.deep)
	// note reports a problem, unless the head shows that the thing was given up and collected meanwhile.
	note := func(what string, problem error, first bool, needed func(now heads.Head) bool) error {
		if problem == nil {
			return nil
		}
		now, err := c.parts.heads.Get(ctx, id)
		switch {
		case err != nil || !needed(now):
			return err
		case !heads.IsDamage(problem) && !c.deep:
			return fmt.Errorf("read %s: %w", what, problem)
		case !heads.IsDamage(problem): // The store answers alike for a block that every copy has lost, and for one whose nodes are away.
			problem = fmt.Errorf("cannot be read: %w", problem)
		}
		report.Problems, report.Stuck = append(report.Problems, fmt.Sprintf("%s: %v", what, problem)), report.Stuck || first
		return nil
	}
	if err := note("image "+h.Spec.ImageID(), c.parts.images.Check(ctx, c.packs, h.Spec, h.Ring), true, func(now heads.Head) bool { return now.State != heads.Removed }); err != nil {
		return report, err
	}
	usable := len(report.Problems) == 0
	for _, k := range h.Kept {
		if c.only != 0 && k.Generation != c.only {
			continue
		}
		size, problem := c.generation(ctx, h, k)
		if problem == nil && usable {
			report.Generations++
			report.LiveBytes = size
		}
		if err := note(fmt.Sprint("generation ", k.Generation), problem, k == h.Latest(), func(now heads.Head) bool { return now.Has(k) }); err != nil {
			return report, err
		}
	}
	if h.Generation == 0 && h.Spec.Seeded {
		err = note("the copied files", packs.GetSeed(ctx, id, io.Discard), true, func(now heads.Head) bool { return now.Generation == 0 && now.State != heads.Removed })
	}
	return report, err
}

func (c *check) generation(ctx context.Context, h heads.Head, k heads.Kept) (size uint64, _ error) {
	g, size, err := c.packs.Check(ctx, k.Manifest)
	if err != nil {
		return 0, err
	}
	loose, err := c.pins.Unpinned(ctx, h, g.Manifest.Reads(k.Manifest))
	if err == nil && len(loose) > 0 { // A sweep may have taken an ancestor out of the line between two reads.
		loose, err = c.pins.Unpinned(ctx, h, loose)
	}
	if err != nil {
		return 0, err
	}
	if len(loose) > 0 {
		return 0, fmt.Errorf("%w: no pin keeps %s from being collected", format.ErrCorrupt, slices.Min(loose))
	}
	if c.parts.hostFiles == nil || len(g.State) == 0 {
		return size, nil
	}
	files, err := c.parts.hostFiles(g.State)
	if err != nil {
		return 0, fmt.Errorf("%w: %w", format.ErrCorrupt, err)
	}
	for _, hash := range slices.Sorted(maps.Keys(files)) {
		if _, seen := c.files[hash]; !seen {
			c.files[hash] = c.hostFile(ctx, hash)
		}
		if err := c.files[hash]; err != nil {
			return 0, fmt.Errorf("host file %s: %w", files[hash], err)
		}
	}
	return size, nil
}

func (c *check) hostFile(ctx context.Context, hash string) error {
	if !c.deep {
		return c.parts.packs.FindHostFile(ctx, hash)
	}
	sum := sha256.New()
	err := c.parts.packs.GetHostFile(ctx, hash, sum)
	if err == nil && hex.EncodeToString(sum.Sum(nil)) != hash {
		err = fmt.Errorf("%w: its content has another hash", format.ErrCorrupt)
	}
	return err
}
