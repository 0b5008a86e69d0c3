package snapshot

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stet-run/stet/internal/base/wallclock"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/snapshot/keyring"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

// A Writer keeps the stream of cuts of one instance of an actor, and commits them. Upload, Spool, SpoolUpload, TakeSpooled,
// Remember, Commit and Audit take turns on one goroutine; its other methods may run beside them. One upload or commit is under way at most.
type Writer struct {
	// plain has the packs from before the actor had keys, which compaction is to empty. It never changes.
	plain []string

	// Stalled, if set before the first call, hears why a swap has not resolved yet.
	Stalled func(error)
	// Meter, if set before the first call, gives the reading that each commit puts in the head.
	Meter func() heads.Meter
	// Beside, if set before the first call, is [Cut.Beside] for the packs of compactions.
	Beside func(ctx context.Context, key string, pack []byte)

	repo   *Repo
	id     string
	epoch  uint64
	name   string // is in all of its keys
	prefix string // of those that it stores
	// spool is nil unless it may run ahead of the store.
	spool *packstore.Spool
	// zero is when the head's Ran would have been 0, had this writer run all along.
	zero   time.Time
	serial atomic.Uint64
	// image says that it writes one, which is read far more often than written, and so gets the denser codec.
	image      bool
	collectNow chan struct{}
	// short is the last that Collect has heard of the store's room, and refused says that an upload has met the margin since its last round.
	short, refused atomic.Bool
	// cramped says that the store has had no room for the last upload of a cut.
	cramped atomic.Bool

	// Only Upload and Spool use the prints.
	prints map[string]*prints
	// noted has the records that the spool's note needs. Only the methods that take turns use it.
	noted []format.Ref
	// Only Commit uses the retention.
	retention retention

	mu     sync.Mutex // guards the fields below
	head   heads.Tagged
	base   *baseline
	ledger packLedger
	// tip is nil unless a provisional cut is newer than base. Taken is the one that is being stored, or nil.
	tip, taken *tip
	// sequence is that of the last cut.
	sequence uint64
	// adrift says that head and base are an earlier worker's copies, which its last commit may have outdated.
	adrift bool
	// troubled says that the last commit failed. The next upload is then not deferred, so that it fails rather than waits.
	troubled bool
	// audited is the last news after which the base was looked for, and lost the packs of it that were gone.
	audited lossNews
	lost    map[string]bool
	// forked has the keys that pins reached when that was last looked at. Nobody modifies it.
	forked map[string]bool
	// compaction is nil unless one is under way or waits for a generation.
	compaction *compaction

	sweeping sync.Mutex
	pinned   map[format.Ref][]string // the keys that each pin reaches; guarded by sweeping
}

// NewWriter starts committing for the owner and epoch in h, with its Ring. It also returns the
// generation that the head names now, which the first cut's changes must be against.
// It returns [heads.ErrFenced] if the head has moved to another owner or epoch.
func (r *Repo) NewWriter(ctx context.Context, h heads.Head) (*Writer, *packstore.Generation, error) {
	return r.newWriter(ctx, h, func(cur heads.Head) format.Ref { return cur.Latest().Manifest })
}

// NewWriterOfAll is NewWriter for a head whose generation cannot be opened. The first cut's changes must be against nothing.
func (r *Repo) NewWriterOfAll(ctx context.Context, h heads.Head) (*Writer, error) {
	w, _, err := r.newWriter(ctx, h, func(heads.Head) format.Ref { return format.Ref{} })
	return w, err
}

func (r *Repo) newWriter(ctx context.Context, h heads.Head, from func(heads.Head) format.Ref) (*Writer, *packstore.Generation, error) {
	cur, err := r.Heads.Existing(ctx, h.ID)
	if err != nil {
		return nil, nil, err
	}
	if !cur.HeldBy(h.Owner, h.Epoch) {
		return nil, nil, heads.ErrFenced
	}
	if r, err = r.unlockedFor(cur.Head, h.Ring); err != nil {
		return nil, nil, err
	}
	g, err := r.Packs.Open(ctx, from(cur.Head))
	if err != nil {
		return nil, nil, err
	}
	return r.writerOn(cur, h.Ring, &baseline{manifest: g.Manifest, layers: g.Layers, index: g.Index}), g, nil
}

// NewWriterOn is NewWriter without the store, for a head that the caller has just been given, and its newest generation g.
// The first commit reads the head, and finds out whether that has moved on.
func (r *Repo) NewWriterOn(h heads.Head, g *packstore.Generation) (*Writer, error) {
	r, err := r.unlockedFor(h, h.Ring)
	if err != nil {
		return nil, err
	}
	return r.writerOn(heads.Tagged{Head: h}, h.Ring, &baseline{manifest: g.Manifest, layers: g.Layers, index: g.Index}), nil
}

