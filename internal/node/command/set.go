package command

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/host/fileop"
	"github.com/stet-run/stet/internal/node/save"
	"github.com/stet-run/stet/internal/snapshot/outlog"
)

const (
	spacePrefix = "tape/command/"
	maxArgs     = 1 << 10
	// Of the commands that have ended, a set keeps the newest maxEnded, with up to endedBytes of log.
	maxEnded, endedBytes = 256, 64 << 20
	// birthPatience is how long a process may take to die with the worker that was starting it.
	birthPatience = 2 * time.Second
)

// A Spec says what to run.
type Spec struct {
	ID        string
	Args, Env []string
	// Dir and User are the actor's if they are empty.
	Dir, User string
	// Login gives a user other than the image's the home of its own account.
	Login bool
	// TTY gives it a terminal of Rows by Cols. Without that or Stdin, it reads /dev/null.
	Stdin, TTY bool
	Rows, Cols uint16
	// Background lets it write on while nobody reads.
	Background bool
	// Ephemeral has it hung up once its readers have gone for good.
	Ephemeral bool
	// AllOutput has it end only once no process holds its outputs.
	AllOutput bool
	// Timeout, if not 0, is when its first process is killed. It goes by [Config.Clock].
	Timeout time.Duration
	// Request, if not empty, is a request id. Of the specs with the same, one is run.
	Request string
	// Again is set if the caller has had the command. That may be found, but starts a second time only where a failover allows it.
	Again *Again
}

// Config describes the commands of one instance of an actor.
type Config struct {
	// Dir exists, and holds the logs.
	Dir   string
	Epoch uint64
	Spawn func(context.Context, Spec) (Process, error)
	// Fail is called if output cannot be kept. It must bar further commits, and not block.
	Fail func(error)
	// Saved, if not nil, returns the source of the log that cuts have in a space.
	Saved func(space string) outlog.Source
	// Room, if not nil, returns how much more the actor may take of its worker's disk.
	Room func() int64
	// Clock is the actor's monotonic one, which stands still while it is suspended. Only a command with a timeout reads it.
	Clock func() time.Duration
	// Reachable, if not nil, is closed once readers can come. No wait for one runs out before.
	Reachable <-chan struct{}
}

// A Set is the commands of one instance. Goroutines may share it.
type Set struct {
	config Config
	ctx    context.Context
	// patience is how long a restored command may be silent while it has yet to write again what a reader has had.
	patience          time.Duration
	serving, starting sync.Mutex
	holds             *holds

	mu       sync.Mutex // guards the rest
	commands map[string]*Command
	marks    map[*Command]outlog.Mark // of the open cut
	past     *outlog.Log              // nil while it is empty
	pastMark *outlog.Mark
	tally    tally
	// cutTally and savedTally are its pages in the open cut and the last committed one.
	cutTally, savedTally []byte
	// dropped says that a command has been removed since the last cut.
	dropped bool
	closed  bool
}

// NewSet returns an empty set, which works until ctx ends.
func NewSet(ctx context.Context, config Config) *Set {
	s := &Set{config: config, ctx: ctx, patience: 15 * time.Second, holds: newHolds(), commands: map[string]*Command{}}
	s.tally.begin(config.Epoch)
	return s
}

// Saved is a generation.
type Saved interface {
	page.Source
	Spaces() []string
}

// Load takes in the commands of the generation that the actor is restored from. Call [Set.Adopt] next.
func (s *Set) Load(ctx context.Context, saved Saved) error {
	var group errgroup.Group
	group.SetLimit(16)
	for _, space := range saved.Spaces() {
		if name, ok := strings.CutPrefix(space, spacePrefix); ok {
			group.Go(func() error { return s.open(ctx, filepath.Base(name), saved.Space(space)) })
		} else if space == pastSpace {
			group.Go(func() error { return s.loadPast(ctx, saved.Space(space)) })
		} else if space == tallySpace {
			group.Go(func() error { return s.loadTally(ctx, saved.Space(space)) })
		}
	}
	return group.Wait()
}

