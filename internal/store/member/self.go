package member

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/store/groups"
	"github.com/stet-run/stet/internal/store/peer"
	"github.com/stet-run/stet/internal/store/record"
	"github.com/stet-run/stet/internal/store/replicator"
	"github.com/stet-run/stet/internal/store/roster"
)

// Local is what all parts of one run of a node share.
type Local struct {
	Self Self
	// Ctx ends with the run, and Fail ends it.
	Ctx    context.Context
	Fail   context.CancelCauseFunc
	Log    *slog.Logger
	DB     *pebble.DB
	Client *peer.Client
	// Lag returns how long goroutines have had to wait for a processor of late.
	Lag func() time.Duration

	// These are set once the node has a roster, and before it takes any call but hello and status.
	Mesh   *peer.Mesh
	Host   *groups.Host
	Ledger *replicator.Ledger
}

// The node's own records begin with "n/". Packages groups and catalog keep theirs under other first letters.
var (
	selfKey   = []byte("n/self")
	rosterKey = []byte("n/roster")
)

// A Self is who a disk belongs to.
type Self struct {
	// Format is the [version.Disk] stamp of all that the node keeps.
	Format int
	Name   string
	ID     roster.NodeID
	Run    uint64
}

// BeginRun durably starts a run of the disk's node, or of a new one if the disk is empty.
func BeginRun(db *pebble.DB, name string) (Self, error) {
	me := Self{Format: version.Disk.Stamp(version.Oldest), Name: name, ID: roster.NewNodeID()}
	switch _, err := record.Load(db, selfKey, &me); {
	case err != nil:
		return me, err
	case version.Disk.Check(me.Format) != nil:
		return me, version.Disk.Check(me.Format)
	case me.Name != name:
		return me, fmt.Errorf("it belongs to node %s", me.Name)
	}
	// The clock keeps a disk that was copied back from repeating a run.
	me.Run = max(me.Run+1, uint64(time.Now().UnixMicro()))
	return me, db.Set(selfKey, record.Encode(me), pebble.Sync)
}

// AsideDir is where in its directory a node keeps metadata that it no longer trusts.
const AsideDir = "meta.old"

// ErrOutdated ends a life whose disk no longer holds all that it has promised.
var ErrOutdated = errors.New("this disk is out of date")

// saveRoster commits a batch with a roster. It also gives the disk the stamp of the store's version, so that an older build leaves it alone.
func (v *View) saveRoster(batch *pebble.Batch, r *roster.Roster) error {
	me := v.local.Self
	me.Format = max(me.Format, version.Disk.Stamp(r.Format()))
	if err := errors.Join(batch.Set(rosterKey, record.Encode(r), nil), batch.Set(selfKey, record.Encode(me), nil)); err != nil {
		return err
	}
	return batch.Commit(pebble.Sync)
}

// LeaveOldVersion gives the disk this build's stamp if the store was last at a version below [version.Oldest].
// It fails, and leaves the stamp alone, if a member of such a version still runs: that member could not read what this node writes.
func (v *View) LeaveOldVersion() error {
	r := v.Roster()
	if version.Version(r.Level) >= version.Oldest {
		return nil
	}
	ctx, cancel := context.WithTimeout(v.local.Ctx, 2*time.Second)
	defer cancel()
	var asking errgroup.Group
	for _, m := range r.Members {
		asking.Go(func() error {
			var h hello
			if v.local.Client.Call(ctx, v.AsCalled(m).Addr, HelloPath, greeting{}, &h) != nil {
				return nil // A member that is down is shunned when it comes back.
			}
			return version.Admit("store node "+m.Name, h.Member.Level)
		})
	}
	if err := asking.Wait(); err != nil {
		return err
	}
	return v.saveRoster(v.local.DB.NewBatch(), r)
}
