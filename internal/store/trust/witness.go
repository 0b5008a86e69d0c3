package trust

import (
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/stet-run/stet/internal/store/peer"
	"github.com/stet-run/stet/internal/store/record"
	"github.com/stet-run/stet/internal/store/roster"
)

// WitnessKey holds how far the node has seen the disks of others get.
var WitnessKey = []byte("n/witness")

// KeepWitness saves the sightings each second, and at once if a peer's messages wait for that.
func (disk *Disk) KeepWitness() {
	for disk.local.Ctx.Err() == nil {
		disk.saveWitness()
		select {
		case <-disk.local.Ctx.Done():
		case <-disk.witness.Wanted():
		case <-time.After(time.Second):
		}
	}
}

func (disk *Disk) saveWitness() {
	err := disk.witness.Save(func(seen map[roster.NodeID]peer.Sighting) error {
		return disk.local.DB.Set(WitnessKey, record.Encode(seen), pebble.Sync)
	})
	if err != nil {
		disk.local.Fail(err)
	}
}
