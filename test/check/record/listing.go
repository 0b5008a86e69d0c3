package record

import (
	"context"
	"fmt"
	"path"
	"strconv"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/test/check/history"
)

// listed is about how many entries exist at a time.
const listed = 48

func (g register) folder() string { return fmt.Sprintf("check/%s/listed/", g.r.prefix) }

func (g register) entry(n int) string { return fmt.Sprintf("%s%08d", g.folder(), n) }

// turnOver puts a new entry, and deletes an old one.
func (g register) turnOver(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	var n int
	change := func(n int, field func(*history.Entry) *history.Change, call func() error) {
		g.r.note(0, func(s history.Span) { *field(&g.r.h.Entries[n]) = history.Change{Began: s.End} })
		if call() == nil {
			g.r.note(0, func(s history.Span) { field(&g.r.h.Entries[n]).Done = s.End })
		}
	}
	g.r.note(0, func(history.Span) { n, g.r.h.Entries = len(g.r.h.Entries), append(g.r.h.Entries, history.Entry{}) })
	change(n, func(e *history.Entry) *history.Change { return &e.Put }, func() error {
		return errOf(g.store.Put(ctx, g.entry(n), []byte("listed"), blob.Condition{Absent: true}))
	})
	if n >= listed {
		change(n-listed, func(e *history.Entry) *history.Change { return &e.Delete }, func() error { return g.store.Delete(ctx, g.entry(n-listed)) })
	}
}

// list notes which entries a listing has, if it comes to its end.
func (g register) list(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	start, found := g.r.Now(), []int{}
	for object, err := range g.store.List(ctx, g.folder()) {
		if err != nil {
			return
		}
		n, err := strconv.Atoi(path.Base(object.Key))
		if err != nil {
			n = -1
		}
		found = append(found, n)
	}
	g.r.note(start, func(s history.Span) {
		g.r.h.Listings = append(g.r.h.Listings, history.Listing{Span: s, Entries: found})
	})
}

// clear deletes the entries that are left.
func (g register) clear(ctx context.Context) error {
	return blob.Retry(ctx, 0, func(ctx context.Context) error {
		for object, err := range g.store.List(ctx, g.folder()) {
			if err == nil {
				err = g.store.Delete(ctx, object.Key)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}
