package leader

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/control/index"
	"github.com/stet-run/stet/internal/control/peer"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/control/request"
	"github.com/stet-run/stet/internal/control/request/ledger"
	"github.com/stet-run/stet/internal/control/revocation"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/keyring"
	"github.com/stet-run/stet/internal/snapshot/recovery"
)

var errOldIndex = errors.New("etcd holds an old copy of the index, which is now rebuilt from the store")

// An Index stores what a leader decides. It is an [index.Writer], which describes the methods.
type Index interface {
	Load(ctx context.Context) (*index.Contents, error)
	LoadRequests(ctx context.Context) ([]ledger.Entry, error)
	Commit(ctx context.Context, writes []index.Write) error
	Empty(ctx context.Context) error
	Rewrap(ctx context.Context) error
	EncryptAll(ctx context.Context) error
	Yield(ctx context.Context, to string) error
	Term() string
	Voters() []string
	RemoveVoter(ctx context.Context, name string) error
}

// Config is what a term needs of its controller.
type Config struct {
	// Name and Advertise are the controller's name and address.
	Name, Advertise string
	Index           Index
	Store           blob.Store
	Repo            *snapshot.Repo
	Clients         *peer.Clients
	Voter           Voter
	Revocations     revocation.Lists
	// OwnStore says that Store is Stet's own.
	OwnStore bool
	// LowestInStore, unless nil, asks for the version of that store's oldest node.
	LowestInStore func(context.Context) (_ version.Version, known bool)
	// StoreKey signs grants.
	StoreKey pki.StoreKey
	// Keys are the cluster's, and those of Repo.
	Keys *keyring.Cluster
	// Vouched is the last count of writes to the index that the controller has heard of, or 0.
	Vouched uint64
	// Reserve is [placement.Config.Reserve].
	Reserve int
	// NearFollowers is [placement.Config.NearFollowers].
	NearFollowers bool
}

// A Term is one controller's time as the leader. It does the scheduler's I/O. Goroutines may share it.
type Term struct {
	Heads    *Heads
	Members  *Members
	Keys     *Keys
	Clocks   Clocks
	Requests *request.Book

	config Config
	ctx    context.Context
	start  time.Time
	// warm is closed once workers have reported, and indexed once every actor has its record, unless its head is damaged.
	// Usable is closed before that if the store keeps failing for some heads: the other actors can then be served.
	warm, usable, indexed chan struct{}
	// complete says that the term has begun with a record for every head.
	complete bool
	// pulse is the last that the store has confirmed.
	pulse   atomic.Pointer[recovery.Beat]
	receipt atomic.Pointer[receipt]
	// misledAt is the pulse at which a worker last showed that the store had gone back.
	misledAt atomic.Pointer[recovery.Beat]
	// leasesChanged tells of a lease that has a new state.
	leasesChanged chan struct{}
	// queued tells the writer that next is not empty.
	queued    chan struct{}
	timer     *time.Timer
	serial    *index.Serial
	checks    *checker
	notes     *noter
	holds     holdsCopy
	launching sync.Mutex

	mu    sync.Mutex // Guards the rest.
	sched *placement.Scheduler
	next  batch
	// indexVersion is the Version of [index.Contents] once next is written.
	indexVersion version.Version
	// refused has the names of the nodes that were too old. It needs no lock.
	refused sync.Map
	// inFlight cancels commands by their tokens.
	inFlight map[uint64]context.CancelFunc
	// changes holds, by actor, a channel that is closed at its next change.
	changes   map[string]chan struct{}
	watchers  map[*routeWatcher]bool
	lifetimes lifetimes
	epochs    epochLog
	// secrets is as in [index.Contents].
	secrets map[string]index.Secrets
	// watchedFrom is as in [index.Contents], and never changes.
	watchedFrom time.Time
}

// A batch is writes to the index, and what waits for them.
type batch struct {
	entries  []index.Write
	commands []func()
	// bundle is the last among the entries, if any.
	bundle *bundle
	// synced, if not nil, is closed once the writes are made and the leadership is confirmed.
	synced chan struct{}
}

