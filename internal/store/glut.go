package store

import (
	"context"
	"errors"
	"path"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/store/blobdir"
	"github.com/stet-run/stet/internal/store/member"
)

// This file frees a node whose metadata has filled its disk. It can log nothing more, and so not the deletions that would give it room.

// leastGlut is the smallest metadata that is worth giving up.
const leastGlut = blobdir.Reserve / 4

// errGlut ends the process, whose open files would keep the room.
var errGlut = errors.New("the metadata had filled the disk, and other nodes have all that is left of it, so it was given up: start the node again, and it rejoins")

func (n *node) outOfRoom() bool {
	usage, err := n.env.fs.GetDiskUsage(n.cfg.Dir)
	return err == nil && usage.AvailBytes < leastGlut
}

// awaitGlut ends the node once it has long waited for room, the store has done without it, and most of its metadata is dead.
func (n *node) awaitGlut() {
	needed := time.Now()
	for rest := time.Second; timers.Sleep(n.local.Ctx, rest) == nil; {
		began := time.Now()
		if n.env.watch.Stall() < member.StuckAfter || !n.outOfRoom() || n.metaSize() < leastGlut || !n.anotherIsReady() {
			needed = time.Now()
		} else if time.Since(needed) > spareAfter && n.mend.WholeElsewhere(n.metaSize()/4) {
			n.env.end(errGlut)
		}
		rest = max(time.Second, 10*time.Since(began))
	}
}

// metaSize returns the size of the database's tables.
func (n *node) metaSize() (bytes int64) {
	dir := path.Join(n.cfg.Dir, metaDir)
	names, _ := n.env.fs.List(dir) // Then nothing is given up.
	for _, name := range names {
		if info, err := n.env.fs.Stat(path.Join(dir, name)); err == nil && path.Ext(name) == ".sst" {
			bytes += info.Size()
		}
	}
	return bytes
}

// awaitGlutWhileOpening does the same until opened is called, since a full disk keeps the database from being opened.
func (n *node) awaitGlutWhileOpening() (opened func()) {
	ctx, opened := context.WithCancel(n.local.Ctx)
	if early := newNode(&member.Local{Ctx: ctx, Log: n.local.Log, Client: n.local.Client, Lag: n.local.Lag}, n.cfg, n.env); n.outOfRoom() && early.recall() == nil {
		go early.awaitGlut()
	}
	return opened
}

// recall gives a node its ID and roster without writing.
func (n *node) recall() error {
	opts := dbOptions(n.cfg, n.env.fs, n.budget)
	opts.ReadOnly, opts.EventListener = true, &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}}
	db, err := pebble.Open(path.Join(n.cfg.Dir, metaDir), opts)
	if err != nil {
		return err
	}
	return errors.Join(n.view.Recall(db), db.Close())
}
