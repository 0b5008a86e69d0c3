package trust

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/stet-run/stet/internal/store/member"
	"github.com/stet-run/stet/internal/store/roster"
)

// This file decides what a disk does when a peer has seen it further on. It is old, and never votes. But a backup is old on purpose,
// and may be all that is left of a group. So a disk that knows itself for a copy gives way only to originals that have all its groups.

// ErrRefuted ends the run of a copy that had begun before a witness refuted it. The next run waits as it should have.
var ErrRefuted = errors.New("a witness has seen this copy further on")

// Refuted is told that a member has proof that the disk has gone back in time.
func (disk *Disk) Refuted(witness roster.Member) {
	if !disk.doubt.Load().Copy {
		disk.giveWay(witness)
		return
	}
	if disk.refuters.Store(witness.ID, witness); disk.admitted.Load() {
		disk.local.Fail(ErrRefuted)
	}
}

func (disk *Disk) giveWay(witness roster.Member) {
	disk.local.Fail(fmt.Errorf("%w: %s has seen it further on", member.ErrOutdated, witness.Name))
}

// checkRefuters fails while any witness against the disk still has its own. It ends the run if the store can do without this one.
func (disk *Disk) checkRefuters() error {
	for _, value := range disk.refuters.Range {
		witness := value.(roster.Member)
		if disk.view.Succeeded(witness) {
			continue
		}
		if disk.spare() {
			disk.giveWay(witness)
		}
		return fmt.Errorf("%s has seen this copy further on, and no original that answers has some of its groups: "+
			"bring back the originals, or to go on from the copies, start %[1]s on an empty directory", witness.Name)
	}
	return nil
}

// spare reports whether each group of the disk has a replica on a disk that is no copy.
func (disk *Disk) spare() bool {
	ctx, cancel := context.WithTimeout(disk.local.Ctx, absentAfter)
	defer cancel()
	members := disk.view.Roster().Members
	c := make(Census, len(members))
	var calls sync.WaitGroup
	for i, m := range members {
		calls.Go(func() { _ = disk.local.Client.Call(ctx, disk.view.AsCalled(m).Addr, AccountPath, struct{}{}, &c[i]) }) // A silent one holds nothing.
	}
	calls.Wait()
	return !slices.ContainsFunc(disk.local.Host.Groups(), func(g int) bool {
		return !slices.ContainsFunc(c, func(a Account) bool {
			return !a.Copy && g < len(a.Reports) && a.Reports[g].Index > 0 && a.Roster.Store == disk.view.Roster().Store
		})
	})
}
