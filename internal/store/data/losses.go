package data

import (
	"context"
	"errors"
	"io"
	"maps"
	"strings"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/member"
)

// This file tells the cluster which of its objects no node can supply in full, as [format.LostPrefix] describes.
// It deletes none of them: their other blocks stay readable, and a disk may come back. Only an operator's recovery does.

const (
	// reportAgain is how long a node trusts that its report of a lost blob stands.
	reportAgain = time.Minute
	// The notes of losses are reviewed every reviewEvery, in one part in reviewShare of the time at most.
	reviewEvery, reviewShare = 2 * time.Second, 20
)

// reports has the blobs that this node has lately reported as lost.
type reports struct {
	mu    sync.Mutex
	since time.Time
	blobs map[catalog.Ticket]bool
}

func (r *reports) has(blob catalog.Ticket) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.blobs[blob] && time.Since(r.since) < reportAgain
}

func (r *reports) add(blob catalog.Ticket) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.since) >= reportAgain {
		r.since, r.blobs = time.Now(), map[catalog.Ticket]bool{}
	}
	r.blobs[blob] = true
}

// ReportLostCopies reports the objects of a local group that hold any of some blobs, which no node could supply.
func (svc *Service) ReportLostCopies(ctx context.Context, group int, blobs map[catalog.Ticket]bool) error {
	if maps.DeleteFunc(blobs, func(blob catalog.Ticket, _ bool) bool { return svc.reports.has(blob) }); len(blobs) == 0 {
		return nil
	}
	keys := map[catalog.Ticket]string{}
	read, cancel := context.WithTimeout(ctx, member.AskTimeout)
	defer cancel()
	err := svc.local.Host.Read(read, group, func(v catalog.View) error { // A replica that lags looks for blobs that have been deleted.
		return v.Objects(func(key string, o catalog.Object) {
			for _, e := range o.Extents {
				if blobs[e.Blob] {
					keys[e.Blob] = key
				}
			}
		})
	})
	for blob, key := range keys {
		if err == nil {
			err = svc.ReportLost(ctx, key, blob)
		}
	}
	return err
}

// ReportLost implements [shards.Catalog]. The note comes before the notice, so that whoever sees the one finds the other.
func (svc *Service) ReportLost(ctx context.Context, key string, blob catalog.Ticket) error {
	if svc.reports.has(blob) {
		return nil
	}
	svc.local.Log.Error("no node has all of an object: bring back a disk that had it, or run 'stet node recover'", "key", key[1:])
	if name, ours := strings.CutPrefix(key, svc.OwnKey("")); ours {
		for _, name := range []string{format.LostPrefix + name, format.LossesKey} {
			if err := svc.putNotice(ctx, name); err != nil {
				return err
			}
		}
		svc.alertAll(ctx)
	}
	svc.reports.add(blob)
	return nil
}

// AlertPath is where a node serves [Service.ServeAlert].
const AlertPath = "/peer/alert"

// alertAll tells every node that there is a new notice. The clients of one that misses that find it at their next poll.
func (svc *Service) alertAll(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, FirstTry)
	defer cancel()
	svc.alerts.Add(1)
	var calls sync.WaitGroup
	for _, m := range svc.view.Roster().Members {
		if m.ID != svc.local.Self.ID && !m.Away {
			calls.Go(func() { _ = svc.local.Mesh.Call(ctx, m.ID, AlertPath, struct{}{}, nil, &struct{}{}) })
		}
	}
	calls.Wait()
}

// ServeAlert has the next answer on each of the node's commit streams tell of a new notice.
func (svc *Service) ServeAlert(context.Context, struct{}) (struct{}, error) {
	svc.alerts.Add(1)
	return struct{}{}, nil
}

// Alerts implements s3.Backend.
func (svc *Service) Alerts() uint64 { return svc.alerts.Load() }

// putNotice gives an object a content that it has never had.
func (svc *Service) putNotice(ctx context.Context, name string) error {
	return svc.PutWord(ctx, name, format.NewID())
}

// PutWord sets a tiny object of the cluster's own bucket. A full store takes it too.
func (svc *Service) PutWord(ctx context.Context, name, word string) error {
	o := catalog.Object{Size: int64(len(word)), ETag: format.NewID(), Modified: time.Now().UnixMilli(), Inline: []byte(word)}
	return svc.Do(ctx, catalog.Command{Op: catalog.Put, Key: svc.OwnKey(name), Object: o})
}

// ReviewLosses withdraws the notes of objects that are gone or whole again, until the node stops. One node at a time does the work.
func (svc *Service) ReviewLosses() {
	ctx, notice := svc.local.Ctx, svc.OwnKey(format.LossesKey)
	for rest := reviewEvery; timers.Sleep(ctx, rest) == nil; {
		began := time.Now()
		if _, found := svc.Peek(notice); found && svc.local.Host.Report(svc.view.GroupOf(notice)).Leads() {
			if err := svc.reviewLosses(ctx, notice); err != nil && ctx.Err() == nil {
				svc.local.Log.Warn("cannot review the lost objects", "err", err)
			}
		}
		rest = max(reviewEvery, min(reviewShare*time.Since(began), reportAgain))
	}
}

func (svc *Service) reviewLosses(ctx context.Context, notice string) error {
	tag, err := svc.Tag(ctx, notice) // First, so that a note which the listing misses has a later notice.
	if err != nil || tag == "" {
		return err
	}
	var left, withdrawn int
	notes := catalog.Query{Prefix: svc.OwnKey(format.LostPrefix), Limit: 1000}
	for page := (catalog.Page{More: true}); page.More; {
		if page, err = svc.List(ctx, notes); err != nil {
			return err
		}
		for _, note := range page.Entries {
			notes.After = note.Key
			if svc.unreadable(ctx, svc.OwnKey(strings.TrimPrefix(note.Key, notes.Prefix))) {
				left++
				continue
			}
			withdrawn++
			if err := svc.withdraw(ctx, note.Key, note.ETag); err != nil {
				return err
			}
		}
	}
	switch {
	case left == 0:
		return svc.withdraw(ctx, notice, tag)
	case withdrawn > 0:
		return svc.putNotice(ctx, format.LossesKey)
	}
	return nil
}

// unreadable reports whether an object may exist, and cannot be read to its end.
func (svc *Service) unreadable(ctx context.Context, key string) bool {
	o, err := svc.Get(ctx, key)
	if err != nil {
		return !errors.Is(err, catalog.ErrNotFound)
	}
	return svc.Read(ctx, key, o, 0, o.Size, io.Discard) != nil
}

// withdraw deletes a note or the notice, unless it has been put anew.
func (svc *Service) withdraw(ctx context.Context, key, tag string) error {
	err := svc.Do(ctx, catalog.Command{Op: catalog.Delete, Key: key, Condition: catalog.Condition{ETag: tag}})
	if errors.Is(err, catalog.ErrPrecondition) || errors.Is(err, catalog.ErrNotFound) {
		return nil
	}
	return err
}
