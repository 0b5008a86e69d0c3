package snapshot

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/stet-run/stet/internal/snapshot/blob"
)

// A Report is what [Repo.Check] found.
type Report struct {
	// Generations counts the kept generations that are whole.
	Generations int `json:"generations"`
	// LiveBytes is the size of the newest generation's pages, before compression.
	LiveBytes uint64 `json:"live_bytes"`
	// StoredBytes is the size of all the actor's objects.
	StoredBytes uint64 `json:"stored_bytes"`
	// Problems has one line for each generation or image that is damaged or missing.
	Problems []string `json:"problems"`
}

// Check reads and verifies every page of every kept generation of an actor, and of its image.
func (r *Repo) Check(ctx context.Context, id string) (Report, error) {
	report := Report{Problems: []string{}}
	h, err := r.Head(ctx, id)
	if err != nil {
		return report, err
	}
	verified := map[Ref]bool{}
	for _, k := range h.Kept {
		size, problem := r.checkGeneration(ctx, k.Manifest, verified)
		if problem == nil {
			report.Generations++
			report.LiveBytes = size
			continue
		}
		now, err := r.Head(ctx, id)
		if err != nil {
			return report, err
		}
		if !now.has(k) { // It was retired and collected meanwhile.
			continue
		}
		if !isDamage(problem) {
			return report, fmt.Errorf("read generation %d: %w", k.Generation, problem)
		}
		report.Problems = append(report.Problems, fmt.Sprintf("generation %d: %v", k.Generation, problem))
	}
	if h.Spec.Image != "" {
		m, problem := r.Build(ctx, h.Spec.ImageBuild())
		if problem == nil {
			_, problem = r.checkGeneration(ctx, m.Manifest, verified)
		}
		if problem != nil && !isDamage(problem) {
			return report, fmt.Errorf("read image %s: %w", h.Spec.ImageID(), problem)
		}
		if problem != nil {
			report.Problems = append(report.Problems, fmt.Sprintf("image %s: %v", h.Spec.ImageID(), problem))
		}
	}
	for o, err := range r.store.List(ctx, dataPrefix(id)) {
		if err != nil {
			return report, err
		}
		report.StoredBytes += uint64(o.Size)
	}
	return report, nil
}

// isDamage tells what is wrong with stored data from a store that cannot be asked.
func isDamage(err error) bool {
	return errors.Is(err, ErrCorrupt) || errors.Is(err, ErrNotFound) || errors.Is(err, blob.ErrNotFound)
}

// checkGeneration reads the frames of a generation that are not yet verified, and returns its size.
func (r *Repo) checkGeneration(ctx context.Context, ref Ref, verified map[Ref]bool) (size uint64, err error) {
	g, err := r.Open(ctx, ref)
	if err != nil {
		return 0, err
	}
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
			if !verified[e.frame.Ref] {
				unseen = append(unseen, e)
			}
		}
		load := space{r, unseen}.Load
		if patched, ok := strings.CutPrefix(name, patchPrefix); ok {
			load = g.Space(patched).Load // Each patch must also fit its page.
		}
		if err := load(ctx, unseen.ranges(), func([]byte, uint64) error { return nil }); err != nil {
			return 0, err
		}
		for _, e := range unseen {
			verified[e.frame.Ref] = true
		}
	}
	return size, nil
}
