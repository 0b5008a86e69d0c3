package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/stet-run/stet/internal/base/retry"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/store/blobdir"
	"github.com/stet-run/stet/internal/store/member"
	"github.com/stet-run/stet/internal/store/mend"
)

// This file finds damage to a node's metadata, and has the run that follows mend it.

const (
	// A new database is filled in copyDir, and is called mendedDir from when it is complete until it has replaced the old one.
	copyDir, mendedDir = "meta.new", "meta.mended"
	// answerTime is how long a node whose scrub has found damage goes on, so that it can say so.
	answerTime = time.Second
	// spareAfter is how long another node must have been ready before metadata that cannot be mended is set aside.
	spareAfter = 10 * time.Second
)

// errAgain ends a run whose disk is to be opened again as it is.
var errAgain = errors.New("the node starts again")

// errDiscard ends a run whose damaged database must go. Set aside, it would keep the room that the node needs to rejoin.
var errDiscard = errors.New("there is no room to mend the metadata, and other nodes have all of it")

// scrubMetadata returns 1 if the metadata is damaged, and then ends the run once the groups can do without it.
// Until then it serves from what it can read. The next run may be unable to read its own votes.
func (n *node) scrubMetadata(ctx context.Context, limit *rate.Limiter) (damaged int, _ error) {
	err := mend.Verify(ctx, n.local.DB, n.env.fs, path.Join(n.cfg.Dir, metaDir), limit)
	if !errors.Is(err, mend.ErrDamaged) {
		return 0, err
	}
	if !n.damaged.Swap(true) {
		n.found <- err
	}
	return 1, nil
}

// endIfDamaged ends the run after a scrub's find, in its turn.
func (n *node) endIfDamaged() {
	select {
	case err := <-n.found:
		if timers.Sleep(n.local.Ctx, answerTime) == nil {
			n.disk.AwaitTurn()
			n.local.Fail(err)
		}
	case <-n.local.Ctx.Done():
	}
}

// mendMetadata is all that a run on a damaged database does. It gives up only if the store does without this node, or its own records are lost.
func (n *node) mendMetadata(patient vfs.FS) error {
	dir := path.Join(n.cfg.Dir, copyDir)
	if err := n.awaitRoomForCopy(); err != nil {
		return err
	}
	if err := n.copyMetadata(patient, dir); err != nil {
		return err
	}
	if err := n.env.fs.Rename(dir, path.Join(n.cfg.Dir, mendedDir)); err != nil {
		return err
	}
	return errAgain
}

// awaitRoomForCopy returns errDiscard once the store does without this node, and other nodes can read all of its groups.
func (n *node) awaitRoomForCopy() error {
	for {
		if err := n.untilSpare(n.checkRoomForCopy); !errors.Is(err, member.ErrOutdated) {
			return err
		} else if n.mend.WholeElsewhere(math.MaxInt64) {
			return errDiscard
		}
	}
}

func (n *node) checkRoomForCopy() error {
	usage, err := n.env.fs.GetDiskUsage(n.cfg.Dir)
	if need := n.local.DB.Metrics().Table.Local.LiveSize + blobdir.Reserve/4; err == nil && usage.AvailBytes < need {
		return fmt.Errorf("a copy of it needs %d MiB of free space", need>>20)
	}
	return nil
}

func (n *node) copyMetadata(patient vfs.FS, dir string) (err error) {
	opts := dbOptions(n.cfg, patient, n.budget)
	opts.DisableWAL = true
	db, err := pebble.Open(dir, opts)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, db.Close()) }()
	salvaged, err := n.mend.Salvage(db)
	if err != nil {
		return fmt.Errorf("%w: its own records cannot be read: %s", member.ErrOutdated, err.Error())
	}
	if err := n.untilSpare(salvaged.Complete); err != nil {
		return err
	}
	return db.Flush()
}

// untilSpare repeats a step of the mending. It returns [member.ErrOutdated] once every group has long had a quorum without this node.
func (n *node) untilSpare(step func() error) error {
	needed := time.Now()
	return retry.Do(n.local.Ctx, 100*time.Millisecond, time.Second, func() error {
		err := step()
		if err == nil {
			return nil
		}
		err = fmt.Errorf("its metadata is damaged, and %w", err)
		if n.view.Await(err); !n.anotherIsReady() {
			needed = time.Now()
		} else if time.Since(needed) > spareAfter {
			return retry.Stop(fmt.Errorf("%w: %w", member.ErrOutdated, err))
		}
		return err
	})
}

func (n *node) anotherIsReady() bool {
	addrs := slices.Clone(n.cfg.Peers)
	for _, m := range n.view.Roster().Members {
		if !slices.Contains(addrs, m.Addr) {
			addrs = append(addrs, m.Addr)
		}
	}
	return slices.ContainsFunc(addrs, func(addr string) bool {
		ctx, cancel := context.WithTimeout(n.local.Ctx, 2*time.Second)
		defer cancel()
		var s Status
		return n.local.Client.Call(ctx, addr, statusPath, nil, &s) == nil && s.State == Ready
	})
}

// discard has the next run delete the database. So a crash leaves no part of it in use.
func discard(disk vfs.FS, dir string) error {
	if err := cmp.Or(disk.Rename(path.Join(dir, metaDir), path.Join(dir, copyDir)), blobdir.SyncDir(disk, dir)); err != nil {
		return fmt.Errorf("delete metadata: %w", err)
	}
	return nil
}

// adoptMended puts a complete copy in the place of the damaged database, and deletes an incomplete one. A crash only makes it repeat.
func adoptMended(disk vfs.FS, dir string) error {
	mended, meta := path.Join(dir, mendedDir), path.Join(dir, metaDir)
	if _, err := disk.Stat(mended); errors.Is(err, fs.ErrNotExist) {
		return disk.RemoveAll(path.Join(dir, copyDir))
	} else if err != nil {
		return err
	}
	if err := blobdir.SyncDir(disk, dir); err != nil {
		return err
	}
	if err := disk.RemoveAll(meta); err != nil {
		return err
	}
	return errors.Join(disk.Rename(mended, meta), blobdir.SyncDir(disk, dir))
}
