package replicator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/stet-run/stet/internal/store/blobdir"
	"github.com/stet-run/stet/internal/store/buffer"
	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/roster"
)

// MaxBlob is the size of the largest blob. An object that is larger has several.
const MaxBlob = 16 << 20

const (
	writePath   = "/peer/blob/write"
	discardPath = "/peer/blob/discard"

	maxReceives = 1024
	// queueTime is how long an upload may wait for memory.
	queueTime = time.Second
	// stragglerTime is how long an upload that has enough copies waits for the rest, or a third of that if it is small.
	stragglerTime = 750 * time.Millisecond
	// glanceEvery is how often it looks meanwhile whether their nodes are quiet.
	glanceEvery  = 10 * time.Millisecond
	writeTimeout = time.Minute
)

// Borrow returns the memory for an upload.
func (k *Keeper) Borrow(ctx context.Context, size int64) (p []byte, release func(), err error) {
	room := buffer.Room(size)
	if !k.memory.TryAcquire(room) {
		ctx, cancel := context.WithTimeout(ctx, queueTime)
		defer cancel()
		if k.memory.Acquire(ctx, room) != nil {
			return nil, nil, catalog.ErrBusy
		}
	}
	p, put := buffer.Get(size)
	return p, func() {
		put()
		k.memory.Release(room)
	}, nil
}

// Terms say how much of the nodes' room an upload may take.
type Terms struct {
	// Spare has the room that each must keep.
	Spare map[roster.NodeID]int64
	// Swap lets a large blob into the reserve, as a [blobdir.Swap].
	Swap bool
}

type outcome struct {
	replica uint64
	err     error
}

// Write passes on a new blob of 1 to [MaxBlob] bytes as it comes from body, and returns the replicas
// that have synced it: all that answer, and unless it fails, [catalog.MinCopies] at least.
//
// It fails with [catalog.ErrSpokenFor] if any node would be left with less room than the terms give for it. The other two
// could each have taken different uploads, and that one would have to hold them all in the end.
func (k *Keeper) Write(ctx context.Context, group int, e catalog.Extent, body io.Reader, terms Terms) (holders []uint64, err error) {
	var failures []error
	defer func() {
		if errors.Is(errors.Join(failures...), catalog.ErrSpokenFor) {
			err = catalog.ErrSpokenFor
		}
	}()
	record, release, err := k.Borrow(ctx, blobdir.HeaderSize+blobdir.Framed(e.Size))
	if err != nil {
		return nil, err
	}
	// A hung disk cannot be interrupted, so a batch that has left may outlive this call. No other copy keeps the memory.
	var users atomic.Int64
	users.Store(1)
	leave := func() {
		if users.Add(-1) == 0 {
			release()
		}
	}
	defer leave()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var targets []uint64
	var outcomes chan outcome
	start := func(copyTo func(args writeArgs, done func(error))) {
		targets = k.Targets(group)
		outcomes = make(chan outcome, len(targets))
		for _, replica := range targets {
			copyTo(writeArgs{group, replica, e, terms.Spare[roster.NodeOf(replica)], terms.Swap}, func(err error) { outcomes <- outcome{replica, err} })
		}
	}
	straggler := stragglerTime
	if frames := record[blobdir.HeaderSize:]; e.Size < blobdir.Small && len(terms.Spare) == 0 { // A batch is stored whole or not at all.
		straggler /= 3
		if err = blobdir.Fill(frames, e.Blob, 0, body); err == nil {
			start(func(args writeArgs, done func(error)) {
				users.Add(1)
				k.post(smallCopy{args, ctx, record, func(err error) { leave(); done(err) }})
			})
		}
		defer func() {
			if cancel(); users.Load() > 1 {
				k.outboxes.purge()
			}
		}()
	} else {
		in := newInflow(frames)
		defer in.end()
		err = in.fill(e.Blob, body, func() {
			start(func(args writeArgs, done func(error)) {
				frames := in.reader()
				k.wg.Go(func() { done(k.copyTo(ctx, args, frames)) })
			})
		})
	}
	if err != nil {
		return nil, err
	}
	defer time.AfterFunc(writeTimeout, cancel).Stop()
	var patience, glance <-chan time.Time
	review := time.NewTicker(stragglerTime)
	defer review.Stop()
	for len(targets) > 0 {
		select {
		case <-review.C:
			if k.betterElsewhere(group, len(holders), targets) {
				return holders, unavailable("a disk is stuck", failures)
			}
		case o := <-outcomes:
			targets = slices.DeleteFunc(targets, func(replica uint64) bool { return replica == o.replica })
			if o.err != nil {
				failures = append(failures, o.err)
			} else if holders = append(holders, o.replica); len(holders) == catalog.MinCopies {
				patience, glance = time.After(straggler), time.Tick(glanceEvery)
			}
		case <-glance:
			if !slices.ContainsFunc(targets, func(replica uint64) bool { return !k.Host.Quiet(roster.NodeOf(replica)) }) {
				return holders, nil
			}
		case <-patience:
			return holders, nil
		case <-ctx.Done():
			return holders, catalog.ErrUnavailable
		}
	}
	if len(holders) >= catalog.MinCopies {
		return holders, nil
	}
	for _, code := range []catalog.Code{catalog.ErrFull, catalog.ErrBusy} {
		if errors.Is(errors.Join(failures...), code) {
			return holders, code
		}
	}
	return holders, unavailable("too few copies were written", failures)
}

