package replicator

import "github.com/stet-run/stet/internal/store/blobdir"

// The copies that replace a silent node's are spare while their group has enough others. They leave the disk's last room
// to checkpoints, and come once there is more. See journal/bugs/a-rebuild-fills-the-store.md.

// purpose returns why a group's copy is written, which is usual unless it is spare.
func (k *Keeper) purpose(group int, usual blobdir.Purpose) blobdir.Purpose {
	if k.Store.Spare(group) {
		return blobdir.Spare
	}
	return usual
}

// Deferred returns the part of [Keeper.Owed] that is for spare copies which do not fit, and so takes no room.
func (k *Keeper) Deferred() int64 {
	var spare int64
	for group, bytes := range k.Ledger.lackingByGroup() {
		if k.Store.Spare(group) {
			spare += bytes
		}
	}
	if spare == 0 {
		return 0
	}
	return max(0, min(spare, k.Owed())-k.BlobDir.SpareRoom())
}

// Due returns the rest of [Keeper.Owed].
func (k *Keeper) Due() int64 { return max(0, k.Owed()-k.Deferred()) }