// Recover takes in the commands that an earlier worker has left. Call [Set.Adopt] next.
func (s *Set) Recover() error {
	s.withTally((*tally).forget)
	entries, err := os.ReadDir(s.config.Dir)
	for _, e := range entries {
		if e.Name() == pastName {
			err = errors.Join(err, s.loadPast(s.ctx, nil))
		} else if !strings.HasSuffix(e.Name(), outlog.SpoolSuffix) {
			err = errors.Join(err, s.open(s.ctx, e.Name(), nil))
		}
	}
	return err
}

func (s *Set) open(ctx context.Context, name string, saved page.Space) error {
	if saved == nil {
		lateReceipt(s.receiptPath(name, outputReceipt)) // The copier may still be filling the spool.
	}
	c, err := s.newCommand(name)
	if err != nil {
		return err
	}
	if saved != nil {
		err = c.journal.Load(ctx, saved)
	}
	if err == nil {
		err = c.journal.Follow(ctx, 0, false, c.learn)
	}
	if err != nil || c.ID == "" { // A worker may die before the first note.
		c.journal.Close()
		return errors.Join(err, c.journal.Remove())
	}
	if saved == nil {
		c.settleInput()
	} else {
		c.noteCutLocked(0)
	}
	s.add(c)
	return nil
}

// name is that of the command's log, which no other command of the actor ever has.
func (i Info) name() string { return fmt.Sprint(i.ID, "@", i.Started) }

func (s *Set) newCommand(name string) (c *Command, err error) {
	c = &Command{set: s, writing: make(chan struct{}, 1), changed: make(chan struct{})}
	c.ctx, c.cancel = context.WithCancelCause(s.ctx)
	c.unkilled, c.killed = context.WithCancel(c.ctx)
	c.journal, err = s.openLog(name, spacePrefix+name, journalLimit)
	return c, err
}

func (s *Set) add(c *Command) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.commands[c.ID] = c
	s.tally.Now.Started = max(s.tally.Now.Started, c.Started)
}

// Adopt joins the commands to their processes, and begins to keep their output.
func (s *Set) Adopt(processes []Process) (err error) {
	for _, p := range processes {
		c := s.Get(p.ID())
		if c == nil {
			if c, err = s.announce(Spec{ID: p.ID()}); err != nil {
				return err
			}
		}
		if c.process = p; c.Pid == 0 {
			c.unsure = true
			c.join(p)
		}
	}
	s.awaitReaders()
	for _, c := range s.List() {
		switch {
		case c.Pid == 0: // It has never run.
			c.unborn.Store(true)
			s.drop(c)
		case c.now.Exit == nil && c.process == nil: // It was being removed.
			s.drop(c)
		case c.now.Exit == nil:
			c.run()
		case c.process != nil:
			go s.retire(c)
		}
	}
	return nil
}

// DropEnded forgets the commands that have ended. Call it after [Set.Adopt].
func (s *Set) DropEnded() {
	for _, c := range s.List() {
		if _, exit := c.Status(); exit != nil {
			s.drop(c)
		}
	}
}

// announce makes the log of a command that is about to be started, so that the next worker knows it if this one is killed.
func (s *Set) announce(spec Spec) (*Command, error) {
	info := Info{ID: spec.ID, Background: spec.Background, Request: hashRequest(spec.Request)}
	s.withTally(func(t *tally) { info.Started = t.stamp(time.Now(), spec.Background) })
	info.Args, info.Ephemeral = abridge(spec.Args), spec.Ephemeral
	if info.AllOutput = spec.AllOutput; spec.Timeout > 0 {
		now := s.config.Clock()
		info.Due = now + min(spec.Timeout, math.MaxInt64-now)
	}
	info.Intent = intentOf(spec)
	if spec.Args != nil {
		info.Digest = spec.digest()
	}
	c, err := s.newCommand(info.name())
	if err != nil {
		return nil, err
	}
	c.Info, c.now.Epoch = info, s.config.Epoch
	c.noteLocked()
	return c, nil
}

