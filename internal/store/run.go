// Package store is Stet's replicated blob service, which speaks a subset of S3.
//
// A key hashes to one of many Raft groups. The group's three nodes hold its metadata (packages
// catalog and groups) and, outside the log, its objects' data (replicator and blobdir). Any node
// serves any request (s3 and data). Package roster decides who holds what, member spreads and
// changes that, and peer connects the members. Package trust keeps old disks from voting,
// mend repairs damaged metadata, and rebuild recovers groups that have lost most of theirs. This package joins them into a node.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/stet-run/stet/internal/store/blobdir"
	"github.com/stet-run/stet/internal/store/groups"
	"github.com/stet-run/stet/internal/store/idle"
	"github.com/stet-run/stet/internal/store/member"
	"github.com/stet-run/stet/internal/store/mend"
	"github.com/stet-run/stet/internal/store/peer"
	"github.com/stet-run/stet/internal/store/replicator"
	"github.com/stet-run/stet/internal/store/roster"
	"github.com/stet-run/stet/internal/store/trust"
	"github.com/stet-run/stet/internal/store/watchfs"
)

// An environment is the node's seams to the world.
type environment struct {
	fs vfs.FS
	// machine returns what lies beside a node's directory.
	machine func(dir string) trust.Machine
	// watch times the calls to fs, once the node runs.
	watch *watchfs.Watch
	// ports is read-locked for each port that the running node has open.
	ports *sync.RWMutex
	// end stops the node for good, once it runs.
	end  context.CancelCauseFunc
	now  func() time.Time
	dial peer.DialFunc
	pace replicator.Pace
	// awayAfter is how long a member may be silent before others take over its replicas.
	awayAfter time.Duration
	// seats is the mean number of replicas on a node below which the groups double.
	seats int
	// farewellTime is how long a node that stops waits for its peers to take note.
	farewellTime time.Duration
	// witnessTime is how long a node that was stopped in good order waits for a witness.
	witnessTime time.Duration
	// maxIdle bounds the idle connections of each server.
	maxIdle int
	// uploadMemory bounds the bytes of uploads in progress.
	uploadMemory int64
	// damaged says that the last run has found damage in the metadata.
	damaged bool
	// opened, if not nil, is shown the node's blobs.
	opened func(*blobdir.Dir)
}

// awayPoll is how often a node looks for members that have been silent for awayAfter.
func (e environment) awayPoll() time.Duration { return min(e.awayAfter/4, 15*time.Second) }

func production() environment {
	return environment{
		fs: privateFS{vfs.Default}, pace: replicator.DefaultPace, awayAfter: 10 * time.Minute, maxIdle: idle.Limit(), uploadMemory: 512 << 20,
		farewellTime: 500 * time.Millisecond, witnessTime: 30 * time.Second, machine: trust.MachineOf, seats: roster.SeatsPerNode, now: time.Now,
	}
}

// untrusted reports whether a life ended because its metadata is old or damaged.
func untrusted(err error) bool {
	return errors.Is(err, member.ErrOutdated) || errors.Is(err, groups.ErrHole) || pebble.IsCorruptionError(err)
}

// Run serves as a store node until ctx ends, and then returns nil.
func Run(ctx context.Context, cfg Config) error {
	if cfg.Identity != nil {
		cfg.Identity.RememberRevocations(cfg.Dir)
	}
	return run(ctx, cfg, production())
}

func run(ctx context.Context, cfg Config, env environment) error {
	cfg = cfg.withDefaults()
	if err := cfg.validate(); err != nil {
		return err
	}
	ctx, env.end = context.WithCancelCause(ctx)
	defer env.end(nil)
	unwatched := env.fs
	env.watch, env.ports = watchfs.New(), new(sync.RWMutex)
	env.fs = env.watch.Wrap(env.fs)
	go env.watch.Run(ctx)
	for {
		err := adoptMended(env.fs, cfg.Dir)
		if err != nil {
			return fmt.Errorf("open %s: %w", cfg.Dir, err)
		}
		ended := make(chan error, 1)
		go func() { ended <- live(ctx, cfg, env) }()
		select {
		case err = <-ended:
		case <-env.watch.Abandoned():
			env.ports.Lock() // That life never returns. Its servers close by themselves, and it opens no more.
		}
		if errors.Is(context.Cause(ctx), errGlut) {
			return cmp.Or(discard(unwatched, cfg.Dir), errGlut)
		} else if ctx.Err() != nil {
			return nil
		}
		switch env.damaged = errors.Is(err, mend.ErrDamaged); {
		case env.damaged:
			cfg.Log.Error("mending the metadata", "err", err)
			continue
		case errors.Is(err, errDiscard):
			cfg.Log.Error("deleting the metadata and rejoining as a new member", "err", err)
			if err := discard(env.fs, cfg.Dir); err != nil {
				return err
			}
			continue
		case errors.Is(err, errAgain) || errors.Is(err, trust.ErrRefuted):
			continue
		case !untrusted(err):
			return err
		}
		cfg.Log.Error("setting the metadata aside and rejoining as a new member", "err", err)
		if err := setAside(env.fs, cfg.Dir); err != nil {
			return fmt.Errorf("set metadata aside: %w", err)
		}
	}
}
