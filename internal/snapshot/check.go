package snapshot

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/snapshot/blob"
)

// A Report is what [Repo.Check] found.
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

// WithHostFiles returns a repo whose checks also cover host files.
func (r *Repo) WithHostFiles(list HostFiles) *Repo {
	informed := *r
	informed.hostFiles = list
	return &informed
}

// Check reads and verifies all that a restore of any kept generation needs: its pages and host files, the pins on what it
// shares with ancestors, and the actor's image or seed. It goes on past whatever it cannot read, as long as it can read the head.
func (r *Repo) Check(ctx context.Context, id string) (Report, error) {
	metered, m := *r, &readMeter{Store: r.store}
	metered.store = m
	report, err := metered.newChecker(true).actor(ctx, id)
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

// Survey is a [Repo.Check] that only looks whether the objects exist, and gives no sizes. It fails if the store does not say.
func (r *Repo) Survey(ctx context.Context, id string) (Report, error) {
	return r.newChecker(false).actor(ctx, id)
}

// SurveyNewest is a [Repo.Survey] of only what the actor would start from.
func (r *Repo) SurveyNewest(ctx context.Context, id string) (Report, error) {
	c := r.newChecker(false)
	c.newest = true
	return c.actor(ctx, id)
}

// checkSurvival returns [blob.ErrNotFound] if a recovery of the store has lost a pack of one of h's generations.
func (r *Repo) checkSurvival(ctx context.Context, h Head, k Kept) error {
	if h.Recovery == "" {
		return nil
	}
	if _, _, err := r.newPackChecker(false).content(ctx, k.Manifest); err != nil {
		return fmt.Errorf("look for that generation after a recovery of the store: %w", err)
	}
	return nil
}

// A packChecker checks the packs of generations, and remembers what it has found, as those of one actor share most of them.
// One goroutine at a time may use it.
type packChecker struct {
	repo     *Repo
	deep     bool
	verified map[Ref]bool
	present  map[string]bool
}

// newPackChecker returns a checker that reads all bytes if it is deep, and otherwise only looks whether the packs exist.
func (r *Repo) newPackChecker(deep bool) *packChecker {
	return &packChecker{repo: r, deep: deep, verified: map[Ref]bool{}, present: map[string]bool{}}
}

// A pinChecker finds what one fork reads of its ancestors without a pin. One goroutine at a time may use it.
type pinChecker struct {
	table *Repo
	// pinned has keys that their owners are known to keep for the actor.
	pinned map[string]bool
}

// newPinChecker returns a checker that knows of no pin yet.
func (r *Repo) newPinChecker() *pinChecker { return &pinChecker{table: r, pinned: map[string]bool{}} }

// A checker is one check of one actor.
type checker struct {
	repo *Repo
	// deep has it read all bytes, and newest pass over the older generations.
	deep, newest bool

	packs *packChecker
	pins  *pinChecker
	files map[string]error
}

func (r *Repo) newChecker(deep bool) *checker {
	return &checker{repo: r, deep: deep, packs: r.newPackChecker(deep), pins: r.newPinChecker(), files: map[string]error{}}
}

func (c *checker) actor(ctx context.Context, id string) (Report, error) {
	report := Report{Problems: []string{}}
	h, err := c.repo.Head(ctx, id)
	if err != nil {
		return report, err
	}
	// note reports a problem, unless the head shows that the thing was given up and collected meanwhile.
	note := func(what string, problem error, first bool, needed func(now Head) bool) error {
		if problem == nil {
			return nil
		}
		now, err := c.repo.Head(ctx, id)
		switch {
		case err != nil || !needed(now):
			return err
		case !isDamage(problem) && !c.deep:
			return fmt.Errorf("read %s: %w", what, problem)
		case !isDamage(problem): // The store answers alike for a block that every copy has lost, and for one whose nodes are away.
			problem = fmt.Errorf("cannot be read: %w", problem)
		}
		report.Problems, report.Stuck = append(report.Problems, fmt.Sprintf("%s: %v", what, problem)), report.Stuck || first
		return nil
	}
	if err := note("image "+h.Spec.ImageID(), c.repo.checkImage(ctx, c.packs, h.Spec), true, func(now Head) bool { return now.State != Removed }); err != nil {
		return report, err
	}
	usable := len(report.Problems) == 0
	for _, k := range h.Kept {
		if c.newest && k != h.Latest() {
			continue
		}
		size, problem := c.generation(ctx, h, k)
		if problem == nil && usable {
			report.Generations++
			report.LiveBytes = size
		}
		if err := note(fmt.Sprint("generation ", k.Generation), problem, k == h.Latest(), func(now Head) bool { return now.has(k) }); err != nil {
			return report, err
		}
	}
	if h.Generation == 0 && h.Spec.Seeded {
		err = note("the copied files", c.repo.GetSeed(ctx, id, io.Discard), true, func(now Head) bool { return now.Generation == 0 && now.State != Removed })
	}
	return report, err
}

// checkImage checks the image that an actor runs on, if it has one.
func (r *Repo) checkImage(ctx context.Context, packs *packChecker, actor spec.Actor) error {
	if actor.Image == "" {
		return nil
	}
	return r.checkBuild(ctx, packs, actor.ImageBuild())
}

func (r *Repo) checkBuild(ctx context.Context, packs *packChecker, name string) error {
	build, err := r.Build(ctx, name)
	if err == nil {
		_, _, err = packs.content(ctx, build.Manifest)
	}
	return err
}

func (c *checker) generation(ctx context.Context, h Head, k Kept) (size uint64, _ error) {
	g, size, err := c.packs.content(ctx, k.Manifest)
	if err != nil {
		return 0, err
	}
	loose, err := c.pins.unpinned(ctx, h, g.manifest.reads(k.Manifest))
	if err == nil && len(loose) > 0 { // A sweep may have taken an ancestor out of the line between two reads.
		loose, err = c.pins.unpinned(ctx, h, loose)
	}
	if err != nil {
		return 0, err
	}
	if len(loose) > 0 {
		return 0, fmt.Errorf("%w: no pin keeps %s from being collected", ErrCorrupt, slices.Min(loose))
	}
	if c.repo.hostFiles == nil || len(g.State) == 0 {
		return size, nil
	}
	files, err := c.repo.hostFiles(g.State)
	if err != nil {
		return 0, fmt.Errorf("%w: %w", ErrCorrupt, err)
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

func (c *checker) hostFile(ctx context.Context, hash string) error {
	if !c.deep {
		return c.repo.findHostFile(ctx, hash)
	}
	sum := sha256.New()
	err := c.repo.GetHostFile(ctx, hash, sum)
	if err == nil && hex.EncodeToString(sum.Sum(nil)) != hash {
		err = fmt.Errorf("%w: its content has another hash", ErrCorrupt)
	}
	return err
}

// unpinned returns those of the keys that are an ancestor's, and that its collection may delete. It counts a pin that is
// passed up the line of parents, or that a key's owner has for one of that line. Others, which a recovery can leave, may end.
func (c *pinChecker) unpinned(ctx context.Context, h Head, keys []string) ([]string, error) {
	settled := func(key string) bool { return ownerOf(key) == h.ID || c.pinned[key] }
	// A pin holds while its fork needs it: the actor itself, or an ancestor whose own pins have the key.
	holders := map[string]func(key string) bool{h.ID: func(string) bool { return true }}
	for child := h; child.Parent != "" && holders[child.Parent] == nil; {
		if keys = slices.DeleteFunc(keys, settled); len(keys) == 0 {
			return nil, nil
		}
		parent, kept, err := c.readPins(ctx, child.Parent, child.ID, holders)
		if err != nil {
			return nil, err
		}
		holders[child.Parent] = func(key string) bool { return kept[key] }
		child = parent
	}
	asked := map[string]bool{}
	for _, key := range keys {
		if owner := ownerOf(key); !settled(key) && holders[owner] == nil && !asked[owner] {
			asked[owner] = true
			if _, _, err := c.readPins(ctx, owner, "", holders); err != nil {
				return nil, err
			}
		}
	}
	return slices.DeleteFunc(keys, settled), nil
}

// readPins notes which of its own keys an ancestor pins for holders. It returns its head, and all that it pins for child.
func (c *pinChecker) readPins(ctx context.Context, id, child string, holders map[string]func(string) bool) (Head, map[string]bool, error) {
	ancestor, err := c.table.read(ctx, id)
	if err != nil && !isDamage(err) {
		return Head{}, nil, err
	}
	kept := map[string]bool{}
	for _, pin := range ancestor.Pins {
		needs := holders[pin.Child]
		if needs == nil {
			continue
		}
		m, err := c.table.manifest(ctx, pin.Manifest)
		if err != nil && !isDamage(err) {
			return Head{}, nil, err
		}
		for _, key := range pin.reads(m.reads(pin.Manifest)) {
			if needs(key) {
				kept[key], c.pinned[key] = kept[key] || pin.Child == child, c.pinned[key] || ownerOf(key) == id
			}
		}
	}
	ancestor.ID = id // A damaged head has none.
	return ancestor.Head, kept, nil
}

// content checks the packs of a generation. Unless the check is deep, what it returns has no index and no size.
func (c *packChecker) content(ctx context.Context, ref Ref) (g *Generation, size uint64, err error) {
	if c.deep {
		if g, err = c.repo.Open(ctx, ref); err == nil {
			size, err = c.readPages(ctx, g)
		}
		return g, size, err
	}
	g = &Generation{}
	if g.manifest, err = c.repo.manifest(ctx, ref); err != nil {
		return nil, 0, err
	}
	keys := slices.DeleteFunc(g.manifest.reads(ref), func(key string) bool { return c.present[key] })
	missing, err := c.repo.missing(ctx, keys)
	if err != nil {
		return nil, 0, err
	}
	for _, key := range keys {
		c.present[key] = !missing[key]
	}
	if len(missing) > 0 {
		return nil, 0, fmt.Errorf("%s: %w", slices.Min(slices.Collect(maps.Keys(missing))), blob.ErrNotFound)
	}
	return g, 0, c.repo.record(ctx, g.manifest.State, &g.State)
}

// Lost reports whether a read has failed because stored bytes are missing or altered, which trying again cannot mend.
func Lost(err error) bool { return errors.Is(err, ErrCorrupt) || errors.Is(err, blob.ErrNotFound) }

// isDamage tells what is wrong with stored data from a store that cannot be asked.
func isDamage(err error) bool {
	return Lost(err) || errors.Is(err, ErrNotFound)
}

// readPages reads the frames of a generation that are not yet verified, and returns its size.
func (c *packChecker) readPages(ctx context.Context, g *Generation) (size uint64, _ error) {
	for name, s := range g.index {
		var unseen extents
		for _, e := range s {
			if !e.frame.stored() {
				continue
			}
			if _, listed := g.manifest.Packs[e.frame.Key]; !listed {
				return 0, fmt.Errorf("%w: the manifest lacks %s", ErrCorrupt, e.frame.Key)
			}
			if !isPatches(name) {
				size += e.Len()
			}
			if !c.verified[e.frame.Ref] {
				unseen = append(unseen, e)
			}
		}
		load := space{c.repo, unseen}.Load
		if patched, ok := strings.CutPrefix(name, patchPrefix); ok {
			load = g.Space(patched).Load // Each patch must also fit its page.
		}
		if err := load(ctx, unseen.ranges(), func([]byte, uint64) error { return nil }); err != nil {
			return 0, err
		}
		for _, e := range unseen {
			c.verified[e.frame.Ref] = true
		}
	}
	return size, nil
}