// join gives an announced command its process, and adds it to the set.
func (c *Command) join(p Process) {
	c.process, c.Pid, c.TTY, c.fullNote = p, int(p.Pid()), p.TTY(), -noteEvery
	c.noteLocked()
	c.awaitReaders(true)
	c.set.add(c)
}

// stillborn reports whether the command was killed, before it had run, together with the worker that was starting it. It needs s.starting.
func (c *Command) stillborn() bool {
	if !c.unsure {
		return false
	}
	c.unsure = false
	ctx, cancel := context.WithTimeout(c.ctx, birthPatience)
	defer cancel()
	if c.await(ctx, func() bool { return c.now.Exit != nil || c.now.At != position{} }) != nil {
		return false
	}
	defer c.mu.Unlock()
	return c.now.At == position{} && *c.now.Exit == exitKilled
}

// abridge returns as much of a command line as a set keeps.
func abridge(args []string) (kept []string) {
	for room, i := maxArgs, 0; room > 0 && i < len(args); i++ {
		kept = append(kept, strings.ToValidUTF8(args[i][:min(len(args[i]), room)], ""))
		room -= len(args[i]) + 1
	}
	return kept
}

// digest stands for all that decides what a command does. TERM only describes the caller's terminal.
func (s Spec) digest() []byte {
	env := map[string]string{}
	for _, entry := range s.Env {
		name, value, _ := strings.Cut(entry, "=")
		env[name] = value
	}
	delete(env, "TERM")
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %q %q %q", s.Args, env, s.Dir, s.User)) // A map is printed in order.
	return sum[:requestSize]
}

func (c *Command) run() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if epoch := c.set.config.Epoch; c.now.Epoch != epoch {
		c.now.Epoch = epoch
		c.noteLocked()
	}
	c.process.Through(c.conduit())
	go c.keep()
	if c.Ephemeral {
		go c.hangUpWhenAbandoned()
	}
}

// ErrTaken means that an ID belongs to a command that cannot stand for the one asked for.
var ErrTaken = errors.New("the session is taken")

// Serves reports whether that request has started the command.
func (c *Command) Serves(request string) bool {
	return request != "" && bytes.Equal(c.Request, hashRequest(request))
}

// standsFor returns [ErrTaken] if spec's caller would mistake c's outcome for that of its own command.
func (c *Command) standsFor(spec Spec) error {
	switch _, exit := c.Status(); {
	case c.Serves(spec.Request):
	case c.Args != nil && !slices.Equal(c.Args, abridge(spec.Args)), c.Digest != nil && !bytes.Equal(c.Digest, spec.digest()):
		return fmt.Errorf("%w: %s is another command", ErrTaken, c.ID)
	case spec.Request != "" && c.Background && exit != nil:
		return fmt.Errorf("%w: %s has ended with code %d", ErrTaken, c.ID, *exit)
	}
	return nil
}

// Start starts a command, unless the set has one with that ID or request. If it had one with that request, it returns a [*RanError].
// It returns [ErrTaken] if the ID is that of another command or, for a new request, of a background command that has ended.
func (s *Set) Start(spec Spec) (*Command, error) {
	s.overtakeCopies(spec)
	return s.start(spec)
}

func (s *Set) start(spec Spec) (*Command, error) {
	s.starting.Lock()
	defer s.starting.Unlock()
	for _, c := range s.List() {
		if (c.ID == spec.ID || c.Serves(spec.Request)) && c.stillborn() {
			c.unborn.Store(true)
			if err := s.removeLocked(c); err != nil {
				return nil, err
			}
		}
	}
	if c := s.Get(spec.ID); c != nil {
		if err := c.standsFor(spec); err != nil {
			return nil, err
		}
		return c, nil
	}
	if c, err := s.repeated(hashRequest(spec.Request)); c != nil || err != nil {
		return c, err
	}
	if spec.Again != nil {
		var refusal error
		s.withTally(func(t *tally) { refusal = t.judge(*spec.Again) })
		if refusal != nil {
			return nil, refusal
		}
	}
	if err := s.makeRoomLocked(); err != nil {
		return nil, err
	}
	c, err := s.announce(spec)
	if err != nil {
		return nil, err
	}
	if c.Intent != nil {
		spec.Env = append(slices.Clone(spec.Env), fileop.TagEnv(c.Intent.Tag))
	}
	p, err := s.config.Spawn(s.ctx, spec)
	if err != nil {
		c.cancel(ErrRemoved)
		c.journal.Close()
		return nil, errors.Join(err, c.removeFiles())
	}
	c.join(p)
	if c.Background {
		s.withTally(func(t *tally) { t.count(c.Info) })
	}
	c.run()
	return c, nil
}

