package actor

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/node/network"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// This file runs an instance before the cut that it began from is committed. See journal/unheard-instances.md.
//
// It is unheard for lack of what a thaw gives it: its link has never been opened, it has no writer, and it has no record, so the
// next worker clears it away. Its exit and its own requests wait for parts.heard. Its output and events stay on this disk.

const (
	// askPatience is how long an unheard actor runs on after a connect or a DNS query. It then stands still until it is
	// heard, so that it uses up none of its tries. Resolvers give up after five seconds, and some programs after one.
	askPatience = 500 * time.Millisecond
	// answerPatience is how long such an actor stays frozen for the answers. It may find its timeouts expired when it thaws.
	answerPatience = 2 * time.Second
)

// A silence is the time from an instance's ThawUnheard to its Hear.
type silence struct {
	plug *network.Plug
	// stop ends the watch, and stalled then says whether that has frozen the actor.
	stop    context.CancelFunc
	watch   sync.WaitGroup
	stalled bool
}

// ThawUnheard lets a rebuilt actor run under the lease that head names, while nothing of it reaches anyone. From is its cut, with the
// number that the commit is to give that. [Instance.Hear] or [Instance.End] must follow, and the latter if it fails.
func (in *Instance) ThawUnheard(ctx context.Context, head heads.Head, from heads.Kept) error {
	ctx, cancel := in.bound(ctx)
	defer cancel()
	if in.begin == nil {
		return errors.New("the instance has run already")
	}
	netns, err := in.sandbox.NetNS()
	if err != nil {
		return err
	}
	plug, err := network.NewPlug(netns, askPatience)
	if err != nil {
		return err
	}
	watching, stop := context.WithCancel(in.ctx)
	s := &silence{plug: plug, stop: stop}
	in.silence, in.record.RestoredFrom = s, from.Generation
	if err := errors.Join(in.Err(), in.writeIdentity(), in.confined()); err != nil {
		return err
	}
	if err := in.admitUnlinked(head.Owner.Lease); err != nil {
		return err
	}
	if err := in.firstRun(ctx, head, from); err != nil {
		return err
	}
	go in.warmUp()
	s.watch.Go(func() {
		select {
		case <-watching.Done():
		case <-plug.Wanted():
			s.stalled = true
			slog.Info("an unheard actor stands still until it may use the network", "actor", in.record.Spec.Name)
			if err := in.admitUnlinked(""); err != nil {
				in.cancel(err)
			}
		}
	})
	return nil
}

// admitUnlinked is admit, but leaves the link closed.
func (in *parts) admitUnlinked(lease string) error {
	return in.host.config.Fence.Admit(in.ID(), in.sandbox.Cgroup().UnifiedPath(), nil, lease)
}

// Hear leaves an unheard instance as [Instance.Thaw] would have. The newest generation of head must be the cut that it began from.
// Once that is checked, and before the link opens, it calls connect. If it fails, the instance must end.
func (in *Instance) Hear(ctx context.Context, head heads.Head, connect func()) error {
	ctx, cancel := in.bound(ctx)
	defer cancel()
	s, latest, lease := in.silence, head.Latest(), head.Owner.Lease
	switch {
	case s == nil:
		return errors.New("the instance does not run unheard")
	case head.Epoch != in.record.Epoch || latest.Generation != in.record.RestoredFrom:
		return fmt.Errorf("epoch %d began from generation %d, but the head has epoch %d and generation %d", in.record.Epoch, in.record.RestoredFrom, head.Epoch, latest.Generation)
	}
	s.stop()
	s.watch.Wait()
	in.record.Manifest = latest.Manifest // The next worker has no other.
	in.twin.Committed(latest.Manifest)
	in.warmCopy.Started()
	if err := errors.Join(in.Err(), in.resize(head.Spec)); err != nil {
		return err
	}
	if err := in.writeRecord(); err != nil {
		return err
	}
	in.noteLatest(latest)
	in.reportLoss(head)
	in.markHeard()
	connect()
	if err := in.speak(ctx, s, lease); err != nil {
		return err
	}
	in.silence = nil
	return s.end()
}

// speak opens the link, and sends what has waited. An actor that has stalled thaws only when it has its answers.
func (in *Instance) speak(ctx context.Context, s *silence, lease string) error {
	if !s.stalled {
		return s.plug.Pull(func() error { return in.admit(lease) })
	}
	fence, name := in.host.config.Fence, in.ID()+"/link"
	defer fence.Release(name) //nolint:errcheck // Only a failure leaves its entry, and then the link goes too.
	if err := s.plug.Pull(func() error { return fence.AdmitLink(name, in.link, lease) }); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, answerPatience)
	defer cancel()
	s.plug.AwaitAnswers(ctx)
	return in.admit(lease)
}

// end does nothing if s is nil.
func (s *silence) end() error {
	if s == nil {
		return nil
	}
	s.stop()
	s.watch.Wait()
	return s.plug.Close()
}

// awaitHeard returns true once the instance is heard, or false once it has ended.
func (in *parts) awaitHeard() bool { return chans.Await(in.ctx, in.heard) == nil }

func (in *parts) wasHeard() bool { return chans.IsClosed(in.heard) }
