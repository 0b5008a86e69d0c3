package sockets

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/base/page"
)

// OutputSpace has the output of the streams in State.Spilled, in their order, each from the start of a page.
const OutputSpace = "net/output"

// outputInState is how much of the streams' output a state holds. Version 5, which resets those that are spilled, saved no more.
const outputInState = 128 << 20

// Spill moves the streams for whose output the state has no room to Spilled, and has write put that output into [OutputSpace].
func (s *State) Spill(write func(off uint64, p []byte) error) error {
	room, off, moved := outputInState, uint64(0), map[uint64]bool{}
	for _, t := range s.Relayed {
		if !t.relayed() {
			continue
		} else if len(t.Inbound) <= room {
			room -= len(t.Inbound)
			continue
		}
		if err := write(off, t.Inbound); err != nil {
			return fmt.Errorf("save the bytes for %v: %w", t.Local, err)
		}
		off, t.Inbound = off+page.Ceil(uint64(t.Delivered)), nil
		moved[t.ID], moved[t.Peer] = true, true
	}
	s.Relayed = slices.DeleteFunc(s.Relayed, func(t *TCP) bool {
		if moved[t.ID] {
			s.Spilled = append(s.Spilled, t)
		}
		return moved[t.ID]
	})
	return nil
}

// Unspill undoes Spill.
func (s *State) Unspill(ctx context.Context, src page.Source) error {
	if s == nil || len(s.Spilled) == 0 {
		return nil
	}
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(page.Width(ctx, 16))
	space, next := src.Space(OutputSpace), uint64(0)
	for _, t := range s.Spilled {
		if off := next; t.relayed() {
			t.Inbound, next = make([]byte, t.Delivered), off+page.Ceil(uint64(t.Delivered))
			reads.Go(func() error { return space.Read(ctx, t.Inbound, off) })
		}
	}
	if err := reads.Wait(); err != nil {
		return fmt.Errorf("read the bytes that connections had yet to send: %w", err)
	} else if size := space.Present().Len(); size != next {
		return fmt.Errorf("%w: %s has %d of %d bytes", ErrRelayed, OutputSpace, size, next)
	}
	s.Relayed, s.Spilled = append(s.Relayed, s.Spilled...), nil
	return nil
}
