package trust

import (
	"context"
	"slices"

	"github.com/stet-run/stet/internal/store/groups"
	"github.com/stet-run/stet/internal/store/roster"
)

// FromBackup is the [Status.Reason] of a node that waits for a recovery.
const FromBackup = "most disks of a group are copies or gone, and may lack writes: bring back the originals, or run 'stet node recover'"

// An Account is what one node holds.
type Account struct {
	Member  roster.Member
	Roster  *roster.Roster
	Reports []groups.Report // by group
	Logs    []groups.LogEnd // by group
	// Waiting says that the node has not started, and Copy that its disk is one and has not caught up.
	Waiting bool `cbor:",omitempty"`
	Copy    bool `cbor:",omitempty"`
	// Aside says that it keeps metadata which it has set aside.
	Aside bool `cbor:",omitempty"`
	// Going says that its run is about to end.
	Going bool `cbor:",omitempty"`
	// Held lists the groups in which it waits for a recovery.
	Held []int `cbor:",omitempty"`
}

// ServeAccount answers also while the node waits for its peers.
func (disk *Disk) ServeAccount(context.Context, struct{}) (Account, error) {
	return disk.account(), nil
}

func (disk *Disk) account() Account {
	a := Account{Member: disk.view.Member(), Roster: disk.view.Roster(), Waiting: !disk.view.Serving(), Copy: disk.doubt.Load().Copy, Held: disk.held()}
	a.Aside, a.Going = disk.view.HasAside(), disk.going.Load()
	for g := range a.Roster.Placement {
		a.Reports, a.Logs = append(a.Reports, disk.local.Host.Report(g)), append(a.Logs, disk.local.Host.LogEnd(g))
	}
	return a
}

// A Census is the accounts of the nodes at members' addresses.
type Census []Account

// Present returns the accounts of those replicas whose disks still exist.
func (c Census) Present(replicas []uint64) Census {
	return slices.DeleteFunc(slices.Clone(c), func(a Account) bool {
		return !slices.ContainsFunc(replicas, func(id uint64) bool { return roster.NodeOf(id) == a.Member.ID })
	})
}

// AccountPath is where a node serves its [Account].
const AccountPath = "/recover/account"
