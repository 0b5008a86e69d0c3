// Package version orders Stet's releases by what they store and send.
//
// A build reads the stored data of every version up to [Current], and works beside nodes from [Oldest] on.
// It writes only what the cluster's version allows. That is the highest which all nodes have had at once,
// and it never falls. The leader keeps it for workers, controllers and gateways; the store, which also
// runs without them, keeps its own in its roster. The first waits for the store's nodes too, and the second for the first.
//
// A field that an older node may pass over without harm needs no version.
package version

import (
	"fmt"
	"sync/atomic"
)

// A Version is the number of a stored format, and of the protocols that came with it.
type Version uint32

const (
	// Oldest is that of the oldest node or client that this build works beside.
	Oldest Version = 6
	// Current is this build's.
	Current Version = 7
)

// Key is the object in which Stet's own store is told the cluster's version, in decimal.
const Key = "control/version"

// RareStates is the first version whose cuts may hold a traced thread in the middle of a fork or an exec or at its job's stop,
// a TCP socket that is connected to itself, or a path of over 4,095 bytes.
const RareStates Version = 7

// UnsentExits is the first version whose controllers keep and show that an exited actor has left bytes unsent.
const UnsentExits Version = 7

// FilesAside is the first version in which a forced stop keeps the files of an actor that it cannot save.
const FilesAside Version = 7

// InitAlone is the first version whose actors may have no program, and so cuts without a process but init.
const InitAlone Version = 7

// TmpfsOnVolume is the first version whose workers restore a directory of the volume that stands in for a sandbox's tmpfs.
const TmpfsOnVolume Version = 7

// SandboxBootID is the first version whose workers save the mount of the actor's boot id on a sandbox's proc.
const SandboxBootID Version = 7

// StandInRandom is the first version whose workers finish a getrandom that was under way in another kernel's vDSO. Earlier ones return zeros.
const StandInRandom Version = 7

// Templates is the first version whose workers build and open templates, and whose controllers keep them.
const Templates Version = 7

// Secrets is the first version whose nodes keep secrets, and rules that add them to requests.
const Secrets Version = 7

// Of returns the version that a stored number stands for. A stopped cluster of any older version goes on at [Oldest].
func Of(n uint32) Version { return max(Version(n), Oldest) }

// Admit returns an error if a running node or cluster, which the error names as who, has reported a version below [Oldest].
func Admit(who string, reported uint32) error {
	if Version(reported) < Oldest {
		return fmt.Errorf("%s %w", who, ErrTooOld)
	}
	return nil
}

// ErrTooOld is the error of [Admit].
var ErrTooOld = fmt.Errorf("is older than version %d, the oldest that version %d runs beside: upgrade every node to version %[1]d first", Oldest, Current)

// A Cluster holds the cluster's version as a node has heard it. The zero value holds [Oldest]. Goroutines may share it.
type Cluster struct{ heard atomic.Uint32 }

// Load returns the highest version heard, and at least [Oldest].
func (c *Cluster) Load() Version { return Of(c.Heard()) }

// Heard returns the highest version heard, or 0. Only this may be passed on: [Oldest] would raise an older cluster's version.
func (c *Cluster) Heard() uint32 { return c.heard.Load() }

// Raise takes what a leader has said, which may be less than an earlier one did.
func (c *Cluster) Raise(v Version) {
	for old := c.heard.Load(); uint32(v) > old && !c.heard.CompareAndSwap(old, uint32(v)); {
		old = c.heard.Load()
	}
}

// A Kind is a kind of stored data that carries a stamp, by which a build that is too old refuses it.
type Kind int

const (
	// Head is an actor's head.
	Head Kind = iota
	// Manifest is a generation's manifest, with its index and frames.
	Manifest
	// State is what the engine has captured, apart from pages.
	State
	// Disk is all that a store node keeps.
	Disk
	kinds
)

// stamps lists what each version writes. A version that changes a kind stamps it with its own number.
var stamps = [Current + 1][kinds]int{
	1: {Head: 1, Manifest: 1, State: 1, Disk: 1},
	2: {Head: 2, Manifest: 2, State: 1, Disk: 1}, // patches
	3: {Head: 3, Manifest: 3, State: 1, Disk: 2}, // MinLZ frames; limits, lifetimes and labels; segments
	4: {Head: 3, Manifest: 3, State: 1, Disk: 2}, // more of the engine's state
	5: {Head: 5, Manifest: 5, State: 5, Disk: 5}, // a frame names its codec and key, and an extent its layout; nested sandboxes; encryption
	6: {Head: 5, Manifest: 5, State: 5, Disk: 5},
	7: {Head: 5, Manifest: 5, State: 5, Disk: 5},
}

// Stamp returns the stamp for data that is written while the cluster has version v.
func (k Kind) Stamp(v Version) int { return stamps[min(max(v, Oldest), Current)][k] }

// Check returns an error unless this build reads data with that stamp.
func (k Kind) Check(stamp int) error {
	if newest := k.Stamp(Current); stamp < 1 || stamp > newest {
		return fmt.Errorf("this build reads stored formats up to %d, not %d: upgrade stet", newest, stamp)
	}
	return nil
}
