package actor

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stet-run/stet/internal/base/room"
	"github.com/stet-run/stet/internal/host/volume"
)

const shortOfDisk = "its worker's disk is nearly full, so its writes fail with ENOSPC before it has used its --disk: remove files, or move it"

// leastThrowaway is what a volume that is only read from may hold, however full the disk is.
const leastThrowaway = 32 << 20

// volumeOverflow is what a volume may keep in the host's memory, while the disk has no room for it.
const volumeOverflow = 128 << 20

// Together the actors may write fastest bytes a second into their caches. They are looked at before
// they could have filled the disk, and at least after longestLook.
const fastest, longestLook = 8e9, 2 * time.Second

// disk is the instances that share the worker's disk. See journal/worker-disk.md.
type disk struct {
	joined                             chan struct{}
	size, spare, mirrored, forRestores atomic.Int64
	volumes                            atomic.Value // the []room.Volume of the last look
	// short is when caches last had to give their room back, or nil.
	short atomic.Pointer[time.Time]

	mu        sync.Mutex
	instances []*parts
}

// add is for an instance whose volume may grow from now on. A restore is not limited, for it needs no more
// than the actor had. Later calls for the same instance do nothing.
func (d *disk) add(in *parts) {
	if in.sharesDisk.Swap(true) {
		return
	}
	in.stage.ShareDisk(func() []room.Volume {
		volumes, _ := d.volumes.Load().([]room.Volume)
		return volumes
	})
	d.mu.Lock()
	defer d.mu.Unlock()
	d.instances = append(d.instances, in)
	select {
	case d.joined <- struct{}{}:
	default:
	}
}

func (d *disk) running() []*parts {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.instances = slices.DeleteFunc(d.instances, func(in *parts) bool { return in.Err() != nil })
	return slices.Clone(d.instances)
}

// Disk returns the size of the worker's disk, and the room that it has for further actors, to whom mirrors give way.
func (h *Host) Disk() (size, spare int64) {
	return h.disk.size.Load(), h.disk.spare.Load() + h.disk.mirrored.Load()
}

// DiskForRestores returns how large the files of an actor that is restored here may be. Mirrors, warm copies and unused images give way to those.
func (h *Host) DiskForRestores() int64 {
	left := h.disk.forRestores.Load() + h.disk.mirrored.Load()
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, w := range h.warm {
		left += int64(w.followed + w.kept)
	}
	return left
}

// shareDisk keeps the volumes, which are promised more than there is, from filling the disk.
func (h *Host) shareDisk() {
	for {
		wait := time.Duration(float64(h.limitVolumes()) / fastest * float64(time.Second))
		select {
		case <-h.ctx.Done():
			return
		case <-h.disk.joined:
		case <-time.After(min(max(wait, 50*time.Millisecond), longestLook)):
		}
	}
}

// limitVolumes returns the room that is left before the first volume has none.
func (h *Host) limitVolumes() (spare int64) {
	instances := h.disk.running()
	usages, volumes := make([]volume.Usage, len(instances)), make([]room.Volume, len(instances))
	throwaways := int64(0)
	for i, in := range instances {
		usages[i], _ = in.volume.Usage() // It fails only as the instance ends.
		volumes[i] = room.Volume{Held: usages[i].Held, Owed: max(0, usages[i].Used-in.record.ImageSize-usages[i].Held)}
		if !in.volume.Fetching() { // No more can be dirty. The rest was only asked for, with fallocate.
			volumes[i].Aside = max(0, volumes[i].Owed-in.record.Spec.Memory)
			volumes[i].Owed -= volumes[i].Aside
		} else { // Its own blocks may have taken the place of its image's.
			volumes[i].Owed = max(volumes[i].Owed, min(in.record.Files, usages[i].Used)-usages[i].Held)
		}
		if in.throwaway { // It reads few of its blocks.
			volumes[i].Owed = min(volumes[i].Owed, in.record.Spec.Memory, max(0, usages[i].Used-in.firstUsed))
			throwaways++
		}
		held, owed := in.commands.Disk()
		volumes[i].Held, volumes[i].Owed = volumes[i].Held+held, volumes[i].Owed+owed
	}
	d := room.Of(h.config.Dir)
	more, spare := d.Share(volumes)
	h.disk.volumes.Store(volumes)
	h.disk.size.Store(d.Size)
	h.disk.spare.Store(spare)
	h.disk.forRestores.Store(d.ForRestores(volumes) + h.images.unusedSize())
	pressure := d.Pressure(volumes)
	for i, in := range instances {
		in.volume.SetPressure(pressure)
		if in.throwaway { // It gets only what no actor needs, and that also holds for the blocks that it fetches.
			if more[i] = max(0, spare-d.Floor()) / throwaways; spare == 0 && usages[i].Held > leastThrowaway {
				in.cancel(errors.New("the worker's disk has no room for the actor's saved files"))
			}
			more[i] = max(more[i], min(d.Floor()/8, leastThrowaway/2)-volumes[i].Held-volumes[i].Owed)
		}
		in.updateStatus(func(s *Status) { s.Disk = volumes[i].Held + volumes[i].Owed })
		in.diskLeft.Store(&more[i])
		in.limitVolume(usages[i], more[i], pressure)
	}
	mirrors, mirrored := h.mirrors()
	if h.disk.mirrored.Store(mirrored); spare < d.Floor() && mirrored > 0 {
		for _, w := range mirrors {
			h.dropMirror(w)
		}
	} else if spare < d.Floor() {
		h.images.dropUnused()
		h.disk.short.Store(new(time.Now()))
		h.dropWarmCopies(instances)
		h.emptySpools()
	}
	return spare
}

func (in *parts) diskRoom() int64 {
	if left := in.diskLeft.Load(); left != nil {
		return *left
	}
	return math.MaxInt64
}

// limitVolume lets the actor's files grow by more bytes.
func (in *parts) limitVolume(u volume.Usage, more int64, pressure room.Pressure) {
	const little = 4 << 20
	if float64(more) > fastest*longestLook.Seconds() {
		more = u.Unused // So it sees all its disk.
	}
	_ = in.volume.Withhold(u.Unused - more) // It fails only as the instance ends.
	short := more < little && u.Unused > more+(u.Used+u.Unused)/32
	if !in.short.Swap(short) && short {
		in.event("disk", shortOfDisk)
	}
	if (short || pressure >= room.NoOverdraft) && u.Held > u.Used+little { // It has removed files, and may not be cut for long.
		ctx, cancel := context.WithTimeout(in.ctx, 50*time.Millisecond)
		defer cancel()
		_ = in.volume.Trim(ctx)
	}
}

// dropWarmCopies removes those that only save fetching from the store.
func (h *Host) dropWarmCopies(running []*parts) {
	h.mu.Lock()
	copies := slices.DeleteFunc(slices.Collect(maps.Values(h.warm)), func(w *warmCopy) bool { return w.kept+w.followed == 0 && !strings.HasPrefix(w.id, familyPrefix) })
	h.mu.Unlock()
	for _, in := range running { // One that has moved here has its copy until its volume's turn to load.
		if w := in.warmCopy; w != nil && w.ctx.Err() == nil {
			copies = append(copies, w)
		}
	}
	for _, w := range copies {
		h.drop(w)
	}
}
