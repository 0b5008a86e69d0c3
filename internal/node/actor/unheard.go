package actor

import (
	"context"
	"errors"
	"fmt"

	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/node/network"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// This file runs an instance before the cut that it began from is committed. See journal/unheard-instances.md.
//
// It is unheard for lack of what a thaw gives it: its link has never been opened, it has no writer, and it has no record, so the
// next worker clears it away. Its exit and its own requests wait for parts.heard. Its output and events stay on this disk.

// ThawUnheard lets a rebuilt actor run under the lease that head names, while nothing of it reaches anyone. From is its cut, with the
// number that the commit is to give that. Waits is as in [network.NewPlug]. [Instance.Hear] or [Instance.End] must follow, and the latter if it fails.
func (in *Instance) ThawUnheard(ctx context.Context, head heads.Head, from heads.Kept, waits func()) error {
	ctx, cancel := in.bound(ctx)
	defer cancel()
	if in.begin == nil {
		return errors.New("the instance has run already")
	}
	netns, err := in.sandbox.NetNS()
	if err != nil {
		return err
	}
	defer netns.Close()
	if in.plug, err = network.NewPlug(netns, waits); err != nil {
		return err
	}
	in.record.RestoredFrom = from.Generation
	if err := errors.Join(in.Err(), in.writeIdentity(), in.confined()); err != nil {
		return err
	}
	if err := in.host.config.Fence.Admit(in.ID(), in.sandbox.Cgroup().UnifiedPath(), nil, head.Owner.Lease); err != nil {
		return err
	}
	if err := in.firstRun(ctx, head, from); err != nil {
		return err
	}
	go in.warmUp()
	return nil
}

// Hear leaves an unheard instance as [Instance.Thaw] would have. The newest generation of head must be the cut that it began from.
// Once that is checked, and before the link opens, it calls connect. If it fails, the instance must end.
func (in *Instance) Hear(head heads.Head, connect func()) error {
	plug, latest := in.plug, head.Latest()
	switch {
	case plug == nil:
		return errors.New("the instance does not run unheard")
	case head.Epoch != in.record.Epoch || latest.Generation != in.record.RestoredFrom:
		return fmt.Errorf("epoch %d began from generation %d, but the head has epoch %d and generation %d", in.record.Epoch, in.record.RestoredFrom, head.Epoch, latest.Generation)
	}
	in.record.Manifest = latest.Manifest // The next worker has no other.
	in.twin.Committed(latest.Manifest)
	in.warmCopy.Adopted()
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
	in.plug = nil
	return errors.Join(plug.Pull(func() error { return in.admit(head.Owner.Lease) }), plug.Close())
}

// awaitHeard returns true once the instance is heard, or false once it has ended.
func (in *parts) awaitHeard() bool { return chans.Await(in.ctx, in.heard) == nil }

func (in *parts) wasHeard() bool { return chans.IsClosed(in.heard) }
