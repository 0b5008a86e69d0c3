package command

import (
	"cmp"
	"context"
	"slices"
	"syscall"
	"time"

	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/engine/stub"
)

const (
	// maxRunning leaves one of the engine's sessions to the actor's program.
	maxRunning = stub.Slots - 1
	// abandonAfter is how long an ephemeral command waits for a reader to come back. It outlasts the clients' retries.
	abandonAfter = time.Minute
	// yieldAfter is how long it waits if a new command needs its place.
	yieldAfter = 2 * time.Second
)

// HangUp does to a command what the loss of a terminal would, and forgets it.
// One with an [Intent] may be past calling off, and stays until it has ended, so that a restart still finishes its change.
func (s *Set) HangUp(c *Command) error {
	s.starting.Lock()
	defer s.starting.Unlock()
	if _, exit := c.Status(); c.Intent == nil || exit != nil || s.Get(c.ID) != c {
		return s.hangUpLocked(c)
	}
	if err := c.awaitThaw(); err != nil {
		return err
	}
	if err := cmp.Or(c.Signal(syscall.SIGHUP), c.Signal(syscall.SIGCONT)); err != nil {
		return err
	}
	go func() {
		if c.await(c.ctx, func() bool { return c.now.Exit != nil }) == nil {
			c.mu.Unlock()
			_ = s.Remove(c) // Otherwise it is dropped when old.
		}
	}()
	return nil
}

func (s *Set) hangUpLocked(c *Command) error {
	return s.removeLocked(c, syscall.SIGHUP, syscall.SIGCONT)
}

// awaitReaders gives the readers of the set's present commands their full time to come, from when they can.
func (s *Set) awaitReaders() {
	all, reachable := s.List(), s.config.Reachable == nil || chans.IsClosed(s.config.Reachable)
	for _, c := range all {
		c.awaitReaders(reachable)
	}
	if reachable {
		return
	}
	go func() {
		if chans.Await(s.ctx, s.config.Reachable) == nil {
			for _, c := range all {
				c.awaitReaders(true)
			}
		}
	}()
}

// awaitReaders gives a command's readers their full time to come, from now. Unless they can reach it, that time stands still.
func (c *Command) awaitReaders(reachable bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unread, c.unreachable = time.Now(), !reachable
	c.unowned = c.unread
	c.wakeLocked()
}

// sinceLocked returns how long the command has waited for a reader since t.
func (c *Command) sinceLocked(t time.Time) time.Duration {
	if c.unreachable {
		return 0
	}
	return time.Since(t)
}

// unreadFor returns for how long an ephemeral command has run without a reader, or 0.
func (c *Command) unreadFor() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.Ephemeral || c.readers > 0 || c.held || c.now.Exit != nil {
		return 0
	}
	return c.sinceLocked(c.unread)
}

func (c *Command) hangUpWhenAbandoned() {
	for timers.Sleep(c.ctx, abandonAfter-c.unreadFor()) == nil {
		if _, exit := c.Status(); exit != nil {
			return
		}
		if c.unreadFor() >= abandonAfter && (c.set.HangUp(c) == nil || timers.Sleep(c.ctx, time.Second) != nil) { // The actor may be frozen.
			return
		}
	}
}

// makeRoomLocked hangs up the command that was abandoned first, if the actor can have no more. It needs s.starting.
func (s *Set) makeRoomLocked() error {
	running := slices.DeleteFunc(s.List(), func(c *Command) bool { _, exit := c.Status(); return exit != nil })
	if len(running) < maxRunning {
		return s.checkRoom(len(running) + len(s.awaited()))
	}
	oldest := slices.MaxFunc(running, func(a, b *Command) int { return int(a.unreadFor() - b.unreadFor()) })
	if oldest.unreadFor() == 0 {
		return nil
	}
	if timers.Sleep(s.ctx, yieldAfter-oldest.unreadFor()) != nil {
		return context.Cause(s.ctx)
	}
	if oldest.unreadFor() < yieldAfter {
		return nil // Its reader has come back.
	}
	return s.hangUpLocked(oldest)
}