// Get returns the command with that ID, or nil.
func (s *Set) Get(id string) *Command {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.commands[id]
}

// List returns the commands, oldest first.
func (s *Set) List() []*Command {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.SortedFunc(maps.Values(s.commands), func(a, b *Command) int { return cmp.Compare(a.Started, b.Started) })
}

// Remove kills a command if it runs, and forgets it.
func (s *Set) Remove(c *Command) error {
	if err := c.killHalfDone(); err != nil {
		return err
	}
	s.starting.Lock() // The ID is free in the set and in the engine at once.
	defer s.starting.Unlock()
	return s.removeLocked(c, syscall.SIGKILL)
}

// removeLocked needs s.starting.
func (s *Set) removeLocked(c *Command, signals ...syscall.Signal) error {
	if s.Get(c.ID) != c {
		return nil // Its pid may be another's by now.
	}
	if err := c.awaitThaw(); err != nil {
		return err
	}
	release := Process.Forget
	if _, exit := c.Status(); exit != nil {
		release = Process.Retire
	}
	for _, sig := range signals {
		if err := c.Signal(sig); err != nil {
			return err
		}
	}
	c.cancel(ErrRemoved)
	if c.process != nil {
		if err := release(c.process); err != nil {
			return err
		}
	}
	for !s.drop(c) {
		if err := c.awaitThaw(); err != nil {
			return err
		}
	}
	return nil
}

// awaitThaw returns once a change to the command would be in the actor's next cut, or fails because there is none.
func (c *Command) awaitThaw() error {
	if c.await(c.set.ctx, func() bool { return !c.held }) == nil {
		c.mu.Unlock()
	}
	return context.Cause(c.set.ctx)
}

// retire frees the process of a command that has ended, and beyond the limits those that have ended first.
// Those whose owner has had the exit code in the foreground go first.
func (s *Set) retire(ended *Command) {
	_ = ended.process.Retire() // It fails only as the instance ends, and the next one tries again.
	var read, unread []*Command
	var size int64
	spared := s.awaited()
	for _, c := range s.listEnded() {
		c.mu.Lock()
		switch {
		case c.readers > 0 || c == ended || slices.Contains(spared, c):
		case c.now.Delivered:
			read, size = append(read, c), size+min(c.journal.End(), journalLimit)
		default:
			unread, size = append(unread, c), size+min(c.journal.End(), journalLimit)
		}
		c.mu.Unlock()
	}
	for old := append(read, unread...); len(old) >= maxEnded || size > endedBytes; old = old[1:] {
		size -= min(old[0].journal.End(), journalLimit)
		_ = s.Remove(old[0]) // As above.
	}
}

// listEnded returns the commands that have ended, in that order.
func (s *Set) listEnded() []*Command {
	ends := map[*Command]int64{}
	ended := slices.DeleteFunc(s.List(), func(c *Command) bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		ends[c] = cmp.Or(c.now.Ended, c.Started)
		return c.now.Exit == nil
	})
	slices.SortStableFunc(ended, func(a, b *Command) int { return cmp.Compare(ends[a], ends[b]) })
	return ended
}

// awaited returns the newest commands that have ended in the foreground, and whose owners may yet come for the rest of their output.
func (s *Set) awaited() []*Command {
	found := slices.DeleteFunc(s.listEnded(), func(c *Command) bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		return c.Background || c.now.Delivered || c.readers == 0 && c.sinceLocked(c.unread) >= abandonAfter
	})
	return found[max(0, len(found)-maxRunning):]
}

