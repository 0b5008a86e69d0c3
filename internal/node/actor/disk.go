package actor

import (
	"github.com/stet-run/stet/internal/node/capacity"
)

// volumeOverflow is what a volume may keep in the host's memory, while the disk has no room for it.
const volumeOverflow = 128 << 20

// Disk is [capacity.Ledger.Disk].
func (h *Host) Disk() (size, spare int64) { return h.ledger.Disk() }

// DiskForRestores is [capacity.Ledger.ForRestores].
func (h *Host) DiskForRestores() int64 { return h.ledger.ForRestores() }

// shareDisk holds the volume to its share of the worker's disk from now on. Later calls do nothing.
func (in *parts) shareDisk() { in.shareDiskAs(capacity.Actor{}) }

// shareDiskAs is shareDisk for an actor that may have the fields of a throwaway set.
func (in *parts) shareDiskAs(a capacity.Actor) {
	if in.share.Load() != nil {
		return
	}
	a.Volume, a.Commands = in.volume, in.commands.Disk
	a.Memory, a.Files, a.ImageSize = in.record.Spec.Memory, in.record.Files, in.record.ImageSize
	a.Short = func(reason string) { in.event("disk", "%s", reason) }
	in.stage.ShareDisk(in.host.ledger.Volumes)
	in.share.Store(in.host.ledger.Join(in.ctx, a))
	if in.twin == nil { // Otherwise the copy has pages that the store lacks, until the instance is heard.
		in.warmCopy.Started()
	}
}

func (in *parts) diskRoom() int64 {
	_, left, _ := in.share.Load().Status()
	return left
}