// unlockedFor returns the repo that saves the actor of h with ring, which may be nil.
func (r *Repo) unlockedFor(h heads.Head, ring *keyring.Ring) (*Repo, error) {
	if !h.Keys.Admits(ring) {
		return nil, fmt.Errorf("save %s: %w", h.Spec.Name, keyring.ErrNoKey)
	}
	if ring == nil {
		return r, nil
	}
	return r.on(r.Packs.WithRing(ring)), nil
}

func (r *Repo) writerOn(cur heads.Tagged, ring *keyring.Ring, base *baseline) *Writer {
	name := format.NewID()[:12]
	prefix := fmt.Sprintf("%s%d-%s-", format.DataPrefix(cur.ID), cur.Epoch, name)
	ledger := packLedger{issued: map[string]bool{}, whole: map[string]bool{}, untidy: cur.Generation > 0 || cur.Epoch > 1 || cur.Spec.Seeded}
	var sequence uint64
	if last := cur.Latest().Cut; last.Epoch == cur.Epoch {
		sequence = last.Sequence
	}
	var plain []string
	if ring != nil {
		plain = base.plainPacks(cur.ID)
	}
	return &Writer{repo: r, id: cur.ID, plain: plain, epoch: cur.Epoch, name: name, prefix: prefix, collectNow: make(chan struct{}, 1), zero: time.Now().Add(-cur.Ran), head: cur, base: base, ledger: ledger,
		sequence: sequence, retention: retention{agreed: wallclock.Agreed}}
}