// New loads the index for a term that is over when ctx ends. Nothing is stored or carried out before [Term.Run].
func New(ctx context.Context, config Config) (*Term, error) {
	x, err := loadIndex(ctx, config)
	if err != nil {
		return nil, err
	}
	t := &Term{
		config: config, ctx: ctx, start: time.Now(), complete: x.Complete, watchedFrom: x.WatchedFrom, indexVersion: x.Version,
		warm: make(chan struct{}), usable: make(chan struct{}), indexed: make(chan struct{}), queued: make(chan struct{}, 1), timer: time.NewTimer(0),
		sched: placement.New(0, placement.Config{
			Index: x.Index, Missing: missingFeatures(), Processor: processorKinds(), Usual: usualNeeds(), Seed: rand.Uint64(),
			Reserve: config.Reserve, BilledStore: !config.OwnStore, NearFollowers: config.NearFollowers,
		}),
		inFlight: map[uint64]context.CancelFunc{}, changes: map[string]chan struct{}{},
		watchers: map[*routeWatcher]bool{}, epochs: epochLog{}, serial: index.NewSerial(x), leasesChanged: make(chan struct{}, 1),
	}
	t.secrets = map[string]index.Secrets{}
	maps.Copy(t.secrets, x.Secrets)
	t.pulse.Store(new(x.Pulse))
	t.sched.RequireVersion(x.Version)
	t.indexVersionLocked()
	t.Heads, t.Members, t.Requests = newHeads(t, x.Recovery), newMembers(t, x.Members), request.NewBook(requestIndex{t})
	t.config.Keys, t.Keys = cmp.Or(config.Keys, &keyring.Cluster{}), newKeys(t, len(x.Actors) == 0)
	t.checks, t.lifetimes.start = newChecker(ctx, config.Store, Leases{t}.observe), t.start
	if x.LacksNotes() {
		x.Era = format.NewID()
		t.queueLocked(index.PutEra(x.Era))
	}
	t.notes = newNoter(t, x)
	for i, r := range x.Actors {
		t.lifetimes.note(r)
		t.epochs.inherit(r, x.WrittenBy[i])
	}
	if config.Vouched != 0 {
		t.serial.Witness(config.Vouched)
	}
	slog.Info("leading", "actors", len(x.Actors), "workers", len(x.Nodes))
	return t, nil
}

// loadIndex empties an index that is under a retired key, as only an old copy can be. It does nothing if the controller lacks the key in use.
func loadIndex(ctx context.Context, config Config) (*index.Contents, error) {
	x, err := config.Index.Load(ctx)
	if !errors.Is(err, keyring.ErrNoKey) {
		return x, err
	}
	brief, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	if _, _, err := config.Keys.ReadChoice(brief, config.Store); err != nil {
		return nil, err
	}
	return nil, cmp.Or(config.Index.Empty(ctx), errOldIndex)
}

// Run leads, and returns why it no longer can. The caller must then end the term's context.
// After each recovery of the store it calls reread, for whatever else is remembered of that.
func (t *Term) Run(reread func(context.Context) error) error {
	go t.keepTime()
	go t.witnessStore()
	go requestIndex{t}.load()
	go reconciler{t}.completeIndex()
	go reconciler{t}.collectStrays()
	go reconciler{t}.followRecoveries(reread)
	go Leases{t}.pollVoters()
	go dispatcher{t}.tellFollowers()
	go reaper{t}.run()
	go t.notes.compareAll()
	go t.keepHolds()
	go t.tellStoreVersion()
	go t.Members.awaitStoreNodes()
	go t.Members.keepGateway()
	go t.Members.confineWorkers()
	go t.Keys.maintain()
	go reachWatch{t, peer.Prober{Clients: t.config.Clients, Store: t.config.Store}}.watchReach()
	return t.write()
}

// Context ends with the term.
func (t *Term) Context() context.Context { return t.ctx }

// Began returns when the term did, with a monotonic reading.
func (t *Term) Began() time.Time { return t.start }

// WatchedFrom returns since when this controller has seen the writes of the index.
func (t *Term) WatchedFrom() time.Time { return t.watchedFrom }

// queueLocked adds a write to the next batch. It must be called within [Term.do].
func (t *Term) queueLocked(w index.Write) { t.next.entries = append(t.next.entries, w) }

// look calls f with the lock held. Whatever f changes waits for the next [Term.do].
func (t *Term) look(f func(now time.Duration)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	f(time.Since(t.start))
}

// yieldLock lets others have the lock for some time or more, within [Term.look].
func (t *Term) yieldLock(least time.Duration) {
	t.mu.Unlock()
	runtime.Gosched()
	time.Sleep(least)
	t.mu.Lock()
}