// drop reports false after the actor's last cut here. That holds the command, and its files may be the next instance's.
func (s *Set) drop(c *Command) bool {
	c.cancel(ErrRemoved)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.commands[c.ID] != c {
		return true
	}
	if c.held || s.ctx.Err() != nil {
		return false
	}
	delete(s.commands, c.ID)
	s.dropped = true
	if _, exit := c.Status(); exit == nil {
		s.tally.count(c.Info)
	}
	if err := errors.Join(s.rememberLocked(c), c.removeFiles()); err != nil && s.ctx.Err() == nil {
		s.config.Fail(err)
	}
	if _, inCut := s.marks[c]; !inCut {
		c.journal.Close()
	}
	return true
}

func (c *Command) removeFiles() error {
	return errors.Join(c.journal.Remove(), os.RemoveAll(c.set.receiptPath(c.name(), inputReceipt)), os.RemoveAll(c.set.receiptPath(c.name(), outputReceipt)))
}

// Mark opens the cut that begins a moment, while the actor is stopped. If it is the actor's last here, readers get nothing more.
func (s *Set) Mark(moment save.Moment, last bool) {
	s.Settle(false)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.marks, s.dropped = make(map[*Command]outlog.Mark, len(s.commands)), false
	s.cutTally = s.tally.encode()
	if s.past != nil {
		s.pastMark = new(s.past.Mark())
	}
	for _, c := range s.commands {
		c.mu.Lock()
		if c.held = last; c.unnoted {
			c.noteLocked()
		}
		s.marks[c] = c.journal.Mark()
		c.noteCutLocked(moment)
		c.mu.Unlock()
	}
}

// Changed reports whether the set differs from its last cut. Precondition: that was committed.
func (s *Set) Changed() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	changed := s.dropped
	for _, c := range s.commands {
		c.mu.Lock()
		changed = changed || c.unnoted || c.journal.Unsaved()
		c.mu.Unlock()
	}
	return changed
}

// Changes returns the spaces of the open cut.
func (s *Set) Changes() (changes []page.Change) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for c, mark := range s.marks {
		changes = append(changes, mark.Change(spacePrefix+c.name()))
	}
	if s.pastMark != nil {
		changes = append(changes, s.pastMark.Change(pastSpace))
	}
	if s.cutTally != nil {
		changes = append(changes, tallyChange(s.savedTally, s.cutTally))
	}
	return changes
}

// Settle closes the open cut, if there is one.
func (s *Set) Settle(committed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for c, mark := range s.marks {
		c.mu.Lock()
		if committed {
			mark.Committed()
		} else if c.held {
			c.held = false
			c.wakeLocked()
		}
		c.mu.Unlock()
		if s.commands[c.ID] != c {
			c.journal.Close()
		}
	}
	if committed && s.pastMark != nil {
		s.pastMark.Committed()
	}
	if committed {
		s.savedTally = s.cutTally
	} else if s.cutTally != nil { // The store may have lost its page.
		s.savedTally = nil
	}
	s.marks, s.pastMark, s.cutTally = nil, nil, nil
}

// Close lets go of the logs, after the set's context has ended.
func (s *Set) Close() {
	s.mu.Lock()
	s.closed = true
	s.mu.Unlock()
	if past := s.pastLog(); past != nil {
		past.Close()
	}
	for _, c := range s.List() {
		c.journal.Close()
	}
}

// openLog opens a log in the set's directory, whose loss fails the set.
func (s *Set) openLog(name, space string, limit int64) (*outlog.Log, error) {
	log, err := outlog.Open(filepath.Join(s.config.Dir, name), limit)
	if err != nil {
		return nil, err
	}
	log.OnLoss(s.config.Fail)
	if s.config.Saved != nil {
		log.ReloadFrom(s.ctx, s.config.Saved(space))
	}
	return log, nil
}