// newKey names a pack of a cut, or else of a compaction. A key that is to be beside the head
// skips serials until it falls in the head's group, so that one call can commit both.
func (w *Writer) newKey(forCut, beside bool) string {
	key := w.prefix + strconv.FormatUint(w.serial.Add(1), 10)
	for group := w.repo.store.Group(format.HeadPrefix + w.id); beside && group != blob.NoGroup && w.repo.store.Group(key) != group; {
		key = w.prefix + strconv.FormatUint(w.serial.Add(1), 10)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.ledger.issued[key] = forCut
	return key
}

// Head returns the head as the writer last saw it.
func (w *Writer) Head() heads.Head {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.head.Head
}

// CommitOptions say what else changes in the swap that commits a generation.
type CommitOptions struct {
	// Name keeps the generation until the name is used again.
	Name string
	// Hold lists older generations that must stay, such as one still being fetched.
	Hold []uint64
	// Handover, if not nil, gives the actor to that owner, or suspends it for the zero Owner.
	Handover *heads.Owner
	// Accepts says that this owner has promised a [heads.Table.Accept] before it runs the actor.
	Accepts bool
	// ExitCode, if not nil, ends the actor. Unsent is then the head's.
	ExitCode *int
	Unsent   bool
	// Aside says that the upload has only files, and ends the instance as [heads.Head.SetAside] does.
	Aside bool
	// Again, if not nil, is called before the swap if the store may have lost something. It stores anew what else the generation needs.
	Again func(context.Context) error
}

// Commit makes u the actor's newest generation, and returns once that is durable.
// It waits out a store's outage. After any error but [heads.ErrNotCommitted] the writer is of no further use:
// [heads.ErrFenced] means that the actor has another owner, and any other that ctx ended
// and the commit may still land.
func (w *Writer) Commit(ctx context.Context, u *Upload, opts CommitOptions) (heads.Head, error) {
	return w.Swap(ctx, u, opts)()
}

// Swap is the part of Commit that waits for the store, and may run beside SpoolUpload, and beside Spool once the cut of u is spooled.
// The function that it returns does the rest, must be called, and takes turns as Commit does.
func (w *Writer) Swap(ctx context.Context, u *Upload, opts CommitOptions) func() (heads.Head, error) {
	m, mine := u.next.manifest, u.Kept()
	if !u.Repeats() {
		mine.Name, mine.Final = opts.Name, opts.ExitCode != nil || opts.Aside
	}
	w.mu.Lock()
	cur, with, audited := w.head, u.deferred, w.audited
	with.Drop = w.takeGarbageBesideLocked()
	w.mu.Unlock()
	if len(with.Drop) > 0 {
		with.Guard = w.repo.Recovery.Guard(with.Drop[0], w.repo.Recovery.Known())
	}
	short := w.short.Load()
	change := func(h *heads.Head, _ bool) error {
		switch landed := h.Has(mine); {
		// Only this node can change the lease without raising the epoch, so the epoch decides.
		case !landed && (!w.owns(*h) || h.NextGeneration() != mine.Generation):
			return heads.ErrFenced
		case w.newsOf(*h) != audited:
			return errRecovered
		case landed:
			return heads.ErrDone
		}
		was := *h
		if opts.Aside { // Push drops the sequence of the newest generation, by which a follower's cut follows that.
			was.Kept = slices.Clone(h.Kept)
		}
		h.Push(mine)
		if u.Repeats() { // A restore of it is still one after that failover or rollback.
			h.Abandoned, h.RollbackID = was.Abandoned, was.RollbackID
		} else {
			h.AddChurn(u.churn)
			h.Ran = time.Since(w.zero)
		}
		w.retention.retire(h, opts.Hold, time.Now())
		if short {
			h.Shed(wallclock.Now(), opts.Hold)
		}
		h.Needs, h.Footprint = m.Needs, m.Footprint
		if w.Meter != nil {
			h.Meter = w.Meter()
		}
		switch {
		case opts.Aside:
			h.SetAside(was)
		case opts.ExitCode != nil:
			h.Owner, h.State, h.ExitCode, h.Unsent = heads.Owner{}, heads.Exited, *opts.ExitCode, opts.Unsent
		case opts.Handover != nil:
			h.HandOver(*opts.Handover)
			h.Unrun = opts.Accepts
		}
		return nil
	}
	known := cur
	err := heads.Insist(ctx, w.Stalled, func() (err error) { cur, err = w.tagged(ctx, known); return err })
	if err == nil {
		cur, err = w.repo.Heads.SwapWith(ctx, cur, with, w.Stalled, change)
	}
	if err == nil && opts.Handover == nil && !mine.Final { // Those cannot be taken back, and are vetted beforehand.
		if w.repo.Packs.HeedAlerts(ctx); w.newsOf(cur.Head) != audited {
			err = errRecovered
		}
	}
	var lost map[string]bool
	for errors.Is(err, errRecovered) {
		with.Drop = nil
		w.markUntidy()
		news := w.newsOf(cur.Head)
		if lost, err = w.auditUpload(ctx, cur.Head, u, cur.Has(mine), opts.Again); err == nil {
			audited = news
			cur, err = w.repo.Heads.SwapWith(ctx, cur, with, w.Stalled, change)
		} else if opts.Handover != nil && errors.Is(err, heads.ErrNotCommitted) {
			cur, err = w.void(ctx, cur, mine, err)
		}
	}
	if errors.Is(err, heads.ErrFenced) {
		cur, err = w.fenced(ctx, cur)
	}
	return func() (heads.Head, error) {
		_, ahead := w.Backlog()
		err := w.book(u, swapped{mine, with, cur, audited, lost, err})
		if w.spool != nil && w.Head().Has(mine) {
			w.settleSpool(opts.Handover == nil && !mine.Final && (ahead || !w.carries()))
		}
		return cur.Head, err
	}
}

// A swapped is how the swap of a commit has ended.
type swapped struct {
	mine heads.Kept
	with blob.Commit
	// head is as it was last seen, and lost has the packs that an audit for the news in audited has missed.
	head    heads.Tagged
	audited lossNews
	lost    map[string]bool
	err     error
}

// book brings the writer up to date with the swap of u.
func (w *Writer) book(u *Upload, s swapped) error {
	mine, with, cur, audited, lost, err := s.mine, s.with, s.head, s.audited, s.lost, s.err
	w.mu.Lock()
	defer w.mu.Unlock()
	w.troubled = errors.Is(err, heads.ErrNotCommitted)
	switch {
	case err == nil || w.troubled && cur.Has(mine): // One that has landed is the base, even if it cannot be acknowledged.
		w.supersedeLocked(u)
		w.adoptLocked(cur)
		w.base, w.tip, w.lost = u.next, w.tip.rebased(u), lost
		if err == nil {
			w.audited = audited
		}
	case w.troubled:
		if w.ledger.garbage = append(w.ledger.garbage, with.Drop...); with.PackKey != "" {
			w.ledger.abandon(with.PackKey)
		}
		w.noteLostLocked(lost)
		if errors.Is(err, ErrVoid) {
			w.head.Used = mine.Generation
		}
	}
	if err != nil {
		return fmt.Errorf("commit generation %d: %w", mine.Generation, err)
	}
	return nil
}

// fenced returns [heads.ErrFenced] for a head that the writer cannot commit to. One that has lost the writer's commits
// is first moved past their numbers, which nobody else may remember.
func (w *Writer) fenced(ctx context.Context, cur heads.Tagged) (heads.Tagged, error) {
	cur, err := w.repo.Recovery.SkipIfBehind(ctx, cur, w.Stalled, heads.Numbers{Epoch: w.epoch, Generation: w.Head().Generation})
	return cur, errors.Join(heads.ErrFenced, err)
}

// owns reports whether the writer's instance is the one that may commit to h.
func (w *Writer) owns(h heads.Head) bool {
	return h.Owned() && h.Epoch == w.epoch && h.Keys.Admits(w.repo.Packs.Ring())
}

// adoptLocked makes h the writer's head. What was garbage before a recovery may be needed after it, and a compaction's packs may be gone.
func (w *Writer) adoptLocked(h heads.Tagged) {
	if h.Recovery != w.head.Recovery {
		w.ledger.garbage, w.ledger.untidy, w.compaction = nil, true, nil
	}
	w.head = h
}

// ErrVoid comes with an [heads.ErrNotCommitted] from a handover whose swap has not landed, and that nobody can make any more.
var ErrVoid = errors.New("not committed")