// do calls f with the lock held, and carries out what the scheduler then wants.
func (t *Term) do(f func(now time.Duration)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Since(t.start)
	f(now)
	ready := t.sched.Ready(now)
	t.timer.Reset(t.sched.Next() - now)
	for _, c := range ready.Leases {
		slog.Info("lease", "node", c.Owner.Node, "lease", c.Owner.Lease, "state", c.State)
		chans.Signal(t.leasesChanged)
	}
	for _, name := range ready.Retired {
		t.next.commands = append(t.next.commands, func() { dispatcher{t}.retire(name) })
	}
	for _, c := range ready.Checks {
		t.checks.add(c)
	}
	for _, w := range ready.Writes {
		t.decideLocked(w)
	}
	for _, c := range ready.Commands {
		ctx, cancel := context.WithCancel(t.ctx)
		t.inFlight[c.Token] = cancel
		t.next.commands = append(t.next.commands, func() { dispatcher{t}.command(ctx, c) })
	}
	for _, token := range ready.Abandoned {
		t.endCommandLocked(token)
	}
	for _, id := range ready.Changed {
		if v, ok := t.sched.View(now, id); ok {
			if t.epochs.note(v) {
				t.decideLocked(placement.Write{Actor: new(v.Record)})
			}
			t.notes.observeLocked(v)
		} else {
			delete(t.epochs, id)
			delete(t.notes.seen, id)
			delete(t.notes.lapsed, id)
			t.Heads.wrapped.Delete(id)
		}
		t.notifyLocked(id)
	}
	for _, c := range ready.Commands { // After the changes, which may be the outcome of a request.
		if c.Chosen {
			t.notes.lapsed[c.ID] = true
		}
	}
	t.indexVersionLocked()
	if len(t.next.entries)+len(t.next.commands) > 0 {
		chans.Signal(t.queued)
	}
	if t.sched.Warm() && !chans.IsClosed(t.warm) {
		close(t.warm)
	}
}

// decideLocked has a decision written to the index.
func (t *Term) decideLocked(w placement.Write) {
	if w.Actor != nil {
		t.lifetimes.note(*w.Actor)
		t.epochs.bequeath(w.Actor)
	}
	t.queueLocked(index.Decision(w))
}

func (t *Term) notifyLocked(id string) {
	if c := t.changes[id]; c != nil {
		close(c)
		delete(t.changes, id)
	}
	for w := range t.watchers {
		w.changed[id] = true
		chans.Signal(w.wake)
	}
}

func (t *Term) endCommandLocked(token uint64) {
	if cancel := t.inFlight[token]; cancel != nil {
		cancel()
		delete(t.inFlight, token)
	}
}

func (t *Term) keepTime() {
	for {
		select {
		case <-t.timer.C:
			t.do(func(time.Duration) {})
		case <-t.ctx.Done():
			return
		}
	}
}

// write commits one batch after another, and releases what waited for each.
func (t *Term) write() error {
	for {
		select {
		case <-t.queued:
		case <-t.serial.Outdated():
			return cmp.Or(t.config.Index.Empty(t.ctx), errOldIndex)
		case <-t.ctx.Done():
			return context.Cause(t.ctx)
		}
		t.mu.Lock()
		b := t.next
		t.next = batch{}
		t.mu.Unlock()
		if len(b.entries) > 0 || b.synced != nil {
			err := t.serial.Count(b.entries, func(entries []index.Write) error { return t.config.Index.Commit(t.ctx, entries) })
			if err != nil {
				return err
			}
		}
		if len(b.commands) > 0 {
			go t.launch(b.commands)
		}
		if b.synced != nil {
			close(b.synced)
		}
	}
}

// launch begins commands only as fast as the processors get round to them. Renewals would otherwise queue behind those of a whole zone.
func (t *Term) launch(commands []func()) {
	if chans.Await(t.ctx, t.serial.Trusted()) != nil || chans.Await(t.ctx, t.Keys.adopting) != nil {
		return
	}
	for some := range slices.Chunk(commands, 8*runtime.GOMAXPROCS(0)) {
		t.launching.Lock()
		for _, command := range some {
			go command()
		}
		runtime.Gosched()
		t.launching.Unlock()
	}
}

// Sync returns once all that was decided so far is in the index, and this
// controller is known to have led at some moment after the call.
func (t *Term) Sync(ctx context.Context) error {
	t.mu.Lock()
	if t.next.synced == nil {
		t.next.synced = make(chan struct{})
	}
	synced := t.next.synced
	t.mu.Unlock()
	chans.Signal(t.queued)
	return chans.Await(ctx, synced)
}

// SyncWithStore is sync, after which no backup of etcd that lacks those decisions can pass for new.
func (t *Term) SyncWithStore(ctx context.Context) error {
	if err := t.Sync(ctx); err != nil {
		return err
	}
	return t.serial.AwaitStore(ctx)
}
