package shmem

import (
	"cmp"
	"context"
	"slices"
	"sort"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/engine/script"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
)

// A RestoredFile is an archived one that exists again, with its size and no content.
type RestoredFile struct {
	ID           FileID
	Path         string
	Offset, Size uint64
}

// An extraction is a piece of such a file.
type extraction struct {
	*RestoredFile
	page.Range
}

// Extract has init write the content of all archived files. The next cut stages only what changes.
func (t *Tracker) Extract(ctx context.Context, state *State, files []RestoredFile, init *tracee.Process, src page.Source) error {
	const batchSize = 32 << 20
	if len(files) == 0 {
		return nil
	}
	a, space := &t.archive, src.Space(state.Archive)
	a.begin()
	a.space = state.Archive
	slices.SortFunc(files, func(a, b RestoredFile) int { return cmp.Compare(a.Offset, b.Offset) })
	var all []extraction
	present := space.Present()
	for i, f := range files {
		s := &slot{Range: page.Range{Start: f.Offset, End: f.Offset + page.Ceil(f.Size)}}
		a.slots[f.ID], a.end = s, s.End
		present = present[sort.Search(len(present), func(i int) bool { return present[i].End > s.Start }):]
		for _, r := range present[:sort.Search(len(present), func(i int) bool { return present[i].Start >= s.End })] {
			for r := range pieces(page.Range{Start: max(r.Start, s.Start) - s.Start, End: min(r.End, s.End) - s.Start}) {
				all = append(all, extraction{&files[i], r})
			}
		}
	}
	buf := make([]byte, min(batchSize, len(all)*pieceSize))
	for batch := range slices.Chunk(all, batchSize/pieceSize) {
		if err := a.extract(ctx, batch, buf, init, space); err != nil {
			return err
		}
	}
	return nil
}

// extract uses a pieceSize of buf for each of a batch, which is in the order of the space.
func (a *archive) extract(ctx context.Context, batch []extraction, buf []byte, init *tracee.Process, space page.Space) error {
	var want page.Ranges
	for _, e := range batch {
		want = want.Append(page.Range{Start: e.Offset + e.Start, End: e.Offset + e.End})
	}
	if err := space.Load(ctx, want, func(p []byte, off uint64) error {
		for i := sort.Search(len(batch), func(i int) bool { return batch[i].Offset+batch[i].End > off }); len(p) > 0; i++ {
			n := copy(buf[i*pieceSize:][off-batch[i].Offset-batch[i].Start:batch[i].Len()], p)
			p, off = p[n:], off+uint64(n)
		}
		return nil
	}); err != nil {
		return err
	}
	var s script.Script
	var fd inject.ResultOf
	for i, e := range batch {
		content := buf[i*pieceSize:][:e.Len()]
		a.slots[e.ID].pieces = append(a.slots[e.ID].pieces, piece{e.Range, Hash(content)})
		if content = content[:min(e.End, e.Size)-e.Start]; i == 0 || batch[i-1].ID != e.ID {
			fd = s.Add("open a file of a tmpfs", unix.SYS_OPEN, e.Path, unix.O_WRONLY)
		}
		s.Try("write a file of a tmpfs", func(r inject.Result) error {
			if r.Err == nil && int(r.Value) < len(content) {
				return unix.ENOSPC
			}
			return r.Err
		}, unix.SYS_PWRITE64, fd, string(content), len(content), e.Start)
		if i == len(batch)-1 || batch[i+1].ID != e.ID {
			s.Add("close", unix.SYS_CLOSE, fd)
		}
	}
	_, err := s.Run(init)
	return err
}