// Targets returns the replicas that answer and whose disks work, unless those are too few.
// An arbiter stands in for one that does not, so that the copies lie in two zones.
func (k *Keeper) Targets(group int) []uint64 {
	targets := k.Store.Seats(group).All()
	for _, unfit := range []func(uint64) bool{k.silent, k.stuck} {
		if fit := slices.DeleteFunc(slices.Clone(targets), unfit); len(fit) >= catalog.MinCopies {
			targets = fit
		}
	}
	arbiter := k.Store.Arbiter(group)
	if others := slices.DeleteFunc(slices.Clone(targets), func(id uint64) bool { return roster.NodeOf(id) == arbiter }); len(others) >= roster.Copies {
		return others
	}
	return targets
}

// betterElsewhere reports whether an upload waits for a stuck disk, which another attempt could do without.
func (k *Keeper) betterElsewhere(group, copies int, pending []uint64) bool {
	sound := func(replicas []uint64) int { return len(slices.DeleteFunc(slices.Clone(replicas), k.stuck)) }
	return copies+sound(pending) < catalog.MinCopies && slices.ContainsFunc(pending, k.stuck) &&
		sound(slices.DeleteFunc(k.Targets(group), k.silent)) >= catalog.MinCopies
}

func unavailable(what string, failures []error) error {
	return fmt.Errorf("%w: %s: %q", catalog.ErrUnavailable, what, failures)
}

func (k *Keeper) silent(replica uint64) bool { return !k.Mesh.Alive(roster.NodeOf(replica)) }

func (k *Keeper) stuck(replica uint64) bool { return k.Store.Stuck(roster.NodeOf(replica)) }

type writeArgs struct {
	Group   int
	Replica uint64
	Extent  catalog.Extent
	// Leave is the room that must stay once the node has all its copies.
	Leave int64 `cbor:",omitempty"`
	Swap  bool  `cbor:",omitempty"`
}

func (k *Keeper) copyTo(ctx context.Context, args writeArgs, frames *io.SectionReader) error {
	node := roster.NodeOf(args.Replica)
	if node == k.Node {
		return k.keep(args, frames)
	}
	ctx, cancel := k.Mesh.Watch(ctx, node)
	defer cancel()
	return k.Mesh.Call(ctx, node, writePath, args, frames, nil)
}

func (k *Keeper) serveWrite(r *http.Request, args writeArgs, _ io.Writer) error {
	return k.keep(args, r.Body)
}

func (k *Keeper) keep(args writeArgs, frames io.Reader) error {
	if k.Host.Replica(args.Group) != args.Replica {
		return fmt.Errorf("no such replica of group %d", args.Group)
	}
	if !k.receives.TryAcquire(1) {
		return catalog.ErrBusy
	}
	defer k.receives.Release(1)
	span, why := blobdir.Whole(args.Extent), blobdir.Upload
	if args.Swap {
		why = blobdir.Swap
	}
	if args.Leave > 0 {
		why.Leave = args.Leave + k.Due()
	}
	why = k.purpose(args.Group, why)
	return k.BlobDir.Write(args.Group, args.Extent, why, func(emit func([]byte) error) error { return span.Verify(frames, emit) })
}

// Discard deletes, where it can, the copies of a blob that was never proposed.
// What it misses, an audit collects later.
func (k *Keeper) Discard(ctx context.Context, group int, blob catalog.Ticket, holders []uint64) {
	for _, replica := range holders {
		if node := roster.NodeOf(replica); node == k.Node {
			k.remove(group, blob)
		} else {
			ctx, cancel := context.WithTimeout(ctx, stragglerTime)
			_ = k.Mesh.Call(ctx, node, discardPath, discardArgs{group, blob}, nil, nil)
			cancel()
		}
	}
}

type discardArgs struct {
	Group int
	Blob  catalog.Ticket
}

func (k *Keeper) serveDiscard(_ context.Context, args discardArgs) (struct{}, error) {
	return struct{}{}, k.BlobDir.Remove(args.Group, args.Blob)
}
