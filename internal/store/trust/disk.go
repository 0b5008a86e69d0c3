package trust

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/stet-run/stet/internal/store/groups"
	"github.com/stet-run/stet/internal/store/member"
	"github.com/stet-run/stet/internal/store/peer"
	"github.com/stet-run/stet/internal/store/record"
	"github.com/stet-run/stet/internal/store/roster"
)

// Config says where a disk is, and how long its node waits for peers.
type Config struct {
	FS      vfs.FS
	Dir     string
	Machine Machine
	// NoSnapshots is an operator's word that the machine is never put back to a snapshot, so that its anchor is true after a reboot too.
	NoSnapshots bool
	// Stamp counts the disk's syncs.
	Stamp *groups.Stamp
	// Timed runs a write to the machine, so that one which hangs counts as a stuck disk.
	Timed func(write func())
	// FarewellTime is how long a node that stops waits for its peers to take note.
	FarewellTime time.Duration
	// WitnessTime is how long a node that was stopped in good order waits for a witness.
	WitnessTime time.Duration
}

// A Disk is the evidence that a node's disk holds all that it has promised. Goroutines may share it.
type Disk struct {
	cfg   Config
	local *member.Local
	view  *member.View

	witness  *peer.Witness
	contacts *contactBook
	anchor   *Anchor
	doubt    atomic.Pointer[Doubt]
	// inner is an anchor on the volume, kept only if that has a mounting. IntactWith are the last contacts of a disk
	// that cannot have gone back in time, though it may have been written off: it has stayed mounted, or was only rebooted under NoSnapshots.
	inner      *Anchor
	intactWith []roster.NodeID
	// refuters has, by ID, each roster.Member that has seen this copy further on. Admitted says that the run no longer looks at them.
	refuters sync.Map
	admitted atomic.Bool
	// vouched is set by [Disk.Vouch], and proven once [Disk.vouchedByFellow] has held.
	vouched, proven atomic.Bool
	// going is set by [Disk.AwaitTurn].
	going atomic.Bool
	// pruned is the last roster whose former members' anchors were removed. [Disk.KeepAnchor] owns it.
	pruned *roster.Roster
}

// Open reads what the disk and its machine remember. From then on the anchor follows the stamp.
func Open(local *member.Local, view *member.View, cfg Config) (*Disk, error) {
	var seen map[roster.NodeID]peer.Sighting
	if _, err := record.Load(local.DB, WitnessKey, &seen); err != nil {
		return nil, err
	}
	contacts, err := loadContacts(local.DB, cfg.Stamp)
	if err != nil {
		return nil, err
	}
	if markPrecedes(cfg.FS, cfg.Dir, contacts.saved.Run) {
		return nil, fmt.Errorf("open %s: %w", cfg.Dir, ErrOverlaid)
	}
	disk := &Disk{cfg: cfg, local: local, view: view, witness: peer.NewWitness(seen), contacts: contacts, anchor: NewAnchor(cfg.Machine, local.Self.ID, local.Log)}
	disk.inner = NewAnchor(Machine{FS: cfg.FS, Dir: path.Join(cfg.Dir, anchorDir), Boot: cfg.Machine.Boot}, local.Self.ID, local.Log)
	doubt := disk.findDoubt()
	if disk.stayedMounted() || cfg.NoSnapshots && doubt == rebooted && contacts.saved.Doubt.Why == "" {
		disk.intactWith = contacts.saved.Nodes
	}
	disk.doubt.Store(&doubt)
	cfg.Stamp.Synced = func(stamp uint64) { cfg.Timed(func() { disk.anchor.note(stamp); disk.inner.note(stamp) }) }
	return disk, nil
}

// Witness returns how far this node has seen the others' disks get.
func (disk *Disk) Witness() *peer.Witness { return disk.witness }

// Doubted reports whether the disk may have gone back in time, and has yet to catch up.
func (disk *Disk) Doubted() bool { return disk.doubt.Load().Why != "" }

// KeepAnchor syncs the anchor, and has the machine vouch for no disk that has left the store. Calls must not overlap.
func (disk *Disk) KeepAnchor() {
	disk.anchor.keep()
	if r := disk.view.Roster(); r != disk.pruned && disk.cfg.Machine.forget(maps.Keys(r.Former), disk.local.Self.ID) == nil {
		disk.pruned = r
	}
}

// LeapPath is where a node serves [Disk.ServeLeap].
const LeapPath = "/recover/leap"

// ServeLeap notes that a recovery goes on from this disk. No witness from before can refute it then, and no other copy of it passes for it.
func (disk *Disk) ServeLeap(_ context.Context, id roster.NodeID) (struct{}, error) {
	if id != disk.local.Self.ID {
		return struct{}{}, errors.New("another disk has this address")
	}
	batch := disk.local.DB.NewBatch()
	defer batch.Close()
	return struct{}{}, disk.cfg.Stamp.CommitUnder(batch, peer.Leap)
}

// Close records an orderly stop. The node's replicas and its mesh must have been closed.
func (disk *Disk) Close() {
	if disk.view.Serving() {
		disk.KeepAnchor()
		disk.takeLeave()
	}
	disk.saveWitness()
	disk.anchor.close()
}
